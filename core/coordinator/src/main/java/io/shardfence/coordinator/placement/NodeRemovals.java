package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.context.ShardRanges;
import io.shardfence.coordinator.job.CapacityCheck;
import io.shardfence.coordinator.move.ProgressMeter;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.coordinator.space.DiskSpace;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.coordinator.state.NodeChanges;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What only the leader knows of the removal of a server: its size, whether it fits, and how far it is. */
public final class NodeRemovals {
    private static final long SAMPLE_INTERVAL_MS = 500;

    private final LeaderContext context;
    private final ShardLoads loads;
    private final ReplicaRepair repair;
    private final Map<String, Measurement> measurementsByJob = new LinkedHashMap<>();
    private long nextSampleMs = Long.MIN_VALUE;

    private record Measurement(ProgressMeter meter, long remainingBytes) {}

    public NodeRemovals(LeaderContext context, ShardLoads loads, ReplicaRepair repair) {
        this.context = context;
        this.loads = loads;
        this.repair = repair;
    }

    /** Returns the fields that the leader logs with {@code change}, so that every replica decides it alike. */
    public CoordinatorAction assessChange(ChangeNodeCommand change) {
        // The server may be added by an entry that is not applied yet, and its removal is a job all the same.
        List<NodeInfo> servers = findServers(NodeChanges.listRemovedNames(change));
        List<ShardInfo> shards = listHostedShards(servers);
        Set<Integer> lostServers = ServerStates.classifyServers(
                        context, context.state().getTopology())
                .lost();
        CoordinatorAction.Builder action = CoordinatorAction.newBuilder()
                .setRequiresOneSpelling(true)
                .setRecordsSuccessor(true)
                .addAllSilentServers(lostServers)
                .setRemovalProgress(JobProgress.newBuilder()
                        .setReplicasTotal(shards.size())
                        .setReplicasDone(0)
                        .setBytesTotal(
                                shards.stream().mapToLong(this::getRowBytes).sum()));
        if (!change.hasNode() && isAnyAlive(servers)) {
            findCapacityRefusal(servers, lostServers).ifPresent(action::setCapacityRefusal);
        }
        return action.build();
    }

    public void onTick() {
        if (context.getNowMs() < nextSampleMs) {
            return;
        }
        nextSampleMs = context.getNowMs() + SAMPLE_INTERVAL_MS;
        measurementsByJob.keySet().removeIf(job -> !context.state().canOpenMoves(job));
        context.state().jobs.getAllActive().stream()
                .filter(ActiveJob::isNodeRemoval)
                .forEach(this::measureProgress);
    }

    public Job describeJob(ActiveJob active) {
        List<NodeInfo> servers = findServers(active.listRemovedServers());
        List<ShardInfo> shards = listHostedShards(servers);
        Measurement measurement = measureProgress(active);
        Job.Builder job = active.getDescription().toBuilder()
                .setForecast(measurement.meter().createForecast(measurement.remainingBytes(), 0));
        JobProgress.Builder progress = job.getProgressBuilder();
        progress.setBytesTotal(Math.max(
                        progress.getBytesTotal(),
                        shards.stream().mapToLong(this::getRowBytes).sum()))
                .setBytesDone(progress.getBytesTotal() - measurement.remainingBytes())
                .setReplicasTotal(Math.max(progress.getReplicasTotal(), shards.size()))
                .setReplicasDone(progress.getReplicasTotal() - shards.size());
        if (active.isPaused()) {
            job.setWaitingFor(WaitReasons.OPERATOR);
        } else if (context.state().holds.isHeld() && isAnyAlive(servers)) {
            job.setState(JobState.JOB_STATE_PAUSED).setWaitingFor(WaitReasons.HOLDS);
        } else {
            explainWait(shards).ifPresent(job::setWaitingFor);
        }
        return job.build();
    }

