package io.shardfence.coordinator.recovery;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.FinishRecovery;
import io.shardfence.protocol.wire.InventoryCopy;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreState;
import io.shardfence.protocol.wire.ShardInventory;
import io.shardfence.protocol.wire.Topology;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * The model's FinishRecovery: the owner of every chunk, from the inventories of the fenced shards. A move that one of its shards has
 * applied is completed. Any other is aborted, which is safe because its recipient has served nothing and its donor has every row.
 *
 * @param owners two bytes for each chunk, as in a {@code MapPart}
 */
record RecoveredMap(ByteString owners, FinishRecovery finish) {
    private static final int MAX_LISTED_RANGE_COUNT = 1_000;

    /** Outdated coordinators reuse the ids of lost moves, but only on shards that have not seen those. */
    private record MoveKey(long moveId, int donor, int recipient) {}

    /** {@code inventories} has every shard that is not forming, none with more chunks than {@code topology}. */
    static Progress<RecoveredMap> assemble(
            Topology topology,
            Map<Integer, ShardInventory> inventories,
            List<ChunkTransfer> loggedArrivals,
            boolean acceptsDataLoss) {
        FinishRecovery.Builder finish = FinishRecovery.newBuilder();
        inventories.values().forEach(inventory -> mergeCounters(finish, inventory));
        decideMoves(topology.getChunkCount(), inventories, finish);
        ChunkClaims claims = new ChunkClaims(topology, inventories, finish.getCommittedMovesList(), loggedArrivals);
        ChunkSpace space = new ChunkSpace(topology.getChunkCount());
        List<String> unowned = listRanges(space, claims.getUnownedChunks());
        List<String> disputed = listRanges(space, claims.getDisputedChunks());
        // Only from this version does every shard compare its chunks with the map, and so correct itself.
        boolean canSettle = Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9;
        if (!(unowned.isEmpty() && disputed.isEmpty())
                && !(canSettle && (acceptsDataLoss || claims.isLossAccepted()))) {
            return new Progress.Refused<>("the shards contradict each other: "
                    + (unowned.isEmpty() ? "" : "no shard owns the positions " + Progress.formatList(unowned) + "; ")
                    + (disputed.isEmpty()
                            ? ""
                            : "several shards own the positions " + Progress.formatList(disputed) + "; ")
                    + (canSettle
                            ? "check that every server runs on its latest disk. Then `shardfence recover --coordinators"
                                    + " --accept-data-loss` gives each range one owner; the others save their rows of it in files,"
                                    + " with any writes that they have acknowledged"
                            : "save each shard's rows with `salvage`, and import them into a new cluster"));
        }
        finish.addAllUnownedRanges(unowned).addAllDisputedRanges(disputed).addAllArrivals(claims.listArrivals());
        // A shard learns a map version only from a commit, so it may have missed the gap of every earlier recovery.
        finish.setMapVersion(finish.getMapVersion() + RecoveredTopology.VERSION_GAP * topology.getHistoryNumber());
        return new Progress.Done<>(new RecoveredMap(claims.getOwners(), finish.build()));
    }

    /** Returns the map version of each of {@code inventories} that claims chunks which have left its shard. They need not be of all shards. */
    static Map<Integer, Long> findOutdatedClaims(Topology topology, Map<Integer, ShardInventory> inventories) {
        FinishRecovery.Builder finish = FinishRecovery.newBuilder();
        decideMoves(topology.getChunkCount(), inventories, finish);
        ChunkClaims claims = new ChunkClaims(topology, inventories, finish.getCommittedMovesList(), List.of());
        Map<Integer, Long> mapVersionsByShard = new LinkedHashMap<>();
        inventories.values().stream()
                .filter(inventory -> claims.isOutdated(inventory.getShard()))
                .forEach(inventory -> mapVersionsByShard.put(inventory.getShard(), inventory.getMapVersion()));
        return mapVersionsByShard;
    }

