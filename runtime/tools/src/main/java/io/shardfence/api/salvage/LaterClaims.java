package io.shardfence.api.salvage;

import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.SalvageRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The positions that have moved on from a shard in entries which it and the coordinators have lost. A donor that lacks a commit has applied
 * no later one either, so only shards with a higher map version are read. Rolled-back coordinators reuse the lost versions, and can raise a
 * donor's above its recipient's, so the versions at which the two have received a position decide.
 */
public record LaterClaims(PositionSet positions) {
    /** Bounds the pending requests. A silent server costs one timeout for each batch. */
    private static final int BATCH_SHARD_COUNT = 256;

    private record Claim(PositionSet positions, long mapVersion) {}

    /** Reads the claims of the shards above {@code mapVersion}. {@code ownReaders} are the salvaged shard's replicas that answer, the
     * newest first. Each element of {@code readersByShard} has another shard's replicas by node. */
    public static LaterClaims readClaims(
            List<ReplicaReader> ownReaders, List<Map<String, ReplicaReader>> readersByShard, long mapVersion)
            throws InterruptedException {
        List<Claim> claims = new ArrayList<>();
        for (int start = 0; start < readersByShard.size(); start += BATCH_SHARD_COUNT) {
            var batch = readersByShard.subList(start, Math.min(readersByShard.size(), start + BATCH_SHARD_COUNT));
            var probes = batch.stream().map(LaterClaims::probeMapVersions).toList();
            for (int index = 0; index < batch.size(); index++) {
                if (probes.get(index).stream().anyMatch(version -> version.join() > mapVersion)) {
                    claims.addAll(readShardClaims(batch.get(index), mapVersion));
                }
            }
        }
        PositionSet laterPositions = collectPositionsAfter(claims, -1);
        List<Claim> ownClaims =
                claims.isEmpty() || ownReaders.isEmpty() ? List.of() : readReplicaClaims(ownReaders.get(0));
        for (Claim ownClaim : ownClaims) {
            if (!ownClaim.positions().retainAll(laterPositions).isEmpty()) {
                laterPositions = laterPositions.removeAll(
                        ownClaim.positions().removeAll(collectPositionsAfter(claims, ownClaim.mapVersion())));
            }
        }
        return new LaterClaims(laterPositions);
    }

    /** Returns the parts of {@code ranges} that no later shard claims. */
    public List<PositionRange> listCurrentRanges(List<PositionRange> ranges) {
        return toRanges(toSet(ranges).removeAll(positions));
    }

    public List<PositionRange> listOutdatedRanges(List<PositionRange> ranges) {
        return toRanges(toSet(ranges).retainAll(positions));
    }

    private static List<CompletableFuture<Long>> probeMapVersions(Map<String, ReplicaReader> readersByNode) {
        return readersByNode.values().stream()
                .map(reader -> reader.readPage(SalvageRows.getDefaultInstance())
                        .handle((reply, failure) ->
                                failure == null ? reply.getSalvage().getMapVersion() : 0))
                .toList();
    }

    /** Takes the replica that the salvage of that shard will read. */
    private static List<Claim> readShardClaims(Map<String, ReplicaReader> readersByNode, long mapVersion)
            throws InterruptedException {
        SalvageSources sources = new SalvageSources(readersByNode, readersByNode.size());
        sources.probeReplicas(Duration.ZERO);
        return sources.getMapVersion() > mapVersion
                ? readReplicaClaims(sources.listReaders().get(0))
                : List.of();
    }

    private static List<Claim> readReplicaClaims(ReplicaReader replica) {
        List<Claim> claims = new ArrayList<>();
        OwnedRanges.visitExtents(
                replica,
                extent -> claims.add(new Claim(
                        PositionSet.createRange(extent.getFirstPosition(), extent.getLastPosition()),
                        extent.hasExtentMapVersion() ? extent.getExtentMapVersion() : extent.getMapVersion())));
        return claims;
    }

    private static PositionSet collectPositionsAfter(List<Claim> claims, long mapVersion) {
        return PositionSet.createUnion(claims.stream()
                .filter(claim -> claim.mapVersion() > mapVersion)
                .map(Claim::positions)
                .toList());
    }

    private static PositionSet toSet(List<PositionRange> ranges) {
        return PositionSet.createUnion(ranges.stream()
                .map(range -> PositionSet.createRange(range.getStart(), range.getEnd()))
                .toList());
    }

    private static List<PositionRange> toRanges(PositionSet set) {
        List<Long> bounds = set.bounds();
        return IntStream.range(0, bounds.size() / 2)
                .mapToObj(index -> PositionRange.newBuilder()
                        .setStart(bounds.get(2 * index))
                        .setEnd(bounds.get(2 * index + 1))
                        .build())
                .toList();
    }
}
