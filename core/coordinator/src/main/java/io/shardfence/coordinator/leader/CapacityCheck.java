package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.JobPlan;
import io.shardfence.coordinator.state.JobPlanner;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.coordinator.state.PlacementRules;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.NodeRole;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Decides from the latest reports whether a job fits on the disks. The leader logs the answer with the command. */
record CapacityCheck(LeaderContext context, ShardLoads loads) {
    Optional<String> findRefusal(Command command) {
        return context.state().commands.isRecorded(command)
                ? Optional.empty()
                : findRefusal(command, new JobPlanner(context.state()).planJob(command));
    }

    Optional<String> findRefusal(Command command, JobPlan plan) {
        if (plan.refusal() != null) {
            return Optional.empty();
        }
        return command.hasDrain() ? checkDrain(command.getDrain().getShard()) : checkReshard(plan);
    }

    /** Keeps other moves and jobs from taking the room of an admitted reshard until its copies exist. The result releases it. */
    Runnable reserveRoom(CoordinatorAction action) {
        Command command = action.getBeginJob();
        if (!command.hasReshard()
                || !action.getCapacityRefusal().isEmpty()
                || context.state().commands.isRecorded(command)) {
            return () -> {};
        }
        return loads.reserveRoom(estimateReceivedBytes(new JobPlanner(context.state()).planJob(command)));
    }

    /** Returns the servers that are silent or in maintenance, and those without room if a new shard can do without them. */
    List<Integer> listUnfitFounders() {
        List<Integer> servers = Membership.getMembers(context.state().getTopology(), NodeRole.NODE_ROLE_SERVER);
        ServerStates states =
                ServerStates.classifyServers(context, context.state().getTopology());
        List<Integer> unfit = servers.stream()
                .filter(server -> !states.available().contains(server)
                        || loads.getDiskSpace().getServerRoom(server, DiskSpace.BALANCE_LIMIT) == 0)
                .toList();
        return servers.size() - unfit.size() >= context.state().membership.getReplicaCount()
                ? unfit
                : servers.stream()
                        .filter(server -> !context.liveness().isAlive(server)
                                || states.inMaintenance().contains(server))
                        .toList();
    }

    static String formatBytes(long byteCount) {
        return byteCount < (1 << 20)
                ? byteCount + " B"
                : String.format(Locale.ROOT, "%.1f MiB", (double) byteCount / (1 << 20));
    }

    /** The donors keep their rows until the commit, so a server needs room for all that it receives. */
    private Optional<String> checkReshard(JobPlan plan) {
        DiskSpace space = loads.createDiskSpace();
        for (Int2LongMap.Entry needed : estimateReceivedBytes(plan).int2LongEntrySet()) {
            long roomBytes = space.getServerRoom(needed.getIntKey(), DiskSpace.HARD_LIMIT);
            if (needed.getLongValue() > roomBytes) {
                return Optional.of(
                        "the job does not fit: server " + context.liveness().getNodeName(needed.getIntKey())
                                + " would receive about " + formatBytes(needed.getLongValue())
                                + " before any donor deletes a row, and has room for "
                                + formatBytes(roomBytes));
            }
        }
        return Optional.empty();
    }

    private Int2LongMap estimateReceivedBytes(JobPlan plan) {
        Int2LongLinkedOpenHashMap bytesByServer = new Int2LongLinkedOpenHashMap();
        for (JobPlan.Transfer transfer : plan.transfers()) {
            long byteCount = loads.getDiskSpace()
                    .getRatios()
                    .toStoredBytes(
                            transfer.donor(), context.estimateByteCount(transfer.donor(), transfer.getChunkCount()));
            getReplicas(transfer.recipient()).forEach(server -> bytesByServer.addTo(server, byteCount));
        }
        return bytesByServer;
    }

    /** The whole shard must fit, and so must its part under each rule. */
    private Optional<String> checkDrain(int shard) {
        ClusterState state = context.state();
        DiskSpace space = loads.createDiskSpace();
        Optional<String> refusal = checkDrainedPart(
                space,
                shard,
                context.reports().getReport(shard).getByteCount(),
                state.membership.getActiveShards(),
                "");
        for (PlacementRules.Rule rule : state.placementRules.getRules()) {
            int chunkCount = state.map.getChunkCount(shard, rule.start(), rule.end());
            if (refusal.isEmpty() && chunkCount > 0) {
                refusal = checkDrainedPart(
                        space,
                        shard,
                        context.estimateByteCount(shard, chunkCount),
                        DrainDriver.getAllowedRecipients(state, rule.start(), shard),
                        " under rule " + rule.id());
            }
        }
        return refusal;
    }

    /** Fills one recipient after another. A server of the drained shard frees as much as it receives. */
    private Optional<String> checkDrainedPart(
            DiskSpace space, int shard, long rowBytes, List<Integer> recipients, String qualifier) {
        Int2LongLinkedOpenHashMap receivedBytes = new Int2LongLinkedOpenHashMap();
        long totalBytes = space.getRatios().toStoredBytes(shard, rowBytes);
        long remainingBytes = totalBytes;
        for (int recipient : recipients) {
            if (recipient == shard
                    || space.getShardRoom(recipient, DiskSpace.HARD_LIMIT) < context.estimateByteCount(shard, 1)) {
                continue;
            }
            long byteCount = remainingBytes;
            List<Integer> gainingServers = getReplicas(recipient).stream()
                    .filter(server -> !getReplicas(shard).contains(server))
                    .toList();
            for (int server : gainingServers) {
                byteCount = Math.min(
                        byteCount, space.getServerRoom(server, DiskSpace.HARD_LIMIT) - receivedBytes.get(server));
            }
            for (int server : gainingServers) {
                receivedBytes.addTo(server, byteCount);
            }
            remainingBytes -= byteCount;
        }
        return remainingBytes == 0
                ? Optional.empty()
                : Optional.of("the job does not fit: shard " + shard + " has about " + formatBytes(totalBytes)
                        + qualifier + ", and the other shards' servers have room for "
                        + formatBytes(totalBytes - remainingBytes));
    }

    private List<Integer> getReplicas(int shard) {
        return context.state().getTopology().getShards(shard).getReplicasList();
    }
}
