package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.shard.state.RecentChanges.Change;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the messages of an outgoing copy from the donor's applied state. Any replica could, so a new leader resumes.
 * A batch may carry values that are newer than its cursor says, because a later batch repeats them.
 */
public final class CopySource {
    private static final int MAX_CHANGES_PER_BATCH = 4096;

    /** Each extent costs a seek, so a batch covers one for this many bytes of its limit. */
    private static final int BATCH_BYTES_PER_EXTENT = 1 << 10;

    private static final int MAX_EXTENTS_PER_BATCH = 4096;

    private final ShardState state;
    private final Copy copy;
    private final byte[] recipientPrefix;
    private final long minTableCopyBytes;
    /** Abandons the read of the batch that is being built. */
    private @Nullable Runnable buildCleanup;

    /** {@code recipientPrefix} precedes every key of the recipient in its replicas' stores. */
    public CopySource(ShardState state, Copy copy, byte[] recipientPrefix, long minTableCopyBytes) {
        this.recipientPrefix = recipientPrefix;
        this.minTableCopyBytes = minTableCopyBytes;
        this.state = state;
        this.copy = copy;
    }

    /** Returns whether a recipient at {@code cursor} holds everything that this replica has applied. */
    public boolean isComplete(CopyCursor cursor) {
        return cursor.getScanComplete()
                && cursor.getDeleteCursor().isEmpty()
                && cursor.getChangeCount() == copy.changeCount;
    }

    /**
     * Returns whether this replica has applied every change that a recipient at {@code cursor} may hold. If not, either the replica
     * is stale, or the donor has lost entries and counts other changes under the same numbers. A cursor of data directory 5 names no change, and so proves nothing.
     */
    public boolean canResumeAt(CopyCursor cursor) {
        ShardEntryId lastChange = cursor.getLastChange();
        boolean isEmpty = !cursor.hasScanCursor() && !cursor.getAwaitsConfirmation() && !cursor.getScanComplete();
        return !isBehind(cursor)
                && (isEmpty
                        || (cursor.hasLastChange()
                                && (lastChange.equals(copy.lastChange)
                                        || (lastChange.getIndex() >= copy.firstIndex
                                                && state.history.containsEntry(lastChange)))));
    }

    /** A replica that has applied fewer changes than the recipient holds would send it older values. */
    boolean isBehind(CopyCursor cursor) {
        return copy.changeCount < Math.max(cursor.getChangeCount(), cursor.getPassChangeCount());
    }

    /** Returns whether the batch from {@code cursor} is a table file. The first batch decides for the whole scan. */
    public boolean needsTable(CopyCursor cursor) {
        return isScanning(cursor)
                && (cursor.hasScanCursor() ? cursor.getUsesTables() : copy.byteCount >= minTableCopyBytes);
    }

    /** Estimates the bytes of the rows that the scan has passed at {@code cursor}, counting whole chunks. */
    public long estimateScannedBytes(CopyCursor cursor) {
        int end = getScannedChunkEnd(cursor);
        long byteCount = 0;
        for (ChunkRange range : copy.ranges) {
            byteCount += state.samples.sumBytes(range.getStart(), Math.min(end, range.getEnd()));
        }
        return byteCount;
    }

    /** Estimates the position that a scan from {@code start} reaches after {@code byteCount} bytes. Returns null if it ends sooner. */
    public @Nullable RowCursor estimateScanEnd(RowCursor start, long byteCount) {
        return ScanPlanner.findEnd(
                state.getSpace(), state.samples::sumBytes, copy.ranges, start.getPosition(), byteCount);
    }

    /**
     * Returns {@code batch} as the successor of the batch that ended at {@code cursor}, whose rows it must follow directly. If both were
     * read at the same time, either may have seen the later change.
     */
    public static CopyBatch continueAt(CopyCursor cursor, CopyBatch batch) {
        CopyBatch.Builder successor = batch.toBuilder().setFrom(cursor);
        if (cursor.getLastChange().getIndex() > batch.getTo().getLastChange().getIndex()) {
            successor.getToBuilder().setLastChange(cursor.getLastChange());
        }
        return successor.build();
    }

    /** Returns whether all that a recipient at {@code cursor} lacks is listed in memory. */
    public boolean hasCachedChanges(CopyCursor cursor) {
        return copy.recentChanges != null
                && cursor.getScanComplete()
                && cursor.getDeleteCursor().isEmpty()
                && !cursor.hasScanCursor()
                && cursor.getChangeCount() >= copy.recentChanges.getFirstIndex();
    }

