package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.TokenRedemptions;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AppliedEntry;
import io.shardfence.protocol.wire.ChecksumMarkers;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyGap;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowVersioning;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.StoredCopy;
import io.shardfence.protocol.wire.TokenRedemption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard. {@link DirectiveActions}, {@link WriteActions} and {@link RecipientActions} change
 * it, in log order; everything public here but {@link #setScrub}, {@link #recordCut}, {@link #dropDeleteRecordsBelow}, {@link #reportDamagedRow}, {@link #redeemToken}, {@link #expireResults} and {@link #getHistory} only reads.
 */
public final class ShardState {
    final int shard;
    final KeyValueStore store;
    final ShardRules rules;
    final Environment env;
    final Ownership ownership;
    final ChunkSamples samples;
    final PrefetchedKeys prefetched = new PrefetchedKeys();
    final RowStore rows;
    final Copies copies = new Copies();
    final ChangedKeys changedKeys;
    final ChangeRing changeRing;
    final ChangeHashes changeHashes = new ChangeHashes(this);
    final DeleteRecords deleteRecords;
    final WriteRecords writeRecords;
    final ShardHistory history;
    final Loads loads;
    final IncompleteRanges incompleteRanges;
    private final SessionFloors sessionFloors;
    /** The keys of the failed ingestions that the next checkpoint replaces. */
    private final List<byte[]> failedIngestionKeys = new ArrayList<>();

    long mapVersion;
    long commitCount;
    private long byteCount;
    private Directive fence;
    private ChunkSpace space;
    private RowFormat rowFormat;
    private ScrubProgress scrub;
    private Consumer<String> damageListener = cause -> {};
    private boolean checkpointChanged;
    private long savedEvictionBound;
    private long otherEntryCount;

    public ShardState(int shard, KeyValueStore store, ShardRules rules, Environment env) {
        this.shard = shard;
        this.store = store;
        this.rules = rules;
        this.env = env;
        byte[] stored = store.get(StoreKeys.CHECKPOINT);
        ShardCheckpoint checkpoint =
                stored == null ? ShardCheckpoint.getDefaultInstance() : Protos.parse(ShardCheckpoint.parser(), stored);
        env.version().activateVersion(checkpoint.getFence().getClusterVersion());
        ownership = new Ownership(shard, store);
        samples = new ChunkSamples(store);
        rows = new RowStore(store, samples, prefetched);
        changedKeys = new ChangedKeys(store);
        changeRing = new ChangeRing(store, rules);
        history = new ShardHistory(store);
        deleteRecords = new DeleteRecords(this, checkpoint.getDeleteRecords());
        savedEvictionBound = checkpoint.getEvictionBound();
        sessionFloors = new SessionFloors(store, env.tracer(), rules.getMaxSessionFloorCount());
        writeRecords = new WriteRecords(store, sessionFloors, savedEvictionBound, rules.getMaxSessionCount());
        for (Extent extent : ownership.getOwnedExtents(0, Integer.MAX_VALUE)) {
            byteCount += samples.sumBytes(extent.start(), extent.end());
        }
        mapVersion = checkpoint.getMapVersion();
        fence = checkpoint.getFence();
        rowFormat = new RowFormat(
                checkpoint.hasRowVersioning() ? checkpoint.getRowVersioning() : fence.getRowVersioning(),
                checkpoint.getChecksumMarkers());
        unmarkVersionsAbove(rowFormat.getVersion());
        scrub = checkpoint.getScrub();
        incompleteRanges = new IncompleteRanges(this, checkpoint);
        loads = new Loads(this, checkpoint.getLoad());
        space = new ChunkSpace(Math.max(1, fence.getChunkCount()));
        checkpoint.getGapsList().forEach(copies::recordGap);
        for (StoredCopy storedCopy : checkpoint.getCopiesList()) {
            Copy copy = new Copy(shard, storedCopy);
            copy.state = rules.restoreCopyState(copy.state);
            copy.freezeTimeMs = env.scheduler().getNowMs();
            copy.growthBytes = copy.ranges.stream()
                            .mapToLong(range -> samples.sumBytes(range.getStart(), range.getEnd()))
                            .sum()
                    - copy.byteCount;
            copies.add(copy);
        }
        StoreKeys.scanTable(store, StoreKeys.FAILED_INGESTION, (key, value) -> {
            recordFailedIngestion(Protos.parse(CopyGap.parser(), value));
            return true;
        });
    }

    /** Writes what has changed in memory since the last call. */
    public void saveChanges() {
        writeRecords.saveChanges();
        samples.saveChanges();
        history.saveChanges();
        if (checkpointChanged || savedEvictionBound != writeRecords.getEvictionBound()) {
            checkpointChanged = false;
            savedEvictionBound = writeRecords.getEvictionBound();
            ShardCheckpoint.Builder checkpoint = ShardCheckpoint.newBuilder()
                    .setFence(fence)
                    .setRowVersioning(rowFormat.getVersioning())
                    .setChecksumMarkers(rowFormat.getChecksumMarkers())
                    .setDeleteRecords(deleteRecords.toStored())
                    .setScrub(scrub)
                    .setMapVersion(mapVersion)
                    .setEvictionBound(savedEvictionBound);
            copies.saveCheckpoint(checkpoint);
            loads.saveCheckpoint(checkpoint);
            incompleteRanges.saveCheckpoint(checkpoint);
            store.put(StoreKeys.CHECKPOINT, checkpoint.build().toByteArray());
            failedIngestionKeys.forEach(store::delete);
            failedIngestionKeys.clear();
        }
    }

    /** {@code listener} gets the cause when a read shows that this replica's rows are wrong under a valid checksum. */
    public void setDamageListener(Consumer<String> listener) {
        damageListener = listener;
    }

    /** Caches the changed keys of exactly those copies that send them. Must follow the opening and each directive. */
    public void updateChangeCaches(RecentChangesBudget budget) {
        for (Copy copy : copies.getAll()) {
            if (!copy.sendsChanges()) {
                copy.releaseRecentChanges();
            } else if (copy.recentChanges == null) {
                copy.recentChanges = new RecentChanges(copy.changeCount, rules.getMaxRecentChangeCount(), budget);
            }
        }
    }

    public void releaseChangeCaches() {
        copies.getAll().forEach(Copy::releaseRecentChanges);
    }

    public int getShard() {
        return shard;
    }

    /** Returns whether the first directive has been applied. Until then {@link #getSpace} is a placeholder. */
    public boolean isInitialized() {
        return fence.getChunkCount() > 0;
    }

    /** Returns the last directive applied, without its copies. */
    public Directive getFence() {
        return fence;
    }

    /** Returns the cluster version with which the next entry is applied. It is the same on every replica at one index. */
    public int getClusterVersion() {
        return VersionRange.decodeVersion(fence.getClusterVersion());
    }

    /** Returns whether the shard must serve nothing until its {@link OwnershipRepair}. */
    public boolean doubtsOwnership() {
        return fence.getOwnershipDoubtId() != 0;
    }

    public IncompleteRanges getIncompleteRanges() {
        return incompleteRanges;
    }

    /** Returns {@link IncompleteRanges#getPositions} in the bounded form of a report. */
    public List<Long> getIncompletePositions(long nowUs) {
        return incompleteRanges
                .getPositions(nowUs)
                .limitRangeCount(IncompleteRanges.MAX_REPORTED_RANGE_COUNT)
                .bounds();
    }

    public ScrubProgress getScrub() {
        return scrub;
    }

    /** Only an applied entry may call it. */
    public void setScrub(ScrubProgress progress) {
        markCheckpointChanged();
        ScrubProgress.Builder applied = progress.toBuilder();
        if (getClusterVersion() >= VersionRange.VERSION_9) {
            applied.getDisputesBuilderList().stream()
                    .filter(dispute -> !dispute.hasMapVersion())
                    .forEach(dispute -> dispute.setMapVersion(mapVersion));
        }
        scrub = applied.build();
    }

    /** Only an applied {@code TakeCut} entry may call it. */
    public void recordCut() {
        if (getClusterVersion() >= VersionRange.VERSION_9) {
            history.recordCut();
        }
    }

    /** Returns a row version that no delete record exceeds. */
    public int getMaxDeleteVersion() {
        return deleteRecords.getMaxVersion();
    }

    /** Only an applied entry may call it. */
    public void dropDeleteRecordsBelow(int rowVersion) {
        markCheckpointChanged();
        deleteRecords.dropVersionsBelow(rowVersion);
    }

    /** Returns the refusal for a read of {@code range}, or null if this replica may serve all its owned rows. */
    public @Nullable ResultCode findDisputeRefusal(Dispute range) {
        return Disputes.findRefusal(scrub, range, dispute -> {
            if (!Disputes.blocksReads(dispute) && !dispute.getWrongNodesList().contains(env.nodeId())) {
                return false;
            }
            int firstChunk = Math.max(
                    space.getChunk(range.getFrom().getPosition()),
                    space.getChunk(dispute.getFrom().getPosition()));
            int lastChunk = Math.min(
                    space.getChunk(Disputes.getLastPosition(range)), space.getChunk(Disputes.getLastPosition(dispute)));
            return !dispute.hasMapVersion()
                    || ownership.getOwnedExtents(firstChunk, Math.max(firstChunk, lastChunk) + 1).stream()
                            .anyMatch(extent -> extent.mapVersion() <= dispute.getMapVersion());
        });
    }

    /** Only an applied entry may call it. */
    public boolean redeemToken(TokenRedemption request) {
        return new TokenRedemptions(store, StoreKeys::encodeShutdownToken).redeemToken(request);
    }

    /** Returns whether the record of some write holds the values that it returned. It visits all records. */
    public boolean hasRecordedValues() {
        return writeRecords.hasValues();
    }

    /** Only an applied entry may call it. */
    public void expireResults() {
        writeRecords.expireValues();
    }

    public ChunkSpace getSpace() {
        return space;
    }

    /** Returns the format of the values that {@link #readRows} and snapshots return. */
    public RowFormat getRowFormat() {
        return rowFormat;
    }

    public AppliedEntry getAppliedEntry() {
        return AppliedEntry.newBuilder()
                .setShard(getShard())
                .setId(history.getCurrentEntry())
                .build();
    }

    public ShardHistory getHistory() {
        return history;
    }

    public Ownership getOwnership() {
        return ownership;
    }

    public Copies getCopies() {
        return copies;
    }

    public ChangeHashes getChangeHashes() {
        return changeHashes;
    }

    public Loads getLoads() {
        return loads;
    }

    public ChunkSamples getSamples() {
        return samples;
    }

    /** Returns the bytes of the owned rows, which is exact for small chunks and otherwise an estimate. */
    public long getByteCount() {
        return byteCount;
    }

    /** Estimates the size of a Raft snapshot: owned rows, staged rows and write records. */
    public long estimateStoredByteCount() {
        long stagedByteCount = Stream.concat(copies.getAll().stream(), copies.getSegments().stream())
                .filter(copy -> !copy.outgoing)
                .mapToLong(Copy::getByteCount)
                .sum();
        return byteCount + stagedByteCount + writeRecords.estimateByteCount();
    }

    /** Returns the highest map version of any commit applied here. */
    public long getMapVersion() {
        return mapVersion;
    }

    /** Returns how many commits were applied since this state was opened. They may come in any order of their map versions. */
    public long getCommitCount() {
        return commitCount;
    }

    /** Returns the lowest epoch of a write that may still be applied. */
    public long getMinEpoch() {
        return sessionFloors.getMinEpoch();
    }

    /** Returns whether a read with {@code restoreToken} passes the restore fence if it finds its row. */
    public boolean servesLoadedRows(long restoreToken) {
        return restoreToken == 0 && fence.getServesLoadedRows();
    }

    /** The restore fence: an unfinished restore excludes everyone else, and one that has ended is excluded itself. */
    public boolean isCurrentRestoreToken(long restoreToken) {
        return restoreToken == fence.getRestoreToken();
    }

    public Access getAccess(int chunk) {
        Copy copy = copies.findByChunk(chunk);
        if (!isInitialized() || (copy != null && isBlocking(copy))) {
            return Access.WAIT;
        }
        return ownership.findOwnedExtent(chunk) != null ? Access.SERVE : Access.REDIRECT;
    }

    /**
     * Reads rows of owned chunks, each as of some moment until the callback, which may run within the call. Null means
     * no row, provided that the chunk has not left in the meantime. {@code maxBytes} is as in {@link KeyValueStore#read}.
     */
    public void readRows(List<RowAddress> addresses, long maxBytes, Consumer<List<byte @Nullable []>> onValues) {
        store.read(
                addresses.stream()
                        .map(row -> StoreKeys.encodeRow(getStorageId(row), row))
                        .toList(),
                maxBytes,
                onValues);
    }

    /** Call it before applying an entry that is no batch of writes, since that may change owners, or replace rows in bulk. */
    public void countOtherEntry() {
        otherEntryCount++;
    }

    /** Returns a number that stays the same for as long as the rows at {@code position}, and their owner, do. */
    public long getChangeCount(long position) {
        return otherEntryCount + rows.getWriteCount(position);
    }

    public CachedRowReader createCachedRowReader() {
        return new CachedRowReader(store, getRowFormat());
    }

    /** Returns the storage id of a row in an owned chunk, which changes whenever the chunk leaves and comes back. */
    public long getStorageId(RowAddress row) {
        return Objects.requireNonNull(ownership.findOwnedExtent(row.chunk())).storageId();
    }

    /** Visits the owned rows of the chunks from {@code start} to {@code end}, waiting for the disk. For verification. */
    public void scanRowsBlocking(int start, int end, Consumer<Row> visitor) {
        for (Extent extent : ownership.getOwnedExtents(start, end)) {
            KeyRange range = StoreKeys.encodeRows(extent, space);
            store.scan(range.start(), range.end(), (key, value) -> {
                visitor.accept(RowPage.createRow(StoreKeys.decodeKey(key), value));
                return true;
            });
        }
    }

    /** Counts the stored delete records of the row versions that are retained, waiting for the disk. For verification. */
    public long countDeleteRecordsBlocking() {
        long[] count = {0};
        for (KeyRange range : DeleteRecords.listRanges(
                deleteRecords.listVersions(),
                List.of(ChunkSpace.createRange(0, space.chunkCount())),
                space,
                new byte[0])) {
            store.scan(range.start(), range.end(), (key, value) -> ++count[0] > 0);
        }
        return count[0];
    }

    /** Returns the parts from {@code firstChunk} on of the incoming copies whose whole scan is in this store, in no order. */
    public List<Extent> listStagedExtents(int firstChunk) {
        List<Extent> extents = new ArrayList<>();
        for (Copy copy : copies.getAll()) {
            boolean isStaged =
                    copy.state == CopyState.COPY_STATE_COPYING || copy.state == CopyState.COPY_STATE_PREPARED;
            if (copy.outgoing || !isStaged || !copy.cursor.getScanComplete() || copies.findGap(copy.getId()) != null) {
                continue;
            }
            long storageId = getStorageId(copy, copy.cursor.getUsesTables());
            for (ChunkRange range : copy.ranges) {
                if (range.getEnd() > firstChunk) {
                    extents.add(
                            new Extent(Math.max(firstChunk, range.getStart()), range.getEnd(), shard, storageId, 0));
                }
            }
        }
        return extents;
    }

    public RowSnapshot openSnapshot(List<Extent> extents) {
        return new RowSnapshot(store::openSnapshot, space, rowFormat, extents, this::reportDamagedRow);
    }

    /** Returns the copy's line in a report. In states FROZEN, PREPARED and APPLIED that is a receipt. */
    public CopyReport.Builder createCopyReport(Copy copy) {
        CopyReport.Builder report = CopyReport.newBuilder()
                .setCopyId(copy.getId())
                .setMoveId(copy.getMoveId())
                .setState(copy.state)
                .setByteCount(copy.byteCount)
                .setBatchCount(copy.batchCount);
        if (copy.awaitsAbortConfirmation) {
            report.setAwaitedShard(copy.outgoing ? copy.directive.getRecipient() : copy.directive.getDonor());
        }
        if (copy.isFrozen()) {
            report.setFreezePosition(copy.changeCount)
                    .setLastChange(copy.lastChange)
                    .setChangeHash(copy.changeHash.getValue());
        } else if (copy.state == CopyState.COPY_STATE_PREPARED && copies.findGap(copy.getId()) != null) {
            // Possibly no replica has the rows, so this one issues no receipt.
            report.setState(CopyState.COPY_STATE_MISMATCH);
        } else if (copy.state == CopyState.COPY_STATE_PREPARED) {
            report.setFreezePosition(copy.cursor.getChangeCount())
                    .setLastChange(copy.cursor.getLastChange())
                    .setChangeHash(copy.prepare.getChangeHash());
        }
        return report;
    }

    /** Returns the storage id under which the recipient stages {@code copy}. */
    long getStorageId(Copy copy, boolean usesTables) {
        if (Loads.isSegment(copy.getId())) {
            return StoreKeys.getSegmentStorageId(copy.getId());
        }
        long storageId = rules.getStorageId(copy.getId());
        return usesTables ? StoreKeys.getPartitionedStorageId(storageId) : storageId;
    }

    /** Notes a change of the fence, the map version or a copy. */
    void markCheckpointChanged() {
        checkpointChanged = true;
    }

    void recordFailedIngestion(CopyGap gap) {
        if (copies.findById(gap.getCopyId()) != null) {
            copies.recordGap(gap);
        }
        failedIngestionKeys.add(StoreKeys.encodeFailedIngestion(gap.getIndex()));
        markCheckpointChanged();
    }

    /** Stops this replica from serving, because {@code reader}, such as "a GET", has met a row that is not as it was written. */
    public void reportDamagedRow(String reader) {
        env.tracer().hitProbe(ShardProbe.DAMAGED_ROW_READ);
        damageListener.accept(reader
                + " has read a row that does not match its checksum or its position; check this machine's memory");
    }

    void addByteCount(long byteChange) {
        byteCount += byteChange;
    }

    void replaceFence(Directive replacement) {
        markCheckpointChanged();
        fence = replacement;
    }

    /** The fence gets {@code chunkCount}, which is below that of {@code directive} while the shard defers a split. */
    void raiseFence(Directive directive, int chunkCount) {
        markCheckpointChanged();
        if (!isInitialized()) {
            space = new ChunkSpace(directive.getChunkCount());
            rowFormat = rowFormat.withChecksumMarkers(
                    ChecksumMarkers.newBuilder().setRequired(directive.hasChecksumMarker()));
        }
        // A coordinator that has lost the finalization of an upgrade sends the earlier version.
        int clusterVersion = Math.max(fence.getClusterVersion(), directive.getClusterVersion());
        if (!incompleteRanges.isEnforced() && clusterVersion >= VersionRange.VERSION_9) {
            incompleteRanges.dropOutdatedPositions(directive.getTimeUs());
        }
        fence = directive.toBuilder()
                .clearCopies()
                .clearConfirmedAborts()
                .clearOwnershipCorrection()
                .clearOwnershipDigest()
                .clearLossAcceptance()
                .setChunkCount(chunkCount)
                .setClusterVersion(clusterVersion)
                .build();
        env.version().activateVersion(getClusterVersion());
        mergeRowVersioning(directive.getRowVersioning());
    }

    /** Never lowers the row version or forgets a marker: after a rollback, the coordinator and the shards may disagree on both. */
    void mergeRowVersioning(RowVersioning versioning) {
        markCheckpointChanged();
        if (versioning.getVersion() > rowFormat.getVersion()) {
            store.markVersion(StoreKeys.getRowTableRange(), versioning.getVersion());
        }
        rowFormat = rowFormat.mergeVersioning(versioning);
        deleteRecords.dropUnneededVersions(rowFormat.getVersioning());
    }

    /** For rows that may have been stored before this replica reached their version. */
    void unmarkVersionsAbove(int version) {
        if (rowFormat.getVersion() > 0) {
            store.unmarkVersions(StoreKeys.getRowTableRange(), version, rowFormat.getVersion());
        }
    }

    /** A shard without chunks takes the marker of its first donor instead, so that a cluster has very few. */
    void adoptChecksumMarker(Directive directive) {
        ChecksumMarkers markers = rowFormat.getChecksumMarkers();
        if (directive.hasChecksumMarker()
                && markers.getMarkersCount() == 0
                && !ownership.getOwnedRanges().isEmpty()) {
            markCheckpointChanged();
            rowFormat = rowFormat.withChecksumMarkers(markers.toBuilder().addMarkers(directive.getChecksumMarker()));
        }
    }

    void mergeChecksumMarkers(ChecksumMarkers markers) {
        markCheckpointChanged();
        rowFormat = rowFormat.mergeChecksumMarkers(markers);
    }

    /** Renumbers all that is kept by chunk, once the copies from before the split have ended. Rows are keyed by position, and stay. */
    void splitChunks(int chunkCount) {
        int factor = chunkCount / space.chunkCount();
        if (factor > 1) {
            env.tracer().hitProbe(ShardProbe.CHUNKS_SPLIT);
            space = new ChunkSpace(chunkCount);
            ownership.splitChunks(factor);
            samples.splitChunks(factor);
            writeRecords.splitChunks(factor);
        }
    }

    private boolean isBlocking(Copy copy) {
        return copy.isFrozen()
                ? rules.isFreezeInForce(copy.getFrozenDurationMs(env.scheduler().getNowMs()))
                : copy.state == CopyState.COPY_STATE_PREPARED;
    }
}
