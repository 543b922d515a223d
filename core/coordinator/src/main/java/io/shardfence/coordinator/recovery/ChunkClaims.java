package io.shardfence.coordinator.recovery;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ChunkTransfer;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives every chunk one owner. A shard that has lost the end of its log may lack the commit of a closed move. As the donor it then
 * claims chunks that it has given away, and as the recipient it leaves them without an owner. A claim is outdated by a later claim, and by
 * a later departure of its chunks from any shard. Each shard later corrects itself to the result, as it would to the map of coordinators that
 * had survived. See recovered_owner.pml and outdated_rows.pml.
 */
final class ChunkClaims {
    private final Topology topology;
    private final Map<Integer, ShardInventory> inventories;
    private final ByteBuffer owners;
    private final RoaringBitmap unassignedChunks;
    private final RoaringBitmap unownedChunks;
    private final RoaringBitmap disputedChunks = new RoaringBitmap();
    /** The last departure of each unowned chunk that has one. */
    private final List<Claim> lastDepartures = new ArrayList<>();

    private final Map<Integer, RoaringBitmap> outdatedChunksByShard = new TreeMap<>();
    private boolean isLossAccepted = true;

    /** {@code shard} owned {@code chunks} at {@code mapVersion}. If {@code moveId} is not 0, only the donor of that move or the coordinators' log says so. */
    private record Claim(int shard, RoaringBitmap chunks, long mapVersion, long moveId) {}

