package io.shardfence.routing;

import io.shardfence.protocol.wire.AppliedEntry;
import io.shardfence.protocol.wire.CheckEntries;
import io.shardfence.protocol.wire.Envelope;
import java.util.Map;
import java.util.TreeMap;

/**
 * The log entries on which a client's results rest. One leadership writes one sequence of entries, so the highest index of each
 * leadership stands for all of them. See journal/bugs/outlive-1.md.
 */
public final class ObservedEntries {
    /** The highest index by leadership id, by shard. */
    private final Map<Integer, Map<Long, Long>> indexesByShard = new TreeMap<>();

    void recordReply(Envelope message) {
        recordEntry(message.getShardQueryReply().getAppliedEntry());
        message.getDataReply().getResultsList().forEach(result -> recordEntry(result.getAppliedEntry()));
    }

    /** Returns, for each shard that has answered, the query for its entries. */
    public Map<Integer, CheckEntries> createChecks() {
        Map<Integer, CheckEntries> checks = new TreeMap<>();
        indexesByShard.forEach((shard, indexes) -> {
            CheckEntries.Builder check = CheckEntries.newBuilder();
            indexes.forEach((leadershipId, index) ->
                    check.addEntriesBuilder().setLeadershipId(leadershipId).setIndex(index));
            checks.put(shard, check.build());
        });
        return checks;
    }

    private void recordEntry(AppliedEntry entry) {
        if (entry.getId().getIndex() > 0) {
            indexesByShard
                    .computeIfAbsent(entry.getShard(), shard -> new TreeMap<>())
                    .merge(entry.getId().getLeadershipId(), entry.getId().getIndex(), Math::max);
        }
    }
}
