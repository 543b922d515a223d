package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.StoredCopy;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one shard. {@link DirectiveActions}, {@link WriteActions} and {@link RecipientActions} change
 * it, in log order; everything public here only reads.
 */
public final class ShardState {
    final int shard;
    final KeyValueStore store;
    final ShardRules rules;
    final Environment env;
    final Ownership ownership;
    final ChunkDigests digests;
    final RowStore rows;
    final Copies copies = new Copies();
    final WriteRecords writeRecords;
    final Garbage garbage;
    long mapVersion;
    private long byteCount;
    private Directive fence;
    private ChunkSpace space;

    public ShardState(int shard, KeyValueStore store, RowDigestCache digestCache, ShardRules rules, Environment env) {
        this.shard = shard;
        this.store = store;
        this.rules = rules;
        this.env = env;
        byte[] stored = store.get(StoreKeys.CHECKPOINT);
        ShardCheckpoint checkpoint =
                stored == null ? ShardCheckpoint.getDefaultInstance() : Protos.parse(ShardCheckpoint.parser(), stored);
        ownership = new Ownership(shard, store);
        digests = new ChunkDigests(store);
        rows = new RowStore(store, digests, digestCache);
        writeRecords = new WriteRecords(store, checkpoint, rules.getMaxSessionCount());
        garbage = new Garbage(store, checkpoint);
        byteCount = checkpoint.getByteCount();
        mapVersion = checkpoint.getMapVersion();
        fence = checkpoint.getFence();
        space = new ChunkSpace(Math.max(1, fence.getChunkCount()));
        for (StoredCopy storedCopy : checkpoint.getCopiesList()) {
            Copy copy = new Copy(shard, storedCopy);
            copy.state = rules.restoreCopyState(copy.state);
            copy.freezeTimeMs = env.scheduler().getNowMs();
            copies.add(copy);
        }
    }

    public void saveCheckpoint() {
        ShardCheckpoint.Builder checkpoint = ShardCheckpoint.newBuilder()
                .setFence(fence)
                .setByteCount(getByteCount())
                .setMapVersion(mapVersion);
        copies.getAll().forEach(copy -> checkpoint.addCopies(copy.toStored()));
        writeRecords.saveCheckpoint(checkpoint);
        garbage.saveCheckpoint(checkpoint);
        digests.saveCheckpoint();
        store.put(StoreKeys.CHECKPOINT, checkpoint.build().toByteArray());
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

    public ChunkSpace getSpace() {
        return space;
    }

    public Ownership getOwnership() {
        return ownership;
    }

    public Copies getCopies() {
        return copies;
    }

    public ChunkDigests getDigests() {
        return digests;
    }

    public long getByteCount() {
        digests.awaitPendingChanges(0, Integer.MAX_VALUE);
        return byteCount;
    }

    /** As {@link #getByteCount}, but it omits the last few milliseconds of writes instead of waiting for the store. */
    public long estimateByteCount() {
        return byteCount;
    }

    /** Returns the highest map version of any commit applied here. */
    public long getMapVersion() {
        return mapVersion;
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

    /** Returns the value of a row in an owned chunk, or null if there is no such row. */
    public byte @Nullable [] readRow(RowAddress row) {
        return rows.get(
                Objects.requireNonNull(ownership.findOwnedExtent(row.chunk())).storageId(), row);
    }

    /** Returns the owned extents between {@code start} and {@code end} that contain any row. */
    public List<Extent> getOccupiedExtents(int start, int end) {
        List<Extent> extents = ownership.getOwnedExtents(start, end);
        extents.removeIf(extent -> !digests.mayHaveRows(extent.start(), extent.end()));
        return extents;
    }

    public RowPage readPage(List<Extent> extents, RowCursor from, int maxRowCount, int maxBytes) {
        return RowPage.read(store, space, extents, from, maxRowCount, maxBytes);
    }

    public StoreSnapshot openSnapshot() {
        return store.openSnapshot();
    }

    /** Returns the copy's line in a report. In states FROZEN, PREPARED and APPLIED that is a receipt. */
    public CopyReport.Builder createCopyReport(Copy copy) {
        CopyReport.Builder report = CopyReport.newBuilder()
                .setCopyId(copy.getId())
                .setMoveId(copy.getMoveId())
                .setState(copy.state)
                .setByteCount(copy.byteCount)
                .setBatchCount(copy.batchCount);
        if (copy.isFrozen()) {
            report.setFreezePosition(copy.changeCount).setChecksum(computeChecksum(copy));
        } else if (copy.state == CopyState.COPY_STATE_PREPARED) {
            report.setFreezePosition(copy.cursor.getChangeCount()).setChecksum(computeChecksum(copy));
        }
        return report;
    }

    long computeChecksum(Copy copy) {
        long checksum = 0;
        for (ChunkRange range : copy.ranges) {
            checksum += digests.sumChecksums(range.getStart(), range.getEnd());
        }
        return checksum;
    }

    void addByteCount(long byteChange) {
        byteCount += byteChange;
    }

    void raiseFence(Directive directive) {
        fence = directive.toBuilder().clearCopies().build();
        space = new ChunkSpace(directive.getChunkCount());
    }

    private boolean isBlocking(Copy copy) {
        return copy.isFrozen()
                ? rules.isFreezeInForce(copy.getFrozenDurationMs(env.scheduler().getNowMs()))
                : copy.state == CopyState.COPY_STATE_PREPARED;
    }
}