    /**
     * {@code committedMoves} are those that only one of their shards has applied. {@code loggedArrivals} are the commits that rolled-back
     * coordinators still have, and their recipients lack.
     */
    ChunkClaims(
            Topology topology,
            Map<Integer, ShardInventory> inventories,
            List<CopyRecord> committedMoves,
            List<ChunkTransfer> loggedArrivals) {
        this.topology = topology;
        this.inventories = inventories;
        owners = ByteBuffer.allocate(topology.getChunkCount() * Short.BYTES);
        unassignedChunks = RoaringBitmap.bitmapOfRange(0, topology.getChunkCount());
        assignClaimedChunks(listClaims(committedMoves, loggedArrivals));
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

    /** Returns whether {@code shard} claims chunks that have left it. */
    boolean isOutdated(int shard) {
        return outdatedChunksByShard.containsKey(shard);
    }

    /** Returns the last departures as arrivals at the new owners, which can then tell current rows from outdated ones. */
    List<ChunkTransfer> listArrivals() {
        List<ChunkTransfer> arrivals = new ArrayList<>();
        for (Claim departure : lastDepartures) {
            Map<Integer, RoaringBitmap> chunksByOwner = new TreeMap<>();
            departure
                    .chunks()
                    .forEach((int chunk) -> chunksByOwner
                            .computeIfAbsent((int) owners.getShort(chunk * Short.BYTES), unused -> new RoaringBitmap())
                            .add(chunk));
            chunksByOwner.forEach((owner, chunks) -> arrivals.add(ChunkTransfer.newBuilder()
                    .setMoveId(departure.moveId())
                    .setMapVersion(departure.mapVersion())
                    .setRecipient(owner)
                    .setChunkCount(topology.getChunkCount())
                    .addAllRanges(listRanges(chunks))
                    .build()));
        }
        return arrivals;
    }

    static List<ChunkRange> listRanges(RoaringBitmap chunks) {
        List<ChunkRange> ranges = new ArrayList<>();
        for (long start = chunks.nextValue(0); start >= 0; ) {
            int end = (int) chunks.nextAbsentValue((int) start);
            ranges.add(ChunkSpace.createRange((int) start, end));
            start = chunks.nextValue(end);
        }
        return ranges;
    }

    /**
     * Returns the latest first. A directive lists every unclosed commit of its shard, so a donor that lacks a commit has applied no later
     * one either. Its map version is therefore below that of every later owner and departure.
     */
    private List<Claim> listClaims(List<CopyRecord> committedMoves, List<ChunkTransfer> loggedArrivals) {
        List<Claim> claims = new ArrayList<>();
        topology.getShardsList().forEach(shard -> claims.add(readClaim(shard)));
        for (CopyRecord move : committedMoves) {
            // The move's version holds only for its own chunks: the recipient may lack earlier commits.
            RoaringBitmap chunks = toBitmap(move.getBoundsList(), 1);
            claims.get(move.getDonor()).chunks().andNot(chunks);
            claims.get(move.getRecipient()).chunks().andNot(chunks);
            claims.add(new Claim(move.getRecipient(), chunks, move.getMapVersion(), 0));
        }
        claims.addAll(listLoggedClaims(loggedArrivals, claims));
        // Nearly all departures have reached their recipient, whose own claim or departure is then at least as late.
        inventories.values().stream()
                .flatMap(inventory -> inventory.getDeparturesList().stream())
                .filter(departure -> departure.getMapVersion()
                        > getInventory(departure.getRecipient()).getMapVersion())
                .forEach(departure -> claims.add(createClaim(departure)));
        RoaringBitmap contestedChunks = findContestedChunks(claims);
        List<Claim> datedClaims = new ArrayList<>();
        for (int index = 0; index < claims.size(); index++) {
            Claim claim = claims.get(index);
            boolean isOfShard = index < topology.getShardsCount();
            datedClaims.addAll(
                    isOfShard && RoaringBitmap.intersects(claim.chunks(), contestedChunks)
                            ? splitByAcquisitions(claim)
                            : List.of(claim));
        }
        // The sort is stable, so a recipient's own claim precedes the departure of the same version.
        datedClaims.sort(Comparator.comparingLong(Claim::mapVersion).reversed());
        return datedClaims;
    }

    private static RoaringBitmap findContestedChunks(List<Claim> claims) {
        RoaringBitmap claimedChunks = new RoaringBitmap();
        RoaringBitmap contestedChunks = new RoaringBitmap();
        for (Claim claim : claims) {
            contestedChunks.or(RoaringBitmap.and(claimedChunks, claim.chunks()));
            claimedChunks.or(claim.chunks());
        }
        return contestedChunks;
    }

    /** Moves of other chunks under rolled-back coordinators can raise the map version of a donor above that of its lost move. */
    private List<Claim> splitByAcquisitions(Claim claim) {
        List<Claim> parts = new ArrayList<>();
        RoaringBitmap unlistedChunks = claim.chunks().clone();
        long mapVersion = claim.mapVersion();
        for (ChunkTransfer acquisition : getInventory(claim.shard()).getAcquisitionsList()) {
            Claim part = createClaim(acquisition);
            part.chunks().and(unlistedChunks);
            unlistedChunks.andNot(part.chunks());
            mapVersion = part.mapVersion();
            parts.add(part);
        }
        parts.add(new Claim(claim.shard(), unlistedChunks, mapVersion, 0));
        return parts;
    }

    /**
     * A logged commit need not have taken effect. The recovery aborts it if its donor is still frozen, and an earlier recovery may have
     * done so. It therefore outdates no claim of a shard that may have served since.
     */
    private List<Claim> listLoggedClaims(List<ChunkTransfer> loggedArrivals, List<Claim> shardClaims) {
        Set<Long> frozenMoveIds = inventories.values().stream()
                .flatMap(inventory -> inventory.getCopiesList().stream())
                .filter(copy -> copy.getState() == CopyState.COPY_STATE_FROZEN)
                .map(copy -> copy.getDirective().getMoveId())
                .collect(Collectors.toCollection(TreeSet::new));
        RoaringBitmap servedChunks = RoaringBitmap.or(shardClaims.stream()
                .filter(claim -> !isRolledBack(claim.shard()))
                .map(Claim::chunks)
                .iterator());
        List<Claim> claims = loggedArrivals.stream()
                .filter(arrival -> !frozenMoveIds.contains(arrival.getMoveId())
                        && arrival.getChunkCount() <= topology.getChunkCount())
                .map(this::createClaim)
                .toList();
        claims.forEach(claim -> claim.chunks().andNot(servedChunks));
        return claims;
    }

    private Claim createClaim(ChunkTransfer transfer) {
        RoaringBitmap chunks = toRefinedBitmap(transfer.getRangesList(), transfer.getChunkCount());
        return new Claim(transfer.getRecipient(), chunks, transfer.getMapVersion(), transfer.getMoveId());
    }

    private void assignClaimedChunks(List<Claim> claims) {
        RoaringBitmap undecidedChunks = unassignedChunks.clone();
        for (Claim claim : claims) {
            RoaringBitmap chunks = RoaringBitmap.and(claim.chunks(), undecidedChunks);
            undecidedChunks.andNot(chunks);
            if (claim.moveId() == 0) {
                recordOutdatedChunks(claim.shard(), RoaringBitmap.andNot(claim.chunks(), chunks));
                assignChunks(claim.shard(), chunks);
            } else if (!chunks.isEmpty()) {
                lastDepartures.add(new Claim(claim.shard(), chunks, claim.mapVersion(), claim.moveId()));
                isLossAccepted &= isRolledBack(claim.shard()) || hasPreparedMove(claim);
            }
        }
    }

    private void recordOutdatedChunks(int shard, RoaringBitmap chunks) {
        if (!chunks.isEmpty()) {
            outdatedChunksByShard.merge(shard, chunks, (first, second) -> RoaringBitmap.or(first, second));
            disputedChunks.or(RoaringBitmap.andNot(chunks, unassignedChunks));
            isLossAccepted &= isRolledBack(shard);
        }
    }

    /**
     * The recipient of an unfinished copy commits it if it has prepared the move of the last departure, and otherwise saves its rows. No
     * shard has current rows of the other chunks, so any active one can take them as incomplete.
     */
    private void assignUnownedChunks() {
        for (Claim departure : lastDepartures) {
            if (hasPreparedMove(departure)) {
                assignChunks(departure.shard(), departure.chunks());
            }
        }
        for (ShardInventory inventory : inventories.values()) {
            for (InventoryCopy copy : inventory.getCopiesList()) {
                if (copy.getDirective().getRecipient() == inventory.getShard()
                        && copy.getState() != CopyState.COPY_STATE_APPLIED) {
                    int chunkCount = inventory.getFence().getChunkCount();
                    assignChunks(
                            inventory.getShard(),
                            toRefinedBitmap(copy.getDirective().getRangesList(), chunkCount));
                }
            }
        }
        List<Integer> shards = topology.getShardsList().stream()
                .filter(candidate -> candidate.getStatus() == ShardStatus.SHARD_STATUS_ACTIVE)
                .map(ShardInfo::getId)
                .sorted(Comparator.comparing(this::isRolledBack).reversed())
                .toList();
        // A shard that keeps its chunks may ask for no correction, and would then keep its outdated rows too.
        for (int shard : shards) {
            RoaringBitmap outdatedChunks = outdatedChunksByShard.getOrDefault(shard, new RoaringBitmap());
            assignChunks(shard, RoaringBitmap.andNot(unassignedChunks, outdatedChunks));
        }
        assignChunks(shards.get(0), unassignedChunks);
    }

    private boolean hasPreparedMove(Claim departure) {
        return getInventory(departure.shard()).getCopiesList().stream()
                .anyMatch(copy -> copy.getDirective().getMoveId() == departure.moveId()
                        && copy.getState() == CopyState.COPY_STATE_PREPARED);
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
                ? toRefinedBitmap(List.of(shard.getInitialChunks()), topology.getChunkCount())
                : toBitmap(inventory.getOwnedBoundsList(), topology.getChunkCount() / chunkCount);
        return new Claim(shard.getId(), chunks, inventory.getMapVersion(), 0);
    }

    private ShardInventory getInventory(int shard) {
        return inventories.getOrDefault(shard, ShardInventory.getDefaultInstance());
    }

    private RoaringBitmap toRefinedBitmap(List<ChunkRange> ranges, int chunkCount) {
        RoaringBitmap chunks = new RoaringBitmap();
        new ChunkSpace(topology.getChunkCount())
                .refineRanges(ranges, chunkCount)
                .forEach(range -> chunks.add((long) range.getStart(), (long) range.getEnd()));
        return chunks;
    }

    private static RoaringBitmap toBitmap(List<Integer> bounds, int factor) {
        RoaringBitmap chunks = new RoaringBitmap();
        for (int index = 0; index < bounds.size(); index += 2) {
            chunks.add((long) bounds.get(index) * factor, (long) bounds.get(index + 1) * factor);
        }
        return chunks;
    }
}