    /** Returns whether the recipient at {@code cursor} already has most of the changes that a pass would read. */
    public boolean isPassSparse(CopyCursor cursor) {
        return 2 * cursor.getChangeCount() > copy.changeCount;
    }

    /** Estimates the bytes of the changes that follow {@code cursor}. */
    public long estimateChangeBytes(CopyCursor cursor) {
        return cursor.getDeleteCursor().isEmpty() ? estimateWriteBytes(cursor) : state.rules.getMaxPageBytes();
    }

    private long estimateWriteBytes(CopyCursor cursor) {
        RecentChanges recent = copy.recentChanges;
        if (recent != null && cursor.getChangeCount() >= recent.getFirstIndex()) {
            return recent.getByteCount();
        }
        long changeCount = Math.max(0, copy.changeCount - cursor.getChangeCount());
        return Math.min(copy.byteCount + Math.max(0, copy.growthBytes), changeCount * copy.getMeanChangeBytes());
    }

    /**
     * As {@link #estimateChangeBytes}, but for reports, which are summed over thousands of copies. A key that was written repeatedly during
     * a hold counts once, and pending delete records count with the copy's share of them.
     */
    public long estimateBacklogBytes(CopyCursor cursor) {
        long byteCount = estimateWriteBytes(cursor);
        return estimateDeleteRecordBytes(cursor)
                + (copy.changeSample == null
                        ? byteCount
                        : Math.min(
                                byteCount,
                                Math.max(
                                        1,
                                        copy.changeSample.estimateBytesFrom(
                                                cursor.getChangeCount(), copy.getMeanChangeBytes()))));
    }

    /** The result is positive while records are pending, because the coordinator takes a backlog of 0 for a copy with nothing to send. */
    private long estimateDeleteRecordBytes(CopyCursor cursor) {
        if (cursor.getDeleteCursor().isEmpty()) {
            return 0;
        }
        double share = Math.min(1, (double) copy.byteCount / (double) Math.max(1, state.getByteCount()));
        long byteCount = (long) (share * (double) state.deleteRecords.getByteCount());
        return Math.max(1, Math.min(state.rules.getMaxPageBytes(), byteCount));
    }

    /** The recipient has all but the latest changes, so earlier ones no longer count in {@link #estimateBacklogBytes}. */
    public void onCaughtUp() {
        copy.changeSample = null;
    }

    /**
     * Builds the batch that follows {@code from}, one at a time. The callback may run within the call. Its batch is
     * null if the export failed or the replica is damaged.
     */
    public void buildBatch(CopyCursor from, int maxBytes, Consumer<@Nullable CopyBatch> onBatch) {
        Consumer<CopyBatch.@Nullable Builder> onBuilt = createCompletion(from, onBatch);
        if (from.getAwaitsConfirmation()) {
            onBuilt.accept(
                    CopyBatch.newBuilder().setTo(completeScan(from.toBuilder().clearAwaitsConfirmation())));
        } else if (!from.getScanComplete()) {
            ExportStep.Builder step = ExportStep.newBuilder().setFrom(from).setMaxBytes(maxBytes);
            scanRows(step.setUsesTable(needsTable(from)).build(), true, onBuilt);
        } else if (needsDeleteRecords(from)) {
            scanDeleteRecords(from, maxBytes, true, onBuilt);
        } else if (hasCachedChanges(from)) {
            readRecentChanges(from, Objects.requireNonNull(copy.recentChanges), maxBytes, onBuilt);
        } else if (!from.hasScanCursor() && state.changeRing.mayHaveChange(copy, from.getChangeCount())) {
            readChangeRing(from, maxBytes, onBuilt);
        } else {
            scanChangedKeys(from, maxBytes, onBuilt);
        }
    }

    /** As {@link #buildBatch} for a batch of the scan or of delete records. Unless it {@code keepsRows}, the result has only its cursors and its digest. */
    public void readStep(ExportStep step, boolean keepsRows, Consumer<@Nullable CopyBatch> onBatch) {
        Consumer<CopyBatch.@Nullable Builder> onBuilt = createCompletion(step.getFrom(), onBatch);
        if (needsDeleteRecords(step.getFrom())) {
            scanDeleteRecords(step.getFrom(), step.getMaxBytes(), keepsRows, onBuilt);
        } else {
            scanRows(step, keepsRows, onBuilt);
        }
    }

