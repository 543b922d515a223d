package io.shardfence.raft.log;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftMembership;
import io.shardfence.raft.RaftProbe;
import org.jspecify.annotations.Nullable;

/** One group's log. It holds the entries after {@code baseIndex}, and knows the term of that index too. Every
 * term here is a {@link LeadershipIds leadership id}. */
public final class RaftLog {
    public final MembershipHistory memberships = new MembershipHistory();
    public final BranchHistory branches = new BranchHistory();

    private final int groupId;
    private final LogHost host;
    private final TermRuns terms = new TermRuns();
    private final EntryCache cache;
    private long baseIndex;
    private long lastIndex;
    private long durableIndex;
    private long unappliedBytes;
    /** Counts removals of a suffix, after which a sync that began earlier proves nothing about the present entries. */
    private long truncationCount;

    public RaftLog(int groupId, LogHost host) {
        this.groupId = groupId;
        this.host = host;
        cache = new EntryCache(host.getCacheBudget());
        terms.reset(0, 0);
    }

    /** Joins the stored log to the stored state. If they do not connect, the state wins. Returns the index of the
     * newest branch that the log calls committed, or 0. */
    public long restore(LogStore.RecoveredLog stored, LogPosition savedBase, RaftAppliedState applied) {
        resetTo(applied);
        long[] storedTerms = stored.terms();
        long firstIndex = stored.firstIndex();
        long offset = applied.getIndex() - firstIndex;
        if (offset < -1
                || offset >= storedTerms.length
                || (offset >= 0 && storedTerms[(int) offset] != applied.getTerm())
                || (offset == -1
                        && storedTerms.length > 0
                        && !LeadershipIds.canFollow(storedTerms[0], applied.getTerm()))) {
            host.hitProbe(RaftProbe.LOG_RESET_AT_START);
            resetStore();
            return 0;
        }
        if (offset >= 0 && savedBase.index() == firstIndex - 1) {
            baseIndex = savedBase.index();
            terms.reset(baseIndex, savedBase.term());
        } else if (offset >= 0) {
            // An entry cannot be sent without the term of its predecessor.
            baseIndex = firstIndex == 1 ? 0 : firstIndex;
            terms.reset(baseIndex, firstIndex == 1 ? 0 : storedTerms[0]);
        }
        long confirmedIndex = 0;
        for (int position = 0; position < storedTerms.length; position++) {
            long index = firstIndex + position;
            terms.append(index, storedTerms[position]);
            if (index > applied.getIndex() && Payloads.isMembership(stored.tags()[position])) {
                addMembership(host.getLogStore().read(groupId, index));
            } else if (index > applied.getIndex() && Payloads.isBranchStart(stored.tags()[position])) {
                branches.add(index, storedTerms[position]);
            } else if (index > applied.getIndex() && Payloads.isBranchConfirmation(stored.tags()[position])) {
                confirmedIndex = branches.getLatestIndex();
            }
        }
        lastIndex = firstIndex + storedTerms.length - 1;
        durableIndex = lastIndex;
        cache.reset(lastIndex + 1);
        unappliedBytes = host.getLogStore().getPayloadByteCount(groupId, applied.getIndex() + 1, lastIndex + 1);
        return confirmedIndex;
    }

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getDurableIndex() {
        return durableIndex;
    }

    public long getUnappliedBytes() {
        return unappliedBytes;
    }

    public LogPosition getBasePosition() {
        return new LogPosition(getTerm(baseIndex), baseIndex);
    }

    public LogPosition getLastPosition() {
        return new LogPosition(getTerm(lastIndex), lastIndex);
    }

    public LogPosition getDurablePosition() {
        return durableIndex < baseIndex ? LogPosition.EMPTY : new LogPosition(getTerm(durableIndex), durableIndex);
    }

    public long getTerm(long index) {
        return terms.getTerm(index);
    }

