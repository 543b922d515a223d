package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftMembership;

/** One group's log. It holds the entries after {@code baseIndex}, and knows the term of that index too. */
final class RaftLog {
    final MembershipHistory memberships = new MembershipHistory();

    private final int groupId;
    private final HostContext host;
    private final TermRuns terms = new TermRuns();
    private final EntryCache cache;
    private long baseIndex;
    private long lastIndex;
    private long durableIndex;
    private long unappliedBytes;
    /** Counts removals of a suffix, after which a sync that began earlier proves nothing about the present entries. */
    private long truncationCount;

    RaftLog(int groupId, HostContext host) {
        this.groupId = groupId;
        this.host = host;
        cache = new EntryCache(host.cacheBudget);
        terms.reset(0, 0);
    }

    /** Joins the stored log to the checkpoint. If they do not connect, the checkpoint wins. */
    void restore(LogStore.RecoveredLog stored, RaftAppliedState applied) {
        resetTo(applied);
        long[] storedTerms = stored.terms();
        long firstIndex = stored.firstIndex();
        long offset = applied.getIndex() - firstIndex;
        if (offset < -1
                || offset >= storedTerms.length
                || (offset >= 0 && storedTerms[(int) offset] != applied.getTerm())) {
            host.hitProbe(RaftProbe.LOG_RESET_AT_START);
            resetStore();
            return;
        }
        if (offset >= 0) {
            baseIndex = firstIndex == 1 ? 0 : firstIndex;
            terms.reset(baseIndex, firstIndex == 1 ? 0 : storedTerms[0]);
        }
        for (int position = 0; position < storedTerms.length; position++) {
            long index = firstIndex + position;
            if (index <= applied.getIndex()) {
                terms.append(index, storedTerms[position]);
            } else {
                indexEntry(storedTerms[position], host.logStore.read(groupId, index));
            }
        }
        durableIndex = lastIndex;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    long getUnappliedBytes() {
        return unappliedBytes;
    }

    LogPosition getLastPosition() {
        return new LogPosition(getTerm(lastIndex), lastIndex);
    }

    LogPosition getDurablePosition() {
        return durableIndex < baseIndex ? LogPosition.EMPTY : new LogPosition(getTerm(durableIndex), durableIndex);
    }

    long getTerm(long index) {
        return terms.getTerm(index);
    }

    /** {@code index} must be at least the applied index. */
    RaftAppliedState describeEntry(long index) {
        return RaftAppliedState.newBuilder()
                .setIndex(index)
                .setTerm(getTerm(index))
                .setMembership(memberships.getAt(index))
                .build();
    }

    boolean contains(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    /** Returns the last index up to {@code maxIndex} whose term is at most {@code term}. It may be below the base. */
    long findLastIndex(long maxIndex, long term) {
        return Math.min(Math.min(maxIndex, lastIndex), terms.findLastIndex(term));
    }

    boolean isCached(long index) {
        return cache.contains(index);
    }

    ByteString getPayload(long index) {
        if (cache.contains(index)) {
            return cache.get(index);
        }
        host.hitProbe(RaftProbe.ENTRY_READ_FROM_DISK);
        return host.logStore.read(groupId, index);
    }

    /** Writes the entry at {@code index}, and discards all later ones. */
    void write(long index, long term, ByteString payload) {
        if (index <= lastIndex) {
            removeAfter(index - 1);
        }
        host.logStore.append(groupId, index, term, payload);
        host.appendedBytes += Payloads.getCostBytes(payload);
        indexEntry(term, payload);
    }

    /** Returns the task to run when a sync that starts now has completed. */
    Runnable prepareSync() {
        long index = lastIndex;
        long truncationCountAtStart = truncationCount;
        return () -> {
            if (truncationCount == truncationCountAtStart) {
                durableIndex = Math.max(durableIndex, index);
            }
        };
    }

    void markApplied(ByteString payload) {
        unappliedBytes -= payload.size();
    }

    void releaseCacheThrough(long index) {
        cache.releaseThrough(index);
    }

    /** Discards the entries up to {@code index}, which a durable checkpoint must include. */
    void compactThrough(long index) {
        if (index > baseIndex) {
            host.hitProbe(RaftProbe.LOG_COMPACTED);
            baseIndex = index;
            terms.removeBefore(index);
            cache.releaseThrough(index);
            host.logStore.compact(groupId, index + 1);
        }
    }

    /** Empties the log in memory. Nothing may be written until {@link #resetStore} was called. */
    void resetTo(RaftAppliedState applied) {
        baseIndex = applied.getIndex();
        lastIndex = baseIndex;
        durableIndex = 0;
        unappliedBytes = 0;
        truncationCount++;
        terms.reset(baseIndex, applied.getTerm());
        cache.reset(baseIndex + 1);
        memberships.reset(applied.getMembership());
        host.peers.invalidateMembers();
    }

    /** Empties the stored log, once the checkpoint at the base index is durable. */
    void resetStore() {
        host.logStore.reset(groupId, baseIndex + 1);
        durableIndex = baseIndex;
    }

    private void indexEntry(long term, ByteString payload) {
        lastIndex++;
        terms.append(lastIndex, term);
        cache.append(payload);
        unappliedBytes += payload.size();
        if (Payloads.isMembership(payload)) {
            memberships.add(Protos.parse(RaftMembership.parser(), Payloads.getBody(payload)));
            host.peers.invalidateMembers();
        }
    }

    private void removeAfter(long index) {
        host.hitProbe(RaftProbe.LOG_TRUNCATED);
        for (; lastIndex > index; lastIndex--) {
            unappliedBytes -= getPayload(lastIndex).size();
        }
        durableIndex = Math.min(durableIndex, index);
        truncationCount++;
        terms.removeAfter(index);
        cache.removeAfter(index);
        memberships.removeAfter(index);
        host.peers.invalidateMembers();
    }
}
