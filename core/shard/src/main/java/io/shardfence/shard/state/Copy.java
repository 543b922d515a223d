package io.shardfence.shard.state;

import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.wire.ChangeHash;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.protocol.wire.StoredCopy;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One copy in a shard's replicated state, as its donor or as its recipient. Only this package changes it. */
public final class Copy {
    final boolean outgoing;
    final List<ChunkRange> ranges;
    /** The latest directive for this copy. Its own ranges may be omitted. */
    CopyDirective directive;

    CopyState state;
    long changeCount;
    long changeByteCount;
    /** Donor: the index of the entry that began the copy. */
    long firstIndex;
    /** Donor: the last entry that began the copy or changed its chunks. */
    ShardEntryId lastChange;
    /** Donor: see {@link ChangeHashes}. */
    ChangeHash changeHash;
    /** Recipient: the row versions at which the copy has added delete records. */
    final Set<Integer> deleteVersions;

    /** The shard's row version when the copy began. */
    final int firstRowVersion;

    CopyCursor cursor;
    PrepareMove prepare;
    long byteCount;
    long batchCount;
    /** The last move for which the shard has issued its receipt to more than one leadership. */
    long inheritedMoveId;

    boolean awaitsAbortConfirmation;
    /** When this replica applied or restored the freeze. It is local, and decides nothing. */
    long freezeTimeMs;
    /** Local, and only for estimates and pacing: by how much writes have made the chunks grow. */
    long growthBytes;
    /** Local: present while the donor sends the copy's changes, on followers too. */
    @Nullable
    RecentChanges recentChanges;

    /** Local: absent until the first change since this replica opened the copy, or since it caught up under this leader. */
    @Nullable
    ChangeSample changeSample;

    Copy(int shard, StoredCopy stored) {
        directive = stored.getDirective();
        outgoing = directive.getDonor() == shard;
        ranges = directive.getRangesList();
        state = stored.getState();
        changeCount = stored.getChangeCount();
        changeByteCount = stored.getChangeByteCount();
        firstIndex = stored.getFirstIndex();
        lastChange = stored.getLastChange();
        changeHash = stored.getChangeHash();
        deleteVersions = new TreeSet<>(stored.getDeleteVersionsList());
        firstRowVersion = stored.getFirstRowVersion();
        cursor = stored.getCursor();
        prepare = stored.getPrepare();
        byteCount = stored.getByteCount();
        batchCount = stored.getBatchCount();
        inheritedMoveId = stored.getInheritedMoveId();
        awaitsAbortConfirmation = stored.getAwaitsAbortConfirmation();
    }

    public long getId() {
        return directive.getCopyId();
    }

    /** Returns 0 while the copy is paused. */
    public PositionSet getPreparedIncompletePositions() {
        return new PositionSet(prepare.getIncompletePositionsList());
    }

    public long getMoveId() {
        return directive.getMoveId();
    }

    public CopyDirective getDirective() {
        return directive;
    }

    public boolean isOutgoing() {
        return outgoing;
    }

    public List<ChunkRange> getRanges() {
        return ranges;
    }

    public CopyState getState() {
        return state;
    }

    public boolean isFrozen() {
        return state == CopyState.COPY_STATE_FROZEN;
    }

    /** Returns whether the last directive has ended the copy's move, but the shard keeps its receipt. */
    public boolean awaitsAbortConfirmation() {
        return awaitsAbortConfirmation;
    }

    boolean hasReceipt() {
        return isFrozen() || state == CopyState.COPY_STATE_PREPARED;
    }

    /** Returns the donor's count of changes to the copy's chunks. It is the freeze position while they are frozen. */
    public long getChangeCount() {
        return changeCount;
    }

    public ChangeHash getChangeHash() {
        return changeHash;
    }

    public long getChangeByteCount() {
        return changeByteCount;
    }

    public long getMeanChangeBytes() {
        return changeByteCount / Math.max(1, changeCount);
    }

    public long getFrozenDurationMs(long nowMs) {
        return isFrozen() ? nowMs - freezeTimeMs : 0;
    }

    /** Returns the donor's estimate of the chunks' bytes when the copy began, or the bytes that the recipient has staged. */
    public long getByteCount() {
        return byteCount;
    }

    public long getGrowthBytes() {
        return growthBytes;
    }

    public CopyCursor getCursor() {
        return cursor;
    }

    /** Returns whether {@code staged} describes this copy, and no rewind has been applied since. */
    public boolean isCurrent(StagedCopy staged) {
        return staged.getCopyId() == getId() && staged.getRewindIndex() == cursor.getRewindIndex();
    }

    /** Returns whether the recipient can never again apply a batch of the scan that begins at {@code from}. */
    public boolean hasScannedPast(CopyCursor from) {
        if (cursor.getScanComplete() || cursor.getRewindIndex() != from.getRewindIndex()) {
            return cursor.getRewindIndex() >= from.getRewindIndex();
        } else if (cursor.getAwaitsConfirmation() || from.getAwaitsConfirmation()) {
            return !from.getAwaitsConfirmation();
        }
        RowCursor row = from.getScanCursor();
        return cursor.hasScanCursor()
                && (!from.hasScanCursor()
                        || RowAddress.isAscending(
                                row.getPosition(),
                                row.getKey(),
                                cursor.getScanCursor().getPosition(),
                                cursor.getScanCursor().getKey()));
    }

    /** Returns whether this is a donor's copy with an open move, whose catch-up is not deferred. */
    public boolean sendsChanges() {
        return outgoing
                && getMoveId() != 0
                && state != CopyState.COPY_STATE_APPLIED
                && (isFrozen() || !directive.getCatchUpDeferred());
    }

    public @Nullable RecentChanges getRecentChanges() {
        return recentChanges;
    }

    void releaseRecentChanges() {
        if (recentChanges != null) {
            recentChanges.removeBelow(Long.MAX_VALUE);
            recentChanges = null;
        }
    }

    StoredCopy toStored() {
        StoredCopy.Builder stored = StoredCopy.newBuilder();
        if (changeHash.getEntryCount() > 0) {
            stored.setChangeHash(changeHash);
        }
        return stored.setDirective(directive.toBuilder().clearRanges().addAllRanges(ranges))
                .setState(state)
                .setChangeCount(changeCount)
                .setChangeByteCount(changeByteCount)
                .setFirstIndex(firstIndex)
                .setLastChange(lastChange)
                .addAllDeleteVersions(deleteVersions)
                .setFirstRowVersion(firstRowVersion)
                .setCursor(cursor)
                .setPrepare(prepare)
                .setByteCount(byteCount)
                .setBatchCount(batchCount)
                .setInheritedMoveId(inheritedMoveId)
                .setAwaitsAbortConfirmation(awaitsAbortConfirmation)
                .build();
    }
}
