package io.shardfence.raft;

import io.shardfence.protocol.Groups;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** Majority arithmetic. A node that is not among the voters never counts, not even the leader. */
public final class Quorums {
    private Quorums() {}

    static int getSize(List<Integer> voters) {
        return Groups.getQuorumSize(voters.size());
    }

    public static boolean hasQuorum(List<Integer> voters, IntPredicate agrees) {
        return getQuorumValue(voters, voter -> agrees.test(voter) ? 1 : 0) == 1;
    }

    /** Returns the highest value that a majority of {@code voters} has reached. */
    public static long getQuorumValue(List<Integer> voters, IntToLongFunction getValue) {
        long[] values = new long[voters.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = getValue.applyAsLong(voters.get(index));
        }
        Arrays.sort(values);
        return values.length == 0 ? 0 : values[values.length - getSize(voters)];
    }
}