    /** Returns whether the batch from {@code cursor} has the records of earlier deletes. */
    public static boolean needsDeleteRecords(CopyCursor cursor) {
        return cursor.getScanComplete() && !cursor.getDeleteCursor().isEmpty();
    }

    /**
     * Returns the batch that replaces two replicas' batches of delete records if they differ. Nothing shows which is right, so it
     * marks all records as incomplete, and the recipient's next backup is a full one.
     */
    public static CopyBatch discardDeleteRecords(CopyBatch batch, CopyBatch otherBatch) {
        CopyBatch.Builder replacement = batch.toBuilder()
                .clearDeleteRecords()
                .setTo(batch.getTo().toBuilder().clearDeleteCursor())
                .setMinDeleteVersion(Math.max(batch.getRowVersion(), otherBatch.getRowVersion()) + 1);
        return replacement
                .setChecksum(BatchChecksum.computeChecksum(replacement))
                .build();
    }

    /** Returns whether the batch from {@code cursor} has rows of the scan. */
    public static boolean isScanning(CopyCursor cursor) {
        return !cursor.getScanComplete() && !cursor.getAwaitsConfirmation();
    }

    /** Returns whether the replicas are known to differ in the copy's rows, and nothing has shown the wrong one. */
    public boolean isDisputed() {
        return state.getScrub().getDisputesCount() > 0
                && copy.ranges.stream()
                        .anyMatch(range ->
                                state.findDisputeRefusal(getPositions(range.getStart(), range.getEnd())) != null);
    }

    /** Returns a range of whole positions that encloses the rows of two replicas' batches from one cursor. */
    public Dispute getScannedRange(CopyBatch batch, CopyBatch otherBatch) {
        Dispute all = getPositions(
                copy.ranges.get(0).getStart(),
                copy.ranges.get(copy.ranges.size() - 1).getEnd());
        long firstPosition =
                (batch.getFrom().hasScanCursor() ? batch.getFrom().getScanCursor() : all.getFrom()).getPosition();
        RowCursor last = Collections.max(
                List.of(batch.getTo().getScanCursor(), otherBatch.getTo().getScanCursor()), Disputes.CURSOR_ORDER);
        return batch.getTo().hasScanCursor() && otherBatch.getTo().hasScanCursor()
                ? Disputes.createRange(firstPosition, last.getPosition())
                : all.toBuilder()
                        .setFrom(RowCursor.newBuilder().setPosition(firstPosition))
                        .build();
    }

    /** Abandons the batch that is being built, whose callback then never runs. */
    public void cancelBuild() {
        if (buildCleanup != null) {
            buildCleanup.run();
            buildCleanup = null;
        }
    }

    /**
     * Notes that batches up to {@code cursor} are on their way, and returns the bytes that thereby leave the cache. If a batch is
     * lost, the stored changed keys still have it.
     */
    public long recordSent(CopyCursor cursor) {
        RecentChanges recent = copy.recentChanges;
        if (recent == null) {
            return 0;
        }
        long listedBytes = recent.getByteCount();
        recent.removeBelow(cursor.getChangeCount());
        return listedBytes - recent.getByteCount();
    }

    public PrepareMove buildPrepare() {
        PrepareMove.Builder prepare = PrepareMove.newBuilder()
                .setMoveId(copy.getMoveId())
                .setFreezePosition(copy.changeCount)
                .setLastChange(copy.lastChange)
                .setChangeHash(copy.changeHash.getValue())
                .setRowVersioning(state.getRowFormat().getVersioning())
                .setMinDeleteVersion(state.deleteRecords.getMinVersion());
        state.writeRecords.exportRecords(
                record -> state.copies.hasAnyChunk(
                        copy, record.getChunk(), record.getChunk() + record.getExtraChunkCount()),
                prepare);
        state.incompleteRanges.exportPositions(copy.ranges, prepare);
        return prepare.build();
    }

    private Consumer<CopyBatch.@Nullable Builder> createCompletion(
            CopyCursor from, Consumer<@Nullable CopyBatch> onBatch) {
        return batch -> {
            cancelBuild();
            onBatch.accept(
                    batch == null
                            ? null
                            : batch.setFrom(from)
                                    .setChecksumMarkers(state.getRowFormat().getChecksumMarkers())
                                    .setTo(addLastChange(batch.getTo(), from))
                                    .setChecksum(BatchChecksum.computeChecksum(batch))
                                    .build());
        };
    }

