package io.shardfence.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the shards on each copyset, which is a distinct set of servers that has all replicas of a shard. The chance that
 * simultaneous failures lose any rows is proportional to the number of copysets. See journal/decisions/copysets.md.
 */
public final class Copysets {
    private final Map<List<Integer>, Integer> shardCounts = new LinkedHashMap<>();

    /** Maps each copyset without one of its servers to that server. */
    private final Map<List<Integer>, List<Integer>> completionsByRemainder = new LinkedHashMap<>();

    private int membershipCount;

    /** Returns a value that is equal for all orders of {@code replicas}. */
    public static List<Integer> toCopyset(List<Integer> replicas) {
        List<Integer> copyset = new ArrayList<>(replicas);
        copyset.sort(null);
        return copyset;
    }

    /** Adds {@code increment}, which may be negative, to the shards on the servers of {@code replicas}. */
    void countShards(List<Integer> replicas, int increment) {
        List<Integer> copyset = toCopyset(replicas);
        int previousCount = shardCounts.getOrDefault(copyset, 0);
        int count = previousCount + increment;
        shardCounts.put(copyset, count);
        if ((previousCount > 0) == (count > 0)) {
            return;
        }
        membershipCount += count > 0 ? copyset.size() : -copyset.size();
        for (Integer server : copyset) {
            List<Integer> remainder = new ArrayList<>(copyset);
            remainder.remove(server);
            List<Integer> completions = completionsByRemainder.computeIfAbsent(remainder, added -> new ArrayList<>());
            if (count > 0) {
                completions.add(server);
            } else {
                completions.remove(server);
            }
        }
    }

    int getShardCount(List<Integer> replicas) {
        return shardCounts.getOrDefault(toCopyset(replicas), 0);
    }

    /** Returns the servers that form an existing copyset together with {@code otherReplicas}. */
    List<Integer> listCompletions(List<Integer> otherReplicas) {
        return completionsByRemainder.getOrDefault(toCopyset(otherReplicas), List.of());
    }

    /** Returns the sum, over all servers, of the copysets that each is in. */
    int getMembershipCount() {
        return membershipCount;
    }
}
