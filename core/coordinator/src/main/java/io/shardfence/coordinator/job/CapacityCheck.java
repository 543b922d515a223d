package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.ServerStates;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.space.DiskSpace;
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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Decides from the latest reports whether a job fits on the disks. The leader logs the answer with the command. */
public record CapacityCheck(LeaderContext context, ShardLoads loads) {
    /** What one server, or the servers of one file system together, can still take. */
    private static final class FreeSpace {
        final List<Integer> servers;
        long byteCount;

        FreeSpace(List<Integer> servers, long byteCount) {
            this.servers = servers;
            this.byteCount = byteCount;
        }

        long countReplicas(List<Integer> replicas) {
            return replicas.stream().filter(servers::contains).count();
        }
    }

    public Optional<String> findRefusal(Command command) {
        return context.state().commands.isRecorded(command)
                ? Optional.empty()
                : findRefusal(command, new JobPlanner(context.state()).planJob(command));
    }

    public Optional<String> findRefusal(Command command, JobPlan plan) {
        if (plan.refusal() != null) {
            return Optional.empty();
        }
        return command.hasDrain() ? checkDrain(command.getDrain().getShard()) : checkReshard(plan);
    }

    /** {@code tableByteCount} is one replica of the rows that {@code command} is to spread evenly over all chunks. */
    public Optional<String> findLoadRefusal(Command command, long tableByteCount) {
        ClusterState state = context.state();
        if (state.commands.isRecorded(command)) {
            return Optional.empty();
        }
        Int2LongLinkedOpenHashMap bytesByServer = new Int2LongLinkedOpenHashMap();
        for (int shard = 0; shard < state.getTopology().getShardsCount(); shard++) {
            long byteCount = (long) ((double) tableByteCount
                    * state.map.getChunkCount(shard)
                    / state.getTopology().getChunkCount());
            getReplicas(shard).forEach(server -> bytesByServer.addTo(server, byteCount));
        }
        DiskSpace space = loads.createDiskSpace();
        return checkFreeSpace(
                listFreeSpace(space, server -> space.getTransferLimit(server, DiskSpace.HARD_LIMIT)),
                bytesByServer,
                "");
    }

    /** Keeps other moves and jobs from taking the room of an admitted reshard until its copies exist. The result releases it. */
    public Runnable reserveSpace(CoordinatorAction action) {
        Command command = action.getBeginJob();
        if (!command.hasReshard()
                || !action.getCapacityRefusal().isEmpty()
                || context.state().commands.isRecorded(command)) {
            return () -> {};
        }
        return loads.reserveSpace(estimateReceivedBytes(new JobPlanner(context.state()).planJob(command)));
    }

    /** Returns the servers that are silent or in maintenance, and those without room if a new shard can do without them. */
    public List<Integer> listUnfitFounders() {
        List<Integer> servers = Membership.getMembers(context.state().getTopology(), NodeRole.NODE_ROLE_SERVER);
        ServerStates states =
                ServerStates.classifyServers(context, context.state().getTopology());
        List<Integer> unfit = servers.stream()
                .filter(server -> !states.available().contains(server)
                        || loads.getDiskSpace().getServerFreeBytes(server, DiskSpace.BALANCE_LIMIT) == 0)
                .toList();
        return servers.size() - unfit.size() >= context.state().membership.getReplicaCount()
                ? unfit
                : servers.stream()
                        .filter(server -> !context.liveness().isAlive(server)
                                || states.inMaintenance().contains(server))
                        .toList();
    }

    public static String formatBytes(long byteCount) {
        return byteCount < (1 << 20)
                ? byteCount + " B"
                : String.format(Locale.ROOT, "%.1f MiB", (double) byteCount / (1 << 20));
    }

    /** The donors keep their rows until the commit, so a server needs room for all that it receives. */
    private Optional<String> checkReshard(JobPlan plan) {
        DiskSpace space = loads.createDiskSpace();
        return checkFreeSpace(listFreeSpace(space), estimateReceivedBytes(plan), " before any donor deletes a row");
    }

    private Optional<String> checkFreeSpace(List<FreeSpace> volumes, Int2LongMap bytesByServer, String qualifier) {
        for (FreeSpace volume : volumes) {
            long neededBytes = volume.servers.stream()
                    .mapToLong(server -> bytesByServer.get(server.intValue()))
                    .sum();
            if (neededBytes > volume.byteCount) {
                return Optional.of("the job does not fit: " + describeServers(volume.servers)
                        + " would receive about " + formatBytes(neededBytes)
                        + qualifier + ", and has room for " + formatBytes(volume.byteCount));
            }
        }
        return Optional.empty();
    }