    private Dispute getPositions(int startChunk, int endChunk) {
        return Disputes.createRange(
                state.getSpace().getFirstPosition(startChunk), state.getSpace().getLastPosition(endChunk - 1));
    }

    /** Must follow the batch's read, which may see later changes than {@code to} counts. A faster replica may have built {@code from}. */
    private CopyCursor addLastChange(CopyCursor to, CopyCursor from) {
        ShardEntryId newest =
                from.getLastChange().getIndex() > copy.lastChange.getIndex() ? from.getLastChange() : copy.lastChange;
        return newest.getIndex() == 0
                ? to
                : to.toBuilder().setLastChange(newest).build();
    }

    private void scanRows(ExportStep step, boolean keepsRows, Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        CopyCursor from = step.getFrom();
        int maxBytes = step.getMaxBytes();
        int maxExtentCount = Math.max(1, Math.min(MAX_EXTENTS_PER_BATCH, maxBytes / BATCH_BYTES_PER_EXTENT));
        List<Extent> extents = listExtents(getScannedChunkEnd(from), maxExtentCount + 1);
        RowCursor afterExtents = extents.size() > maxExtentCount
                ? StoreKeys.createCursor(
                        state.getSpace(), extents.get(maxExtentCount).start())
                : null;
        RowCursor end = step.hasEnd()
                        && (afterExtents == null || Disputes.CURSOR_ORDER.compare(step.getEnd(), afterExtents) < 0)
                ? step.getEnd()
                : afterExtents;
        // The scan itself sees every change that precedes its first batch.
        CopyCursor.Builder to = CopyCursor.newBuilder()
                .setChangeCount(from.hasScanCursor() ? from.getChangeCount() : copy.changeCount)
                .setRewindIndex(from.getRewindIndex())
                .setUsesTables(step.getUsesTable());
        Function<@Nullable RowCursor, CopyBatch.Builder> createBatch = nextRow -> {
            RowCursor next = nextRow != null ? nextRow : end;
            return CopyBatch.newBuilder().setTo(next == null ? endScan(to) : to.setScanCursor(next));
        };
        RowSnapshot snapshot = state.openSnapshot(extents.subList(0, Math.min(extents.size(), maxExtentCount)));
        buildCleanup = snapshot::close;
        byte[] keyPrefix = getRecipientKeyPrefix();
        RowDigester digester = new RowDigester(
                state.getRowFormat(), to.getUsesTables() ? keyPrefix.length : StoreKeys.ID_PREFIX_BYTES);
        if (to.getUsesTables()) {
            Consumer<TableExport> onExport = export -> {
                if (digester.getDamagedRowCount() > 0) {
                    failOnDamagedRow(onBuilt);
                    return;
                }
                byte[] nextKey = export.nextKey();
                CopyBatch.Builder batch = createBatch
                        .apply(nextKey == null ? null : StoreKeys.decodeCursor(nextKey))
                        .setScanDigest(digester.getHash());
                onBuilt.accept(export.failed() ? null : keepsRows ? addTable(batch, from, export) : batch);
            };
            snapshot.exportTable(step, keyPrefix, digester, keepsRows, onExport);
        } else {
            snapshot.readRawPage(from.getScanCursor(), maxBytes, stored -> {
                if (digester.countIntactRows(stored) < stored.keys().size()) {
                    failOnDamagedRow(onBuilt);
                } else {
                    RowPage page = RowPage.decode(stored, RowPage::createRow);
                    onBuilt.accept(createBatch
                            .apply(page.next())
                            .setScanDigest(digester.getHash())
                            .addAllRows(keepsRows ? page.rows() : List.of()));
                }
            });
        }
    }

    private void failOnDamagedRow(Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        onBuilt.accept(null);
        state.reportDamagedRow("a copy");
    }

    /** Keeps a {@code delete_cursor} that the last table file's batch has set, because its confirmer may have the only records. */
    private CopyCursor.Builder completeScan(CopyCursor.Builder cursor) {
        cursor.setScanComplete(true);
        return cursor.getDeleteCursor().isEmpty()
                ? cursor.setDeleteCursor(state.deleteRecords.getFirstCursor())
                : cursor;
    }