    private Optional<String> explainWait(List<ShardInfo> shards) {
        Optional<String> silentShard = WaitReasons.explainShards(
                context, shards.stream().map(ShardInfo::getId).toList());
        if (silentShard.isPresent()) {
            return silentShard;
        }
        for (ShardInfo shard : shards) {
            if (Topologies.isChangingReplicas(shard) && new ShardRanges(context).hasBlockingDispute(shard.getId())) {
                return Optional.of("shard " + shard.getId() + ", whose replicas differ; see `scrub status`");
            }
        }
        if (shards.stream().anyMatch(Topologies::isChangingReplicas)) {
            return RebuildText.describeFirstRebuild(context, shards.stream());
        }
        return shards.stream()
                .filter(ShardInfo::hasPlannedMove)
                .map(shard -> "chunk moves that make room on "
                        + context.liveness().getNodeName(shard.getPlannedMove().getToNode()))
                .findFirst()
                .or(() -> repair.findBlockingBackup(
                                shards.stream().map(ShardInfo::getId).collect(Collectors.toCollection(TreeSet::new)))
                        .map(backup -> "the uploads of backup job " + backup.getId()))
                .or(() -> Optional.of("a server that can take its replicas; see `status`")
                        .filter(reason -> repair.isBlocked()));
    }

    private Optional<String> findCapacityRefusal(List<NodeInfo> servers, Set<Integer> lostServers) {
        Topology topology = context.state().getTopology();
        // Servers that are already leaving offer no room, and need some for the replicas that they still have.
        List<Integer> ids = topology.getNodesList().stream()
                .filter(node ->
                        (node.getRole() == NodeRole.NODE_ROLE_SERVER && node.getLeaving()) || servers.contains(node))
                .map(NodeInfo::getId)
                .toList();
        DiskSpace space = loads.createDiskSpace();
        long neededBytes = topology.getShardsList().stream()
                .mapToLong(shard -> space.getReplicaBytes(shard.getId())
                        * Topologies.getPlannedReplicas(shard).stream()
                                .filter(ids::contains)
                                .count())
                .sum();
        long roomBytes = Membership.getMembers(topology, NodeRole.NODE_ROLE_SERVER).stream()
                .filter(other -> !ids.contains(other) && !lostServers.contains(other))
                .mapToLong(other -> Math.min(
                        neededBytes,
                        space.getServerFreeBytes(other, space.getTransferLimit(other, DiskSpace.HARD_LIMIT))))
                .sum();
        return roomBytes >= neededBytes
                ? Optional.empty()
                : Optional.of("the job does not fit: "
                        + (ids.size() == 1
                                ? servers.get(0).getName() + " stores"
                                : "the " + ids.size() + " servers"
                                        + (ids.size() > servers.size() ? ", with those already leaving," : "")
                                        + " store")
                        + " about "
                        + CapacityCheck.formatBytes(neededBytes) + ", and the other servers have room for "
                        + CapacityCheck.formatBytes(roomBytes));
    }

    private Measurement measureProgress(ActiveJob job) {
        long remainingBytes = listHostedShards(findServers(job.listRemovedServers())).stream()
                .mapToLong(this::getRemainingBytes)
                .sum();
        Measurement previous = measurementsByJob.computeIfAbsent(
                job.getId(), id -> new Measurement(new ProgressMeter(context), remainingBytes));
        if (remainingBytes < previous.remainingBytes()) {
            previous.meter().recordProgress(previous.remainingBytes() - remainingBytes, 0);
        }
        Measurement latest = new Measurement(previous.meter(), remainingBytes);
        measurementsByJob.put(job.getId(), latest);
        return latest;
    }

    private long getRemainingBytes(ShardInfo shard) {
        return getRowBytes(shard)
                - context.listNewMembers(shard)
                        .mapToLong(member -> ReplicaProgress.getCopiedBytes(member, getRowBytes(shard)))
                        .max()
                        .orElse(0);
    }

    /** Has a shard once for each of its replicas on {@code servers}. */
    private List<ShardInfo> listHostedShards(List<NodeInfo> servers) {
        Set<Integer> ids = servers.stream().map(NodeInfo::getId).collect(Collectors.toCollection(TreeSet::new));
        return context.state().getTopology().getShardsList().stream()
                .flatMap(shard ->
                        shard.getReplicasList().stream().filter(ids::contains).map(server -> shard))
                .toList();
    }

    private long getRowBytes(ShardInfo shard) {
        return context.reports().getReport(shard.getId()).getByteCount();
    }

    private List<NodeInfo> findServers(List<String> names) {
        return names.stream()
                .map(name -> context.state().membership.findNode(name))
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean isAnyAlive(List<NodeInfo> servers) {
        return servers.stream().anyMatch(server -> context.liveness().isAlive(server.getId()));
    }
}
