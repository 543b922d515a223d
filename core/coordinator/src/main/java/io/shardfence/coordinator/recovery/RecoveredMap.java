package io.shardfence.coordinator.recovery;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.FinishRecovery;
import io.shardfence.protocol.wire.InventoryCopy;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreState;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardInventory;
import io.shardfence.protocol.wire.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * The model's FinishRecovery: the owner of every chunk, from the inventories of the fenced shards. A move that one of its shards has
 * applied is completed. Any other is aborted, which is safe because its recipient has served nothing and its donor has every row.
 *
 * @param owners two bytes for each chunk, as in a {@code MapPart}
 */
record RecoveredMap(ByteString owners, FinishRecovery finish) {
    private static final int MAX_LISTED_RANGE_COUNT = 1_000;

    /** {@code inventories} has every shard that is not forming, none with more chunks than {@code topology}. */
    static Progress<RecoveredMap> assemble(Topology topology, Map<Integer, ShardInventory> inventories) {
        List<RoaringBitmap> claims = topology.getShardsList().stream()
                .map(shard -> readClaim(
                        topology, shard, inventories.getOrDefault(shard.getId(), ShardInventory.getDefaultInstance())))
                .toList();
        FinishRecovery.Builder finish = FinishRecovery.newBuilder();
        inventories.values().forEach(inventory -> mergeCounters(finish, inventory));
        decideMoves(inventories, finish);
        for (CopyRecord move : finish.getCommittedMovesList()) {
            RoaringBitmap chunks = toBitmap(move.getBoundsList(), 1);
            claims.get(move.getDonor()).andNot(chunks);
            claims.get(move.getRecipient()).or(chunks);
        }
        RoaringBitmap unowned = RoaringBitmap.bitmapOfRange(0, topology.getChunkCount());
        RoaringBitmap disputed = new RoaringBitmap();
        ByteBuffer owners = ByteBuffer.allocate(topology.getChunkCount() * Short.BYTES);
        for (int shard = 0; shard < claims.size(); shard++) {
            short owner = (short) shard;
            disputed.or(RoaringBitmap.andNot(claims.get(shard), unowned));
            unowned.andNot(claims.get(shard));
            claims.get(shard).forEach((int chunk) -> owners.putShort(chunk * Short.BYTES, owner));
        }
        if (!unowned.isEmpty() || !disputed.isEmpty()) {
            ChunkSpace space = new ChunkSpace(topology.getChunkCount());
            return new Progress.Refused<>("the shards contradict each other: "
                    + (unowned.isEmpty() ? "" : "no shard owns the positions " + describeRanges(space, unowned) + "; ")
                    + (disputed.isEmpty()
                            ? ""
                            : "several shards own the positions " + describeRanges(space, disputed) + "; ")
                    + "save each shard's rows with `salvage`, and import them into a new cluster");
        }
        // A shard learns a map version only from a commit, so it may have missed the gap of every earlier recovery.
        finish.setMapVersion(finish.getMapVersion() + RecoveredTopology.VERSION_GAP * topology.getHistoryNumber());
        return new Progress.Done<>(new RecoveredMap(ByteString.copyFrom(owners), finish.build()));
    }

    /** A shard without a directive takes its initial chunks with the first one. One that has missed a split has fewer, larger chunks. */
    private static RoaringBitmap readClaim(Topology topology, ShardInfo shard, ShardInventory inventory) {
        int chunkCount = inventory.getFence().getChunkCount();
        ChunkRange initial = shard.getInitialChunks();
        return chunkCount == 0
                ? toBitmap(List.of(initial.getStart(), initial.getEnd()), 1)
                : toBitmap(inventory.getOwnedBoundsList(), topology.getChunkCount() / chunkCount);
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

    /** No split precedes the close of a committed move, so the ranges of such a move refer to the present chunk count. */
    private static void decideMoves(Map<Integer, ShardInventory> inventories, FinishRecovery.Builder finish) {
        Map<Long, CopyDirective> appliedByMove = new TreeMap<>();
        Set<Long> receiptedMoves = new TreeSet<>();
        Set<Long> unappliedMoves = new TreeSet<>();
        for (ShardInventory inventory : inventories.values()) {
            for (InventoryCopy copy : inventory.getCopiesList()) {
                long moveId = copy.getDirective().getMoveId();
                if (copy.getState() == CopyState.COPY_STATE_APPLIED) {
                    appliedByMove.put(moveId, copy.getDirective());
                } else if (moveId != 0) {
                    unappliedMoves.add(moveId);
                }
                if (copy.getState() == CopyState.COPY_STATE_FROZEN
                        || copy.getState() == CopyState.COPY_STATE_PREPARED) {
                    receiptedMoves.add(moveId);
                }
            }
        }
        appliedByMove.keySet().retainAll(receiptedMoves);
        appliedByMove.values().forEach(move -> finish.addCommittedMoves(toCommittedMove(move)));
        finish.setAbortedMoveCount(unappliedMoves.size() - appliedByMove.size());
    }

    private static CopyRecord.Builder toCommittedMove(CopyDirective move) {
        CopyRecord.Builder record = CopyRecord.newBuilder()
                .setCopyId(move.getCopyId())
                .setMoveId(move.getMoveId())
                .setDonor(move.getDonor())
                .setRecipient(move.getRecipient())
                .setMapVersion(move.getMapVersion())
                .setStarted(true);
        move.getRangesList().forEach(range -> record.addBounds(range.getStart()).addBounds(range.getEnd()));
        return record;
    }

    private static RoaringBitmap toBitmap(List<Integer> bounds, int factor) {
        RoaringBitmap chunks = new RoaringBitmap();
        for (int index = 0; index < bounds.size(); index += 2) {
            chunks.add((long) bounds.get(index) * factor, (long) bounds.get(index + 1) * factor);
        }
        return chunks;
    }

    private static String describeRanges(ChunkSpace space, RoaringBitmap chunks) {
        List<String> ranges = new ArrayList<>();
        for (long start = chunks.nextValue(0); start >= 0 && ranges.size() < MAX_LISTED_RANGE_COUNT; ) {
            int end = (int) chunks.nextAbsentValue((int) start);
            ranges.add(Positions.formatHex(space.getFirstPosition((int) start)) + ".."
                    + Positions.formatHex(space.getLastPosition(end - 1)));
            start = chunks.nextValue(end);
        }
        return Progress.formatList(ranges);
    }
}