    /** Sends the records of earlier deletes. One that follows the scan's first batch also travels as a change. */
    private void scanDeleteRecords(
            CopyCursor from, int maxBytes, boolean keepsRecords, Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        List<KeyRange> ranges = DeleteRecords.listRanges(
                state.deleteRecords.listVersions(),
                copy.ranges,
                state.getSpace(),
                from.getDeleteCursor().toByteArray());
        int maxVersion = state.deleteRecords.getMaxVersion();
        StoreSnapshot snapshot = state.store.openSnapshot(DeleteRecords.getTableRange());
        buildCleanup = snapshot::close;
        snapshot.readPage(ranges, MAX_CHANGES_PER_BATCH, maxBytes, page -> {
            byte[] nextKey = page.nextKey();
            CopyBatch.Builder batch = CopyBatch.newBuilder()
                    .setTo(from.toBuilder()
                            .setDeleteCursor(nextKey == null ? ByteString.EMPTY : ByteString.copyFrom(nextKey)))
                    .setRowVersion(maxVersion)
                    .setScanDigest(RowDigester.hashKeys(page));
            if (keepsRecords) {
                page.keys().forEach(key -> batch.addDeleteRecords(ByteString.copyFrom(key)));
            }
            onBuilt.accept(batch);
        });
    }

    private CopyCursor.Builder endScan(CopyCursor.Builder cursor) {
        return cursor.getUsesTables()
                ? cursor.setAwaitsConfirmation(true).setDeleteCursor(state.deleteRecords.getFirstCursor())
                : completeScan(cursor);
    }

    /** Returns the first owned extents from {@code firstChunk}: all of them, or at least {@code minCount}. */
    private List<Extent> listExtents(int firstChunk, int minCount) {
        List<Extent> extents = new ArrayList<>();
        for (ChunkRange range : copy.ranges) {
            if (range.getEnd() > firstChunk && extents.size() < minCount) {
                extents.addAll(
                        state.getOwnership().getOwnedExtents(Math.max(firstChunk, range.getStart()), range.getEnd()));
            }
        }
        return extents;
    }

    private int getScannedChunkEnd(CopyCursor cursor) {
        return cursor.getScanComplete() || cursor.getAwaitsConfirmation()
                ? state.getSpace().chunkCount()
                : state.getSpace().getChunk(cursor.getScanCursor().getPosition());
    }

    private byte[] getRecipientKeyPrefix() {
        byte[] rows = StoreKeys.encodeId(StoreKeys.ROW, state.getStorageId(copy, true));
        return ByteBuffer.allocate(recipientPrefix.length + rows.length)
                .put(recipientPrefix)
                .put(rows)
                .array();
    }

    /** The recipient reads no row of a table, so the samples of the chunks that it completes travel with it. */
    private CopyBatch.Builder addTable(CopyBatch.Builder batch, CopyCursor from, TableExport export) {
        int start = getScannedChunkEnd(from);
        int end = getScannedChunkEnd(batch.getTo());
        for (ChunkRange range : copy.ranges) {
            state.samples.exportSamples(Math.max(start, range.getStart()), Math.min(end, range.getEnd()), batch);
        }
        TableFile table = export.table();
        return table == null ? batch : batch.setTable(table).setTableRowByteCount(export.rowByteCount());
    }

    private void readRecentChanges(
            CopyCursor from, RecentChanges recent, int maxBytes, Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        List<Change> changes = recent.getAll().stream()
                .filter(change -> change.index() >= from.getChangeCount())
                .limit(MAX_CHANGES_PER_BATCH + 1)
                .toList();
        long endIndex = copy.changeCount;
        readChangedRows(
                changes,
                maxBytes,
                next -> from.toBuilder().setChangeCount(next == null ? endIndex : next.index()),
                onBuilt);
    }

    private void readChangeRing(CopyCursor from, int maxBytes, Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        KeyRange range = state.changeRing.getRange(copy, from.getChangeCount());
        StoreSnapshot snapshot = state.store.openSnapshot(range);
        buildCleanup = snapshot::close;
        snapshot.readPage(List.of(range), MAX_CHANGES_PER_BATCH, state.rules.getMaxPageBytes(), stored -> {
            cancelBuild();
            ChangeRing.Page page = ChangeRing.decodePage(stored.values(), from.getChangeCount());
            if (page.changes().isEmpty()) {
                scanChangedKeys(from, maxBytes, onBuilt);
            } else {
                state.env.tracer().hitProbe(ShardProbe.CHANGE_RING_READ);
                readChangedRows(
                        page.changes(),
                        maxBytes,
                        next -> from.toBuilder().setChangeCount(next == null ? page.endIndex() : next.index()),
                        onBuilt);
            }
        });
    }

