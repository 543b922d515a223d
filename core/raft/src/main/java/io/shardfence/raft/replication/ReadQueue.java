package io.shardfence.raft.replication;

import io.shardfence.raft.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** ReadIndex in batches: all reads of one turn share a sequence number that a quorum must echo. */
public final class ReadQueue {
    private static final int MAX_PENDING_READS = 1 << 16;

    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private List<Replica.ReadCallback> newReads = new ArrayList<>();
    private int pendingCount;
    private long sequence;

    /** Returns false if the queue is full. */
    public boolean offer(Replica.ReadCallback read) {
        if (pendingCount == MAX_PENDING_READS) {
            return false;
        }
        pendingCount++;
        newReads.add(read);
        return true;
    }

    long getSequence() {
        return sequence;
    }

    boolean hasRounds() {
        return !rounds.isEmpty();
    }

    void startRound(long readIndex) {
        if (!newReads.isEmpty()) {
            rounds.add(new Round(++sequence, readIndex, newReads));
            newReads = new ArrayList<>();
        }
    }

    void completeReads(long confirmedSequence, long appliedIndex) {
        while (hasRounds()
                && rounds.element().sequence() <= confirmedSequence
                && rounds.element().readIndex() <= appliedIndex) {
            List<Replica.ReadCallback> reads = rounds.remove().reads();
            pendingCount -= reads.size();
            reads.forEach(read -> read.onConfirmation(true));
        }
    }

    public List<Replica.ReadCallback> removeAll() {
        List<Replica.ReadCallback> reads = new ArrayList<>();
        rounds.forEach(round -> reads.addAll(round.reads()));
        reads.addAll(newReads);
        rounds.clear();
        newReads.clear();
        pendingCount = 0;
        return reads;
    }

    private record Round(long sequence, long readIndex, List<Replica.ReadCallback> reads) {}
}
