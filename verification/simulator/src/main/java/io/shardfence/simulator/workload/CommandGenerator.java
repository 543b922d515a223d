package io.shardfence.simulator.workload;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.RemoveRuleCommand;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.UpdateJobCommand;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws commands of every kind. It sees the committed topology, as an operator who has just read it does. */
public final class CommandGenerator {
    static final List<String> HOLD_NAMES = List.of("default", "backup", "upgrade");
    private static final int RECENT_JOB_COUNT = 3;
    private static final int MAX_SHARD_COUNT = 7;
    private static final int MAX_ADDED_NODE_COUNT = 4;
    private static final int MIN_COORDINATOR_COUNT = 3;
    private static final int FIRST_ADDED_NODE_NUMBER = 100;

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final List<String> jobs = new ArrayList<>();
    private int nextNodeNumber = FIRST_ADDED_NODE_NUMBER;
    private boolean hasRemovedCoordinator;

    public CommandGenerator(SimulatedCluster cluster, Recorder recorder, RandomGenerator random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.random = random;
    }

    List<String> getJobs() {
        return List.copyOf(jobs);
    }

    String drawHoldName() {
        return Draws.pickOne(random, HOLD_NAMES);
    }

    String drawRecentJob() {
        return jobs.isEmpty()
                ? "unknown-job"
                : jobs.get(jobs.size() - 1 - random.nextInt(Math.min(jobs.size(), RECENT_JOB_COUNT)));
    }

    Command drawStop() {
        return Commands.createStop(recorder.createCommandId("stop"), drawHoldName(), Draws.drawChance(random, 0.2));
    }

    Command drawStart(Command stop) {
        String id = recorder.createCommandId("start");
        String hold = stop.getStop().getHold();
        // Without `observed_holds`, a plain start releases the only default hold, which need not be that of this stop.
        Command.Builder byHold = Commands.createStartByHold(id, hold.equals("default") ? "" : hold).toBuilder();
        if (random.nextBoolean()) {
            byHold.getStartBuilder().getObservedHoldsBuilder().addStopIds(stop.getId());
        }
        return random.nextBoolean() ? byHold.build() : Commands.createStartByStopId(id, stop.getId());
    }

    public Command drawReshard() {
        int startPercent = random.nextInt(90);
        int endPercent = Math.min(100, startPercent + (int) Draws.drawLogUniform(random, 10, 100));
        List<Integer> shards = Stream.generate(this::drawShard)
                .limit(random.nextInt(1, 4))
                .distinct()
                .toList();
        return Commands.createReshard(createJobId(), startPercent + "%.." + endPercent + "%", shards);
    }

    Command drawDrain() {
        return Commands.createDrain(createJobId(), drawShard());
    }

    Command drawAbort(String job) {
        return Commands.createAbort(recorder.createCommandId("abort"), job, Draws.drawChance(random, 0.2));
    }

    Command drawJobUpdate() {
        UpdateJobCommand.Builder update = UpdateJobCommand.newBuilder().setJob(drawRecentJob());
        switch (random.nextInt(3)) {
            case 0 -> update.setPaused(random.nextBoolean());
            case 1 -> update.setBytesPerSecond(Draws.pickInt(random, 0, 2_000, 100_000));
            default -> update.setMaxConcurrentMoves(random.nextInt(3));
        }
        return createCommand("update").setUpdateJob(update).build();
    }

    Command drawSettings() {
        Settings.Builder settings = Settings.newBuilder();
        switch (random.nextInt(4)) {
            case 0 -> settings.setMaxConcurrentMoves(Draws.pickInt(random, 1, 3, 250));
            case 1 -> settings.setServerBytesPerSecond(Draws.pickInt(random, 0, 2_000, 100_000));
            case 2 -> settings.setRepairTimeoutMs(Draws.pickInt(random, 2_000, 5_000, 60_000));
            // Every run begins at 08:00 UTC.
            default ->
                settings.setSchedule(DailyWindows.newBuilder()
                        .setTimeZone("UTC")
                        .addWindows(Draws.pickOne(random, List.of("07:00-09:00", "22:00-08:01", "09:00-07:00"))));
        }
        return createCommand("settings").setUpdateSettings(settings).build();
    }

    Command createRuleRemoval(String rule) {
        return createCommand("remove-rule")
                .setRemoveRule(RemoveRuleCommand.newBuilder().setRule(rule))
                .build();
    }

    public Optional<Command> drawShardAddition() {
        return cluster.getTopology().getShardsCount() >= MAX_SHARD_COUNT
                ? Optional.empty()
                : Optional.of(createCommand("add-shards")
                        .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                        .build());
    }

    /** Removes at most one coordinator in a run, so that every cluster file names a healthy member. */
    Optional<Command> drawNodeChange() {
        SimulatedNode node = Draws.pickOne(random, cluster.getMembers());
        int coordinatorCount = cluster.getShape().coordinatorCount();
        boolean removes = Draws.drawChance(random, 0.75)
                && !(node.isCoordinator() && (hasRemovedCoordinator || coordinatorCount == 1));
        boolean adds = !removes
                || Draws.drawChance(random, 0.6)
                || (node.isCoordinator() && coordinatorCount == MIN_COORDINATOR_COUNT);
        if (adds && nextNodeNumber - FIRST_ADDED_NODE_NUMBER >= MAX_ADDED_NODE_COUNT) {
            return Optional.empty();
        }
        ChangeNodeCommand.Builder change = ChangeNodeCommand.newBuilder();
        if (adds) {
            change.setNode(
                    ClusterShape.createNode(nextNodeNumber++, node.getInfo().getRole()).toBuilder()
                            .clearId());
        }
        if (removes) {
            change.setRemove(node.getInfo().getName());
            hasRemovedCoordinator |= node.isCoordinator();
        }
        return Optional.of(createCommand("change-node").setChangeNode(change).build());
    }

    int drawShard() {
        return random.nextInt(cluster.getTopology().getShardsCount());
    }

    private String createJobId() {
        String id = recorder.createCommandId("job");
        jobs.add(id);
        return id;
    }

    private Command.Builder createCommand(String prefix) {
        return Command.newBuilder().setId(recorder.createCommandId(prefix));
    }
}
