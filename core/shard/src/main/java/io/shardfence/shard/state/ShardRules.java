package io.shardfence.shard.state;

import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;

/** The safety rules and limits of a shard. The simulator overrides single rules to re-create known races. */
public class ShardRules {
    public static final ShardRules DEFAULT = new ShardRules();

    /**
     * The term fence: a directive applies only if its (term, sequence) is above that of the last one applied, and it includes
     * the decisions from which that one was derived. Only a coordinator that has lost entries lacks one, or begins a term twice.
     * A child history replaces the fence, because an operator has declared the lost decisions void.
     */
    public boolean isAboveFence(Directive directive, Directive fence) {
        if (directive.getHistoryNumber() != fence.getHistoryNumber()) {
            return directive.getHistoryNumber() > fence.getHistoryNumber();
        }
        return directive.getTerm() != fence.getTerm()
                ? directive.getTerm() > fence.getTerm() && Decisions.includesFence(directive, fence)
                : directive.getSequence() > fence.getSequence()
                        && directive.getLeadershipId() == fence.getLeadershipId()
                        && directive.getInheritedActionCount() == fence.getInheritedActionCount();
    }

    /** Returns whether a freeze blocks a write when its entry is applied, although it was admitted before the freeze. */
    public boolean checksFreezeInLogOrder() {
        return true;
    }

    /** Returns whether a freeze still blocks its chunks. No timer ends one, because the move may have committed. */
    public boolean isFreezeInForce(long frozenDurationMs) {
        return true;
    }

    /** Returns whether an entry other than a batch of writes revokes the read permits, whose rows it may move or delete. */
    public boolean revokesReadPermits() {
        return true;
    }

    /** Returns whether a read permit needs a quorum's confirmation of the leadership. */
    public boolean confirmsReadPermits() {
        return true;
    }

    /** Returns the state in which a copy is restored from a checkpoint. */
    public CopyState restoreCopyState(CopyState storedState) {
        return storedState;
    }

    /** Each copy has its own key prefix, so that the cleanup of one cannot delete a later copy of the same chunk. */
    public long getStorageId(long copyId) {
        return copyId;
    }

    /** Returns whether enough voters store a copy for its confirmation. */
    public boolean isConfirmationQuorum(long holderCount, int voterCount) {
        return holderCount >= Groups.getQuorumSize(voterCount);
    }

    /** Returns whether a second replica of the donor must have read the same rows before a batch of a scan is sent. */
    public boolean confirmsScans() {
        return true;
    }

    /** Returns whether the replicas of a donor compare their {@link ChangeHashes}. */
    public boolean confirmsChanges() {
        return true;
    }

    /** Returns how many earlier {@link ChangeHashes} of a copy are stored, at about 30 bytes each. */
    public int getChangeHashSlotCount() {
        return 1 << 18;
    }

    /** Returns how long table files wait for an absent member of their recipient. It exceeds the stall timeout of a balancer move. */
    public long getAbsentMemberGraceMs() {
        return 15_000;
    }

    /** Returns how many client sessions keep their write records. A retry from an evicted one gets UNKNOWN. */
    public int getMaxSessionCount() {
        return 4096;
    }

    /** Returns how many evicted sessions keep their floors, at about 32 bytes of memory each. Past that all are dropped. */
    public int getMaxSessionFloorCount() {
        return 16_384;
    }

    /** Returns the size from which a copy travels as table files. */
    public long getMinTableCopyBytes() {
        return Limits.MIN_TABLE_COPY_BYTES;
    }

    /** Returns the intended size of a copy's table file, after compression. */
    public int getMaxTableBytes() {
        return 16 << 20;
    }

    /** Returns how many full table files a segment of a load has. A member that misses a file of a committed one is rebuilt. */
    public int getSegmentTableCount() {
        return 16;
    }

    /** Returns how many changed keys of a copy its sender keeps in memory. */
    public int getMaxRecentChangeCount() {
        return 8192;
    }

    /** Returns the time over which a pass of the scrub is spread. */
    public long getScrubPeriodMs() {
        return 7 * 24 * 3_600_000L;
    }

    /** Returns how many pages a step of the scrub compares, for which each replica keeps a storage snapshot. */
    public int getScrubPageCount() {
        return 128;
    }

    /** Returns the size at which a batch of a copy or a page of a snapshot ends. */
    public int getMaxPageBytes() {
        return 256 << 10;
    }

    /** Returns the bytes of delete records that a shard of any size may keep. */
    public long getMinDeleteRecordBudgetBytes() {
        return 4 << 20;
    }

    /** Returns whether the rows are still those of a backup's cut. The pause does not prove it: it ends by a timer or a failover. */
    public boolean isCutUnchanged(long cutIndex, long lastWriteIndex) {
        return lastWriteIndex < cutIndex;
    }
}