    private static void mergeCounters(FinishRecovery.Builder finish, ShardInventory inventory) {
        Directive fence = inventory.getFence();
        finish.setMapVersion(Math.max(finish.getMapVersion(), inventory.getMapVersion()))
                .setTimeUs(Math.max(finish.getTimeUs(), fence.getTimeUs()))
                .setScrubRequestCount(Math.max(finish.getScrubRequestCount(), fence.getScrubRequestCount()));
        if (inventory.getRowVersioning().getVersion()
                > finish.getRowVersioning().getVersion()) {
            finish.setRowVersioning(inventory.getRowVersioning().toBuilder().clearOtherMarkers());
        }
        // A directive of release 0.6.2 or an earlier one has only the token.
        RestoreRecord restore = fence.getRestoreToken() == Restores.getToken(fence.getRestore())
                ? fence.getRestore()
                : RestoreRecord.newBuilder()
                        .setVersion(fence.getRestoreToken())
                        .setState(RestoreState.RESTORE_STATE_UNFINISHED)
                        .build();
        if (restore.getVersion() > finish.getRestore().getVersion()) {
            finish.setRestore(restore);
        }
    }

    /**
     * Outdated coordinators may have split the chunks after they lost a commit. A shard with a receipt defers that split, so the
     * ranges of a move are taken from that shard, and scaled from its chunk count to {@code chunkCount}.
     */
    private static void decideMoves(
            int chunkCount, Map<Integer, ShardInventory> inventories, FinishRecovery.Builder finish) {
        Map<MoveKey, Long> mapVersionsByAppliedMove = new LinkedHashMap<>();
        Map<MoveKey, CopyRecord.Builder> receiptedMoves = new LinkedHashMap<>();
        Set<MoveKey> unappliedMoves = new LinkedHashSet<>();
        for (ShardInventory inventory : inventories.values()) {
            for (InventoryCopy copy : inventory.getCopiesList()) {
                CopyDirective move = copy.getDirective();
                MoveKey key = new MoveKey(move.getMoveId(), move.getDonor(), move.getRecipient());
                if (copy.getState() == CopyState.COPY_STATE_APPLIED) {
                    mapVersionsByAppliedMove.put(key, move.getMapVersion());
                } else if (move.getMoveId() != 0) {
                    unappliedMoves.add(key);
                }
                if (copy.getState() == CopyState.COPY_STATE_FROZEN
                        || copy.getState() == CopyState.COPY_STATE_PREPARED) {
                    int factor = chunkCount / inventory.getFence().getChunkCount();
                    receiptedMoves.put(key, toCopyRecord(move, factor));
                }
            }
        }
        receiptedMoves.keySet().retainAll(mapVersionsByAppliedMove.keySet());
        receiptedMoves.forEach((key, move) -> finish.addCommittedMoves(
                move.setMapVersion(Objects.requireNonNull(mapVersionsByAppliedMove.get(key)))));
        finish.setAbortedMoveCount(unappliedMoves.size() - receiptedMoves.size());
    }

    private static CopyRecord.Builder toCopyRecord(CopyDirective move, int factor) {
        CopyRecord.Builder record = CopyRecord.newBuilder()
                .setCopyId(move.getCopyId())
                .setMoveId(move.getMoveId())
                .setDonor(move.getDonor())
                .setRecipient(move.getRecipient())
                .setStarted(true);
        move.getRangesList()
                .forEach(range -> record.addBounds(range.getStart() * factor).addBounds(range.getEnd() * factor));
        return record;
    }

    private static List<String> listRanges(ChunkSpace space, RoaringBitmap chunks) {
        return ChunkClaims.listRanges(chunks).stream()
                .limit(MAX_LISTED_RANGE_COUNT)
                .map(range -> Positions.formatHex(space.getFirstPosition(range.getStart())) + ".."
                        + Positions.formatHex(space.getLastPosition(range.getEnd() - 1)))
                .toList();
    }
}