    /** {@code index} must be at least the applied index. */
    public RaftAppliedState describeEntry(long index) {
        return RaftAppliedState.newBuilder()
                .setIndex(index)
                .setTerm(getTerm(index))
                .setMembership(memberships.getAt(index))
                .addAllBranches(branches.getThrough(index))
                .build();
    }

    public boolean contains(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    /** Returns the last index up to {@code maxIndex} whose term is at most {@code term}. It may be below the base. */
    public long findLastIndex(long maxIndex, long term) {
        return Math.min(Math.min(maxIndex, lastIndex), terms.findLastIndex(term));
    }

    public long getTruncationCount() {
        return truncationCount;
    }

    @Nullable
    public ByteString findCachedPayload(long index) {
        return cache.contains(index) ? cache.get(index) : null;
    }

    /** Writes the entry at {@code index}, and discards all later ones. */
    public void write(long index, long term, ByteString payload) {
        if (index <= lastIndex) {
            removeAfter(index - 1);
        }
        host.getLogStore().append(groupId, index, term, payload);
        host.recordAppend(Payloads.getCostBytes(payload));
        lastIndex = index;
        terms.append(index, term);
        cache.append(payload);
        unappliedBytes += payload.size();
        if (Payloads.isMembership(LogStore.getTag(payload))) {
            addMembership(payload);
        } else if (Payloads.isBranchStart(LogStore.getTag(payload))) {
            branches.add(index, term);
        }
    }

    /** Returns the task to run when a sync that starts now has completed. */
    public Runnable prepareSync() {
        long index = lastIndex;
        long truncationCountAtStart = truncationCount;
        return () -> {
            if (truncationCount == truncationCountAtStart) {
                durableIndex = Math.max(durableIndex, index);
            }
        };
    }

    public void markApplied(ByteString payload) {
        unappliedBytes -= payload.size();
    }

    /** Counts the entries from {@code firstIndex} through {@code index} as applied, because a snapshot includes them. */
    public void skipEntries(long firstIndex, long index) {
        unappliedBytes -= host.getLogStore().getPayloadByteCount(groupId, firstIndex, index + 1);
        cache.releaseThrough(index);
        memberships.removeSuperseded(index);
    }

    public void releaseCacheThrough(long index) {
        cache.releaseThrough(index);
    }

    /** Discards the entries up to {@code index}, which must be flushed. */
    public void compactThrough(long index) {
        if (index > baseIndex) {
            baseIndex = index;
            terms.removeBefore(index);
            cache.releaseThrough(index);
            host.getLogStore().compact(groupId, index + 1);
        }
    }

    /** Empties the log in memory. Nothing may be written until {@link #resetStore} was called. */
    public void resetTo(RaftAppliedState applied) {
        baseIndex = applied.getIndex();
        lastIndex = baseIndex;
        durableIndex = 0;
        unappliedBytes = 0;
        truncationCount++;
        terms.reset(baseIndex, applied.getTerm());
        cache.reset(baseIndex + 1);
        memberships.reset(applied.getMembership());
        branches.reset(applied.getBranchesList());
        host.invalidateMembers();
    }

    /** Empties the stored log, once the base index is flushed. */
    public void resetStore() {
        host.getLogStore().reset(groupId, baseIndex + 1);
        durableIndex = baseIndex;
    }

    private void addMembership(ByteString payload) {
        memberships.add(Protos.parse(RaftMembership.parser(), Payloads.getBody(payload)));
        host.invalidateMembers();
    }

    private void removeAfter(long index) {
        host.hitProbe(RaftProbe.LOG_TRUNCATED);
        unappliedBytes -= host.getLogStore().getPayloadByteCount(groupId, index + 1, lastIndex + 1);
        lastIndex = index;
        durableIndex = Math.min(durableIndex, index);
        truncationCount++;
        terms.removeAfter(index);
        cache.removeAfter(index);
        memberships.removeAfter(index);
        branches.removeAfter(index);
        host.invalidateMembers();
    }
}
