package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.MoveSummary;
import io.shardfence.protocol.wire.MovesReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeSummary;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.ShardSummary;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.Optional;
import java.util.stream.IntStream;

/** Describes the cluster, its shards and its moves, from applied state and the latest reports. */
record StatusQueries(
        LeaderContext context, MoveTracker moves, DirectiveSender directives, Balancer balancer, JobQueries jobs) {
    private static final int MAX_WAITING_GROUP_COUNT = 1000;
    private static final long MIN_FOUNDER_SILENCE_MS = 5_000;

    StatusReply describeStatus() {
        ClusterState state = context.state();
        Topology topology = state.getTopology();
        int servingCount = (int) IntStream.range(0, topology.getShardsCount())
                .filter(this::isServing)
                .count();
        boolean isSettled = !state.isRolledBack() && moves.getAll().isEmpty() && !balancer.hasUsefulMove();
        boolean balanced = isSettled
                && state.jobs.getActive().isEmpty()
                && IntStream.range(0, topology.getShardsCount()).allMatch(context.reports()::hasChunkSizes);
        StatusReply.Builder status = StatusReply.newBuilder()
                .setLeader(getNodeName(context.env().nodeId()))
                .setTerm(context.term())
                .setMapVersion(state.getMapVersion())
                .addAllHolds(state.getHolds())
                .setMovesInFlight(state.getMovesInFlight())
                .setMovesCommitted(state.getMovesCommitted())
                .setBytesMoved(state.getBytesMoved())
                .setTimeUs(Math.max(state.getTimeUs(), context.env().scheduler().getWallTimeUs()))
                .setBalanced(balanced)
                .addAllActiveJobs(
                        state.getActiveJobs().stream().map(jobs::describeJob).toList())
                .addAllWaitingGroups(context.liveness().describeWaitingGroups(MAX_WAITING_GROUP_COUNT))
                .setSettings(state.getSettings())
                .setChunkCount(topology.getChunkCount())
                .setShardCount(topology.getShardsCount())
                .setServingShardCount(servingCount)
                .setClusterId(state.getClusterId());
        topology.getNodesList().stream()
                .filter(node -> !context.liveness().isAlive(node.getId()))
                .forEach(node -> status.addDownNodes(node.getName()));
        if (state.restores.getRecord().getVersion() > 0) {
            status.setRestore(state.restores.getRecord());
        }
        if (state.isRolledBack()) {
            status.setIdleReason(ClusterState.ROLLBACK_REASON);
        } else if (state.restores.isUnfinished()) {
            status.setIdleReason(Restores.UNFINISHED_REASON);
        } else if (state.getMovesInFlight() == 0) {
            explainIdleness(status).ifPresent(status::setIdleReason);
        }
        return status.build();
    }

    ShardsReply describeShards() {
        Topology topology = context.state().getTopology();
        ShardsReply.Builder reply = ShardsReply.newBuilder();
        Int2IntLinkedOpenHashMap replicaCounts = new Int2IntLinkedOpenHashMap();
        for (ShardInfo shard : topology.getShardsList()) {
            reply.addShards(describeShard(shard));
            shard.getReplicasList().forEach(node -> replicaCounts.addTo(node, 1));
        }
        for (NodeInfo node : topology.getNodesList()) {
            reply.addNodes(NodeSummary.newBuilder()
                    .setName(node.getName())
                    .setRole(node.getRole())
                    .setAlive(context.liveness().isAlive(node.getId()))
                    .setLeaving(node.getLeaving())
                    .setReplicaCount(replicaCounts.get(node.getId())));
        }
        return reply.build();
    }

    MovesReply describeMoves() {
        return MovesReply.newBuilder()
                .addAllMoves(moves.getAll().stream()
                        .filter(tracked -> tracked.moveId != 0)
                        .limit(Limits.MAX_CONCURRENT_MOVES)
                        .map(this::describeMove)
                        .toList())
                .build();
    }

    private Optional<String> explainIdleness(StatusReply.Builder status) {
        Optional<String> blockedFormation = explainBlockedFormation();
        if (blockedFormation.isPresent()) {
            return blockedFormation;
        }
        if (status.getHoldsCount() > 0) {
            return Optional.of(
                    "stopped by " + status.getHoldsCount() + (status.getHoldsCount() == 1 ? " hold" : " holds"));
        }
        if (status.getBalanced()) {
            return Optional.of("the cluster is balanced");
        }
        for (Job job : status.getActiveJobsList()) {
            if (job.hasWaitingFor()) {
                return Optional.of("job " + job.getId() + " waits for " + job.getWaitingFor());
            }
        }
        if (status.getServingShardCount() < status.getShardCount()) {
            return Optional.of((status.getShardCount() - status.getServingShardCount()) + " of "
                    + status.getShardCount() + " shards do not report");
        }
        if (!context.laggingShards().isEmpty()) {
            return Optional.of("shard " + context.laggingShards().iterator().nextInt()
                    + " reports, but does not apply its directives");
        }
        return balancer.isWindowOpen() ? Optional.empty() : Optional.of("outside the daily windows");
    }

    /** Other founders would be unsafe while the first ones may elect a leader, so only an operator can end this wait. */
    private Optional<String> explainBlockedFormation() {
        return context.state().getTopology().getShardsList().stream()
                .filter(shard -> shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING)
                .flatMap(
                        shard -> shard.getReplicasList().stream()
                                .filter(node -> context.liveness().getSilentMs(node) >= MIN_FOUNDER_SILENCE_MS)
                                .map(
                                        node -> "shard " + shard.getId() + " cannot form without " + getNodeName(node)
                                                + "; start that server or, if it is lost, run `shardfence recover --trust-disks`, which loses nothing in a forming shard"))
                .findFirst();
    }

    private ShardSummary describeShard(ShardInfo shard) {
        int id = shard.getId();
        ShardSummary.Builder summary = ShardSummary.newBuilder()
                .setShard(id)
                .setStatus(shard.getStatus())
                .setChunkCount(context.state().getChunkCount(id))
                .setByteCount(context.reports().getReport(id).getByteCount())
                .addAllReplicas(
                        shard.getReplicasList().stream().map(this::getNodeName).toList())
                .setLiveReplicaCount((int) shard.getReplicasList().stream()
                        .filter(context.liveness()::isAlive)
                        .count())
                .setMovesInFlight((int) directives.getCopies(id).stream()
                        .filter(tracked -> tracked.copy.holdsSlot())
                        .count());
        int leaderNode = context.reports().getLeaderNode(id);
        return leaderNode == 0
                ? summary.build()
                : summary.setLeader(getNodeName(leaderNode)).build();
    }

    private MoveSummary describeMove(TrackedCopy tracked) {
        Copy copy = tracked.copy;
        ChunkSpace space = context.state().map.getSpace();
        long nowUs =
                Math.max(context.state().getTimeUs(), context.env().scheduler().getWallTimeUs());
        MoveSummary.Builder summary = MoveSummary.newBuilder()
                .setId(copy.getMoveId())
                .setStart(space.getFirstPosition(copy.getStartChunk()))
                .setEnd(space.getLastPosition(copy.getEndChunk() - 1))
                .setChunkCount(copy.getChunkCount())
                .setFrom(copy.getDonor())
                .setTo(copy.getRecipient())
                .setPhase(describePhase(tracked.stage))
                .setBytesTotal(Math.max(tracked.totalByteCount, tracked.copiedByteCount))
                .setBytesDone(tracked.copiedByteCount)
                .setAgeMs((nowUs - copy.getOpenTimeUs()) / 1000);
        return copy.getJob().isEmpty()
                ? summary.build()
                : summary.setJob(copy.getJob()).build();
    }

    private static String describePhase(MoveStage stage) {
        return switch (stage) {
            case NO_MOVE, COPYING -> "copying";
            case CAUGHT_UP -> "caught_up";
            case FREEZING, RECEIPTED, DECIDING -> "frozen";
            case COMMITTED, CLOSING -> "committed";
        };
    }

    private boolean isServing(int shard) {
        return context.reports().getLeaderNode(shard) != 0
                && context.reports().getReport(shard).getSequence() > 0;
    }

    private String getNodeName(int id) {
        NodeInfo node = context.state().membership.findNode(id);
        return node == null ? "node " + id : node.getName();
    }
}
