package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OwnershipCorrection;
import io.shardfence.protocol.wire.Topology;
import java.util.Collection;

/** Derives a shard's list from applied state. Only the checksum marker, the freeze phase, the confirmed aborts, the throttle and the deferral of catch-up come from the leader's memory. */
final class Directives {
    private Directives() {}

    static Directive createDirective(
            LeaderContext context,
            int shard,
            long sequence,
            long checksumMarker,
            Collection<TrackedCopy> copies,
            Collection<Long> confirmedAborts,
            long missedArrivalVersion,
            boolean defersCorrection) {
        Topology topology = context.state().getTopology();
        Directive.Builder directive = context.inheritedLists().getSettings().toBuilder()
                .setShard(shard)
                .setTerm(context.term())
                .setSequence(sequence)
                .setChecksumMarker(checksumMarker)
                .setLeadershipId(context.leadershipId())
                .addAllDecisions(context.state()
                        .decisions
                        .listDecisions(context.reports().getReport(shard).getDecision()))
                .addAllConfirmedAborts(confirmedAborts)
                .setTimeUs(context.state().getTimeUs())
                .setCoordinatorNode(context.env().nodeId())
                .setInitialChunks(topology.getShards(shard).getInitialChunks());
        if (Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9) {
            directive
                    .setOwnershipDigest(context.state().map.getDigest(shard))
                    .setMissedArrivalVersion(missedArrivalVersion);
        }
        if (needsLossAcceptance(context, shard)) {
            directive.setLossAcceptance(context.state().lossAcceptances.getLatest());
        }
        long doubtId = context.reports().getReport(shard).getOwnershipDoubtId();
        // A receipt that the shard may have lost must first end in an abort or a commit.
        if (doubtId != 0
                && !defersCorrection
                && copies.stream().noneMatch(tracked -> tracked.hasUndecidedReceipt(shard))) {
            long mapVersion = context.reports().getReport(shard).getMapVersion();
            directive.setOwnershipCorrection(createCorrection(context.state().map, shard, doubtId)
                    .addAllArrivals(context.state().arrivals.listArrivals(shard, mapVersion))
                    .setTimeUs(context.getNowUs()));
        }
        boolean namesGroups = Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9;
        for (TrackedCopy tracked : copies) {
            CopyDirective.Builder listed = createCopyDirective(tracked, shard, doubtId != 0);
            if (namesGroups && tracked.copy.isReshard() && tracked.copy.getRecipient() == shard) {
                listed.setCutoverGroup(tracked.copy.getJob().hashCode() | Integer.MIN_VALUE);
            }
            directive.addCopies(listed);
        }
        return directive.build();
    }

    static boolean needsLossAcceptance(LeaderContext context, int shard) {
        return context.state().lossAcceptances.getLatest().getTimeUs() != 0
                && context.reports().getReport(shard).getIncompletePositionsCount() > 0;
    }

    private static OwnershipCorrection.Builder createCorrection(ChunkMap map, int shard, long doubtId) {
        OwnershipCorrection.Builder correction =
                OwnershipCorrection.newBuilder().setDoubtId(doubtId).setMapVersion(map.getVersion());
        int start = map.findNextChunk(shard, 0);
        while (start >= 0) {
            int end = start + 1;
            while (end < map.getSpace().chunkCount() && map.getOwner(end) == shard) {
                end++;
            }
            correction.addOwnedChunks(ChunkSpace.createRange(start, end));
            start = map.findNextChunk(shard, end);
        }
        return correction;
    }

    private static CopyDirective.Builder createCopyDirective(TrackedCopy tracked, int shard, boolean needsRanges) {
        Copy copy = tracked.copy;
        CopyDirective.Builder directive = CopyDirective.newBuilder()
                .setCopyId(copy.getId())
                .setDonor(copy.getDonor())
                .setRecipient(copy.getRecipient())
                .setMoveId(copy.getMoveId())
                .setPhase(getPhase(tracked))
                .setCatchUpDeferred(tracked.catchUpDeferred && !tracked.freezeDirected)
                .setMapVersion(copy.getMapVersion());
        if (tracked.job != null && copy.isOpen()) {
            directive.setBytesPerSecond(tracked.job.throttle.getCopyBytesPerSecond());
            tracked.job.latencyBudgetUs.ifPresent(directive::setLatencyBudgetUs);
        }
        if (needsRanges || !tracked.getSide(shard).knowsRanges) {
            for (int index = 0; index < copy.getRangeCount(); index++) {
                directive.addRanges(ChunkSpace.createRange(copy.getRangeStart(index), copy.getRangeEnd(index)));
            }
        }
        return directive;
    }

    private static MovePhase getPhase(TrackedCopy tracked) {
        if (tracked.copy.isCommitted()) {
            return MovePhase.MOVE_PHASE_COMMITTED;
        }
        return tracked.freezeDirected ? MovePhase.MOVE_PHASE_FREEZE : MovePhase.MOVE_PHASE_COPY;
    }
}