    /** One step of a pass over the stored changed keys, which brings the recipient up to the pass's change count. */
    private void scanChangedKeys(CopyCursor from, int maxBytes, Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        state.env.tracer().hitProbe(ShardProbe.CHANGED_KEYS_SCANNED);
        long endIndex = from.hasScanCursor() ? from.getPassChangeCount() : copy.changeCount;
        KeyRange range = ChangedKeys.getRange(copy, from.getScanCursor());
        StoreSnapshot snapshot = state.store.openSnapshot(range);
        buildCleanup = snapshot::close;
        // Without a larger page, a sparse pass would spend a low rate on requests that carry hardly a row.
        long keysPerNewChange = copy.changeCount / Math.max(1, endIndex - from.getChangeCount());
        int pageBytes = (int) Math.max(maxBytes, Math.min(state.rules.getMaxPageBytes(), maxBytes * keysPerNewChange));
        snapshot.readPage(List.of(range), MAX_CHANGES_PER_BATCH, pageBytes, page -> {
            cancelBuild();
            List<Change> changes = new ArrayList<>();
            for (int index = 0; index < page.keys().size(); index++) {
                Change change = ChangedKeys.decodeChange(
                        page.keys().get(index), page.values().get(index));
                if (from.getChangeCount() <= change.index() && change.index() < endIndex) {
                    changes.add(change);
                }
            }
            readChangedRows(changes, maxBytes, next -> createPassCursor(from, endIndex, next, page.nextKey()), onBuilt);
        });
    }

    private static CopyCursor.Builder createPassCursor(
            CopyCursor from, long endIndex, @Nullable Change next, byte @Nullable [] nextPageKey) {
        CopyCursor.Builder to = from.toBuilder().setPassChangeCount(endIndex);
        if (next != null) {
            return to.setScanCursor(RowCursor.newBuilder()
                    .setPosition(Positions.hashKey(next.key()))
                    .setKey(next.key()));
        }
        return nextPageKey != null
                ? to.setScanCursor(StoreKeys.decodeCursor(nextPageKey))
                : to.clearScanCursor().clearPassChangeCount().setChangeCount(endIndex);
    }

    /** {@code createCursor} gets the first of {@code changes} that did not fit, or null. */
    private void readChangedRows(
            List<Change> changes,
            int maxBytes,
            Function<@Nullable Change, CopyCursor.Builder> createCursor,
            Consumer<CopyBatch.@Nullable Builder> onBuilt) {
        state.env.tracer().hitProbe(ShardProbe.CHANGES_COPIED);
        List<RowAddress> rows = new ArrayList<>();
        for (long byteCount = 0;
                rows.size() < Math.min(changes.size(), MAX_CHANGES_PER_BATCH) && byteCount < maxBytes; ) {
            Change change = changes.get(rows.size());
            rows.add(RowAddress.locate(change.key(), state.getSpace()));
            byteCount += change.rowBytes();
        }
        // A row that is written after the read must not have a lower version than the record of its absence.
        int rowVersion = state.getRowFormat().getVersion();
        boolean[] cancelled = {false};
        buildCleanup = () -> cancelled[0] = true;
        state.readRows(rows, (long) maxBytes + Limits.MAX_VALUE_BYTES, values -> {
            if (cancelled[0]) {
                return;
            }
            CopyBatch.Builder batch = CopyBatch.newBuilder().setRowVersion(rowVersion);
            ChangedRowCheck check = new ChangedRowCheck(state, copy);
            int count = 0;
            // A row may have grown since its size was recorded.
            for (long byteCount = 0;
                    count < values.size() && byteCount < maxBytes && !KeyValueStore.isOmitted(values.get(count));
                    count++) {
                ByteString key = rows.get(count).key();
                byte[] value = values.get(count);
                check.addRow(changes.get(count), rows.get(count), value);
                if (value == null) {
                    batch.addDeletedKeys(key);
                } else {
                    batch.addRows(RowPage.createRow(key, value));
                    byteCount += value.length;
                }
            }
            batch.setTo(createCursor.apply(count < changes.size() ? changes.get(count) : null));
            check.verifyRows(isIntact -> {
                if (cancelled[0]) {
                    return;
                } else if (isIntact) {
                    onBuilt.accept(batch);
                } else {
                    failOnDamagedRow(onBuilt);
                }
            });
        });
    }
}
