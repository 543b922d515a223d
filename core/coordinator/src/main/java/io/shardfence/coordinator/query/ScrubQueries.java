package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.ServerHeartbeat;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Describes the scrub and the damaged replicas, from the shards' reports and the servers' heartbeats. */
record ScrubQueries(LeaderContext context) {
    private static final int MAX_PROBLEM_COUNT = 10;

    ScrubStatus describeScrub() {
        Topology topology = context.state().getTopology();
        Map<Integer, List<Integer>> damagedNodesByShard = new TreeMap<>();
        for (NodeInfo node : topology.getNodesList()) {
            for (int shard : context.liveness().getRecentHeartbeat(node.getId()).getDamagedShardsList()) {
                damagedNodesByShard
                        .computeIfAbsent(shard, unused -> new ArrayList<>())
                        .add(node.getId());
            }
        }
        ScrubStatus.Builder status = ScrubStatus.newBuilder();
        topology.getNodesList().forEach(node -> addSavedFiles(status, node));
        for (ShardInfo shard : topology.getShardsList()) {
            addDamage(status, shard, damagedNodesByShard.getOrDefault(shard.getId(), List.of()));
            if (shard.getReplicasCount() > 1) {
                addProgress(
                        status,
                        shard.getId(),
                        context.reports().getReport(shard.getId()).getScrub());
            }
        }
        return status.build();
    }

    private void addSavedFiles(ScrubStatus.Builder status, NodeInfo node) {
        ServerHeartbeat heartbeat = context.liveness().getRecentHeartbeat(node.getId());
        status.setSavedFileCount(status.getSavedFileCount() + heartbeat.getSavedFileCount());
        if (heartbeat.getSavedFileCount() > 0 && status.getSavedFilesCount() < MAX_PROBLEM_COUNT) {
            status.addSavedFiles(node.getName() + ":" + heartbeat.getFirstSavedFile());
        }
    }

    private void addDamage(ScrubStatus.Builder status, ShardInfo shard, List<Integer> damagedNodes) {
        for (int node : damagedNodes) {
            status.setDamagedReplicaCount(status.getDamagedReplicaCount() + 1);
            addProblem(
                    status,
                    "shard " + shard.getId() + " is damaged on "
                            + context.liveness().getNodeName(node) + ", and " + describeRemedy(shard, node));
        }
    }

    private String describeRemedy(ShardInfo shard, int damagedNode) {
        List<Integer> sources = shard.getReplicasList().stream()
                .filter(node -> !context.liveness()
                        .getRecentHeartbeat(node)
                        .getRebuildingShardsList()
                        .contains(shard.getId()))
                .toList();
        if (sources.isEmpty()) {
            return "there is no undamaged replica to rebuild it from; keep every data directory, and save the undamaged"
                    + " rows with: shardfence salvage --shard " + shard.getId() + " --output FILE";
        } else if (sources.stream().noneMatch(context.liveness()::isReachable)) {
            return "no other replica is reachable to rebuild it from; start one";
        } else if (context.liveness().getRecentHeartbeat(damagedNode).getStoreDamaged()) {
            return "so is that server's whole store, which it replaces once all other replicas of its shards have read their rows without damage";
        }
        return "it is rebuilt once a peer has read all its own rows without damage";
    }

    private void addProgress(ScrubStatus.Builder status, int shard, ScrubProgress progress) {
        boolean pending = progress.getRequested()
                || progress.getLacksVoter()
                || progress.getComparison().hasCursor()
                || !progress.getDisputesList().stream().allMatch(Disputes::isUndecided)
                || progress.getRequestCount() != context.state().getScrubRequestCount();
        status.setShardCount(status.getShardCount() + 1)
                .setPendingShardCount(status.getPendingShardCount() + (pending ? 1 : 0))
                .setCopyMismatchCount(status.getCopyMismatchCount() + progress.getCopyMismatchCount())
                .setComparedByteCount(status.getComparedByteCount() + progress.getByteCount())
                .setOutvotedReplicaCount(status.getOutvotedReplicaCount() + progress.getOutvotedCount());
        long timeUs = progress.getCompletionTimeUs() != 0 ? progress.getCompletionTimeUs() : progress.getStartTimeUs();
        if (timeUs != 0 && (!status.hasOldestPassTimeUs() || timeUs < status.getOldestPassTimeUs())) {
            status.setOldestPassTimeUs(timeUs);
        }
        if (progress.getDisputesList().stream().anyMatch(Disputes::isUndecided)) {
            status.setConflictingShardCount(status.getConflictingShardCount() + 1);
        }
        progress.getDisputesList().stream()
                .filter(Disputes::blocksReads)
                .forEach(dispute -> addProblem(status, describeDispute(shard, dispute)));
    }

    private static String describeDispute(int shard, Dispute dispute) {
        return "the replicas of shard " + shard + " differ in the positions "
                + Positions.formatHex(dispute.getFrom().getPosition()) + ".."
                + (dispute.hasEnd() ? Positions.formatHex(dispute.getEnd().getPosition()) : "")
                + (Disputes.isUndecided(dispute)
                        ? " without a majority of independent replicas, or one could not save its rows, or all have a damaged row; nothing was"
                                + " discarded, and those rows cannot be read, moved or backed up until you write the right ones"
                                + " and delete the shard's files in saved-rows/"
                        : "; those rows cannot be read, moved or backed up until all replicas are usable and have been compared");
    }

    private static void addProblem(ScrubStatus.Builder status, String problem) {
        if (status.getProblemsCount() < MAX_PROBLEM_COUNT) {
            status.addProblems(problem);
        }
    }
}