    private List<FreeSpace> listFreeSpace(DiskSpace space) {
        return listFreeSpace(space, server -> DiskSpace.HARD_LIMIT);
    }

    private List<FreeSpace> listFreeSpace(DiskSpace space, IntToDoubleFunction getLimit) {
        return Stream.concat(
                        context.state().getTopology().getNodesList().stream()
                                .map(node -> new FreeSpace(
                                        List.of(node.getId()),
                                        space.getServerFreeBytes(node.getId(), getLimit.applyAsDouble(node.getId())))),
                        space.listSharedDisks().stream()
                                .map(servers -> new FreeSpace(
                                        servers,
                                        space.getSharedFreeBytes(servers, getLimit.applyAsDouble(servers.get(0))))))
                .toList();
    }

    private String describeServers(List<Integer> servers) {
        String name = "server " + context.liveness().getNodeName(servers.get(0));
        return servers.size() == 1 ? name : "the disk that " + name + " shares with " + (servers.size() - 1) + " more";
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

    /**
     * The whole shard must fit. Each set of shards that a rule allows, and the union of those sets, must hold the
     * shard's chunks under all rules that allow no other shard.
     */
    private Optional<String> checkDrain(int shard) {
        ClusterState state = context.state();
        DiskSpace space = loads.createDiskSpace();
        Optional<String> refusal = checkDrainedPart(
                space,
                shard,
                context.reports().getReport(shard).getByteCount(),
                state.membership.getActiveShards(),
                "");
        Map<RoaringBitmap, List<PlacementRules.Rule>> rulesByRecipients = new LinkedHashMap<>();
        RoaringBitmap allRecipients = new RoaringBitmap();
        for (PlacementRules.Rule rule : state.placementRules.getRules()) {
            if (state.map.getChunkCount(shard, rule.start(), rule.end()) > 0) {
                RoaringBitmap recipients = new RoaringBitmap();
                DrainDriver.getAllowedRecipients(state, rule.start(), shard).forEach(recipients::add);
                rulesByRecipients
                        .computeIfAbsent(recipients, unused -> new ArrayList<>())
                        .add(rule);
                allRecipients.or(recipients);
            }
        }
        rulesByRecipients.putIfAbsent(allRecipients, List.of());
        for (RoaringBitmap recipients : rulesByRecipients.keySet()) {
            List<PlacementRules.Rule> rules = rulesByRecipients.entrySet().stream()
                    .filter(entry -> recipients.contains(entry.getKey()))
                    .flatMap(entry -> entry.getValue().stream())
                    .toList();
            if (refusal.isEmpty() && !rules.isEmpty()) {
                int chunkCount = rules.stream()
                        .mapToInt(rule -> state.map.getChunkCount(shard, rule.start(), rule.end()))
                        .sum();
                refusal = checkDrainedPart(
                        space,
                        shard,
                        context.estimateByteCount(shard, chunkCount),
                        recipients,
                        " under rule " + rules.get(0).id()
                                + (rules.size() == 1 ? "" : " and " + (rules.size() - 1) + " more"));
            }
        }
        return refusal;
    }

    /** Fills one recipient after another. Each replica of the drained shard frees as much as a recipient's receives. */
    private Optional<String> checkDrainedPart(
            DiskSpace space, int shard, long rowBytes, Iterable<Integer> recipients, String qualifier) {
        Map<Integer, List<FreeSpace>> volumesByServer = new LinkedHashMap<>();
        listFreeSpace(space)
                .forEach(volume -> volume.servers.forEach(server -> volumesByServer
                        .computeIfAbsent(server, unused -> new ArrayList<>())
                        .add(volume)));
        long totalBytes = space.getRatios().toStoredBytes(shard, rowBytes);
        long remainingBytes = totalBytes;
        for (int recipient : recipients) {
            if (remainingBytes == 0) {
                break;
            }
            if (recipient == shard
                    || space.getShardFreeBytes(recipient, DiskSpace.HARD_LIMIT) < context.estimateByteCount(shard, 1)) {
                continue;
            }
            Map<FreeSpace, Long> addedReplicaCounts = new LinkedHashMap<>();
            for (int server : getReplicas(recipient)) {
                for (FreeSpace volume : volumesByServer.getOrDefault(server, List.of())) {
                    addedReplicaCounts.put(
                            volume,
                            volume.countReplicas(getReplicas(recipient)) - volume.countReplicas(getReplicas(shard)));
                }
            }
            addedReplicaCounts.values().removeIf(count -> count <= 0);
            long byteCount = addedReplicaCounts.entrySet().stream()
                    .mapToLong(added -> added.getKey().byteCount / added.getValue())
                    .reduce(remainingBytes, Math::min);
            addedReplicaCounts.forEach((volume, count) -> volume.byteCount -= count * byteCount);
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
