package io.shardfence.coordinator.recovery;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.InventoryCopy;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardInventory;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives every chunk one owner. A shard that has lost the end of its log may lack the commit of a closed move. As the donor it then
 * claims chunks that another shard owns, and as the recipient it leaves them without an owner. Each shard later corrects itself
 * to the result, as it would to the map of coordinators that had survived. See recovered_owner.pml.
 */
final class ChunkClaims {
    private final Topology topology;
    private final Map<Integer, ShardInventory> inventories;
    private final ByteBuffer owners;
    private final RoaringBitmap unassignedChunks;
    private final RoaringBitmap unownedChunks;
    private final RoaringBitmap disputedChunks = new RoaringBitmap();
    private boolean isLossAccepted = true;

    /** {@code shard} owned {@code chunks} at {@code mapVersion}. */
    private record Claim(int shard, RoaringBitmap chunks, long mapVersion) {}

    /** {@code committedMoves} are those that only one of their shards has applied. */
    ChunkClaims(Topology topology, Map<Integer, ShardInventory> inventories, List<CopyRecord> committedMoves) {
        this.topology = topology;
        this.inventories = inventories;
        owners = ByteBuffer.allocate(topology.getChunkCount() * Short.BYTES);
        unassignedChunks = RoaringBitmap.bitmapOfRange(0, topology.getChunkCount());
        assignClaimedChunks(committedMoves);
        unownedChunks = unassignedChunks.clone();
        if (!unownedChunks.isEmpty()) {
            isLossAccepted &= inventories.keySet().stream().anyMatch(this::isRolledBack);
            assignUnownedChunks();
        }
    }

    /** Returns two bytes for each chunk, as in a {@code MapPart}. */
    ByteString getOwners() {
        return ByteString.copyFrom(owners.array());
    }

    RoaringBitmap getUnownedChunks() {
        return unownedChunks;
    }

    RoaringBitmap getDisputedChunks() {
        return disputedChunks;
    }

    /**
     * Returns whether the shards that an operator has continued with a possible loss explain every contradiction. Any other shard that
     * loses a claim may have acknowledged writes to those chunks, or run on a wrong disk whose right one exists.
     */
    boolean isLossAccepted() {
        return isLossAccepted;
    }

    /**
     * A directive lists every unclosed commit of its shard, so a donor that lacks a commit has applied no later one either. Its
     * map version is therefore below that of every later owner.
     */
    private void assignClaimedChunks(List<CopyRecord> committedMoves) {
        List<Claim> claims = new ArrayList<>();
        topology.getShardsList().forEach(shard -> claims.add(readClaim(shard)));
        for (CopyRecord move : committedMoves) {
            // The move's version holds only for its own chunks: the recipient may lack earlier commits.
            RoaringBitmap chunks = toBitmap(move.getBoundsList(), 1);
            claims.get(move.getDonor()).chunks().andNot(chunks);
            claims.get(move.getRecipient()).chunks().andNot(chunks);
            claims.add(new Claim(move.getRecipient(), chunks, move.getMapVersion()));
        }
        claims.sort(Comparator.comparingLong(Claim::mapVersion).reversed());
        for (Claim claim : claims) {
            RoaringBitmap lostChunks = RoaringBitmap.andNot(claim.chunks(), unassignedChunks);
            disputedChunks.or(lostChunks);
            isLossAccepted &= lostChunks.isEmpty() || isRolledBack(claim.shard());
            assignChunks(claim.shard(), claim.chunks());
        }
    }

    /**
     * The recipient of an unfinished copy commits it if it is prepared, and otherwise saves its rows. No shard has rows of the other
     * chunks, so any active one can take them as incomplete.
     */
    private void assignUnownedChunks() {
        for (ShardInventory inventory : inventories.values()) {
            for (InventoryCopy copy : inventory.getCopiesList()) {
                if (copy.getDirective().getRecipient() == inventory.getShard()
                        && copy.getState() != CopyState.COPY_STATE_APPLIED) {
                    int factor = topology.getChunkCount() / inventory.getFence().getChunkCount();
                    copy.getDirective()
                            .getRangesList()
                            .forEach(range -> assignChunks(inventory.getShard(), toBitmap(listBounds(range), factor)));
                }
            }
        }
        int shard = topology.getShardsList().stream()
                .filter(candidate -> candidate.getStatus() == ShardStatus.SHARD_STATUS_ACTIVE)
                .map(ShardInfo::getId)
                .max(Comparator.comparing(this::isRolledBack))
                .orElseThrow();
        assignChunks(shard, unassignedChunks);
    }

    /** Leaves out those of {@code chunks} that already have an owner. */
    private void assignChunks(int shard, RoaringBitmap chunks) {
        RoaringBitmap assignedChunks = RoaringBitmap.and(chunks, unassignedChunks);
        assignedChunks.forEach((int chunk) -> owners.putShort(chunk * Short.BYTES, (short) shard));
        unassignedChunks.andNot(assignedChunks);
    }

    /** Returns whether {@code recover --lost-nodes} or {@code --trust-disks} has continued the shard, and it has served nothing since. */
    private boolean isRolledBack(int shard) {
        Directive fence = getInventory(shard).getFence();
        return fence.getOwnershipDoubtId() != 0 && !fence.getDoubtIsCheck();
    }

    /** A shard without a directive takes its initial chunks with the first one. One that has missed a split has fewer, larger chunks. */
    private Claim readClaim(ShardInfo shard) {
        ShardInventory inventory = getInventory(shard.getId());
        int chunkCount = inventory.getFence().getChunkCount();
        RoaringBitmap chunks = chunkCount == 0
                ? toBitmap(listBounds(shard.getInitialChunks()), 1)
                : toBitmap(inventory.getOwnedBoundsList(), topology.getChunkCount() / chunkCount);
        return new Claim(shard.getId(), chunks, inventory.getMapVersion());
    }

    private ShardInventory getInventory(int shard) {
        return inventories.getOrDefault(shard, ShardInventory.getDefaultInstance());
    }

    private static List<Integer> listBounds(ChunkRange range) {
        return List.of(range.getStart(), range.getEnd());
    }

    private static RoaringBitmap toBitmap(List<Integer> bounds, int factor) {
        RoaringBitmap chunks = new RoaringBitmap();
        for (int index = 0; index < bounds.size(); index += 2) {
            chunks.add((long) bounds.get(index) * factor, (long) bounds.get(index + 1) * factor);
        }
        return chunks;
    }
}
