package io.shardfence.simulator.conformance;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.model.Step;
import io.shardfence.model.TraceEvent;
import io.shardfence.model.TraceEvent.Kind;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.Simulation;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.OperatorClient;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Drives the real code through the steps of a model counterexample, in order. A step that the code refuses times out and
 * is skipped, which is how a defence shows. The simulator's own invariants and history checker judge the run.
 */
final class CounterexampleReplay {
    private static final long SEED = 1;
    private static final int KEY_COUNT = 8;
    private static final long STEP_TIMEOUT_MS = 500;
    private static final String JOB = "job";
    private static final String HOLD = "default";

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final TraceRecorder recorder;
    private final MoveGate gate = new MoveGate();
    private final List<Step> steps;
    private final List<Step> skippedSteps = new ArrayList<>();
    private OperatorClient operator;
    private OperatorClient deposedLeaderOperator;
    private SimulatedNode deposedLeader;

    CounterexampleReplay(List<Step> steps, RuleSet rules) {
        this.steps = steps;
        // As in the model, shard 0 is the donor and shard 1 the recipient. With two chunks the balancer moves one.
        // Shard 2 is the only witness, because the gate withholds the reports of the others.
        simulation = new Simulation(SEED, ClusterShape.createStopped(3, 3, 2, 1, 1), rules, KEY_COUNT);
        cluster = simulation.getCluster();
        ClusterSpec.Builder spec = cluster.getClusterFile().toBuilder();
        spec.getTopologyBuilder().addWitnessShards(2);
        cluster.setClusterFile(spec.build());
        recorder = TraceRecorder.attachTo(cluster);
        operator = simulation.getOperator();
    }

    /** Throws a Violation if a property breaks. */
    void run() {
        startIdleCluster();
        cluster.getNetwork().addFilter(gate);
        for (Step step : steps) {
            if (!replayStep(step)) {
                skippedSteps.add(step);
            }
        }
        cluster.getNetwork().removeFilter(gate);
        cluster.getNetwork().unblockAllLinks();
        simulation.requireOutcome(Commands.createStop("final-stop", HOLD, true), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.checkHistory();
    }

    List<Step> getSkippedSteps() {
        return skippedSteps;
    }

    /** A closed schedule, not a hold, keeps the balancer idle, because some races disable holds. */
    private void startIdleCluster() {
        // The bootstrap needs an answer from every node. Without shard reports, no move opens before the schedule is
        // set.
        FakeNetwork.MessageFilter reportFilter =
                (sender, receiver, lane, message) -> !message.hasShardReport() && !message.hasShardReportBatch();
        cluster.getNetwork().addFilter(reportFilter);
        cluster.getAllNodes().forEach(SimulatedNode::start);
        LocalTime later = Instant.EPOCH
                .plus(simulation.readStatus().getTimeUs(), ChronoUnit.MICROS)
                .atOffset(ZoneOffset.UTC)
                .toLocalTime()
                .plusHours(12)
                .truncatedTo(ChronoUnit.MINUTES);
        setSchedule("close-schedule", DailyWindows.newBuilder().addWindows(later + "-" + later.plusMinutes(1)));
        cluster.getNetwork().removeFilter(reportFilter);
        simulation.startCluster();
        simulation.requireOutcome(Commands.createStartByHold("initial-start", HOLD), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    /** Returns whether the code took the step. */
    private boolean replayStep(Step step) {
        return switch (step.action()) {
            case "Stop" -> sendCommand(operator, createStop(step));
            case "Start" -> sendCommand(operator, Commands.createStartByHold(getCommandId(step), HOLD));
            case "Abort" -> sendCommand(operator, Commands.createAbort(getCommandId(step), JOB, false));
            case "BeginJob" -> sendCommand(operator, Commands.createReshard(JOB, "0%..100%", List.of(1)));
            case "BeginTerm" -> changeLeader();
            case "ReplyFromDeposedLeader" -> retryAtDeposedLeader(createStop(step));
            case "OpenMove" -> {
                setSchedule("open-schedule", DailyWindows.newBuilder());
                yield waitForEvent(event -> event.kind() == Kind.OPEN_MOVE_WITH_COPY);
            }
            case "ApplyDirective" -> !appliesCommit(step) || applyCommit(step.getArgument("shard"));
            // The code copies before it freezes, so only the end of the copy has a position in the order of steps.
            case "Copy" -> true;
            case "Prepare" -> waitForEvent(event -> event.kind() == Kind.PREPARE);
            case "CommitMove", "CommitJob" -> {
                gate.allowCommit();
                Kind kind = step.action().equals("CommitJob") ? Kind.COMMIT_JOB : Kind.COMMIT_MOVE;
                yield waitForEvent(event -> event.kind() == kind);
            }
            case "CloseMove" -> {
                gate.allowClose();
                yield waitForEvent(event -> event.kind() == Kind.CLOSE_MOVE);
            }
            case "Snapshot" -> takeSnapshot(step.getArgument("shard"));
            default -> throw new IllegalArgumentException("step cannot be replayed: " + step);
        };
    }

    private boolean sendCommand(OperatorClient client, Command command) {
        List<OutcomeStatus> statuses = new ArrayList<>();
        client.sendCommand(
                command,
                STEP_TIMEOUT_MS,
                reply -> statuses.add(reply.getOutcome().getStatus()));
        simulation.waitUntil("command " + command.getId() + " returned", () -> !statuses.isEmpty());
        return statuses.contains(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private void setSchedule(String id, DailyWindows.Builder schedule) {
        Command command = Command.newBuilder()
                .setId(id)
                .setUpdateSettings(Settings.newBuilder().setSchedule(schedule))
                .build();
        simulation.requireOutcome(command, OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private boolean changeLeader() {
        long termCount = countEvents(event -> event.kind() == Kind.BEGIN_TERM);
        if (steps.stream().anyMatch(step -> step.action().equals("ReplyFromDeposedLeader"))) {
            pauseAndIsolateLeader();
        } else {
            operator.requestStepDown(STEP_TIMEOUT_MS);
        }
        simulation.waitUntil("a term began", () -> countEvents(event -> event.kind() == Kind.BEGIN_TERM) > termCount);
        return true;
    }

    /** The leader does not learn that it is deposed, and one operator keeps addressing it. */
    private void pauseAndIsolateLeader() {
        deposedLeader = cluster.findCoordinatorLeader().orElseThrow();
        deposedLeaderOperator = operator;
        deposedLeader.getProcess().pause();
        operator = simulation.startOperator();
        for (int address : cluster.getAddresses()) {
            if (address != deposedLeaderOperator.getClient().address()) {
                cluster.getNetwork().blockLink(address, deposedLeader.getId());
                cluster.getNetwork().blockLink(deposedLeader.getId(), address);
            }
        }
    }

    /** A retry itself always passes through the log, so only the query of its outcome could be answered from memory. */
    private boolean retryAtDeposedLeader(Command stop) {
        deposedLeader.getProcess().resume();
        AdminReply reply =
                simulation.awaitResult(callback -> deposedLeaderOperator.readOutcome(stop, STEP_TIMEOUT_MS, callback));
        return reply.getCommand().getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK;
    }

    private boolean applyCommit(int shard) {
        gate.allowApplyCommit(shard);
        return waitUntil(() -> cluster.findShardLeader(shard).map(node -> node.findShardState(shard)).stream()
                .anyMatch(state -> state.getMapVersion() > 0));
    }

    private boolean takeSnapshot(int shard) {
        return simulation.awaitResult(callback -> operator.takeSnapshot(shard, STEP_TIMEOUT_MS, callback));
    }

    private boolean waitForEvent(Predicate<TraceEvent> filter) {
        return waitUntil(() -> countEvents(filter) > 0);
    }

    private boolean waitUntil(BooleanSupplier condition) {
        return simulation.getScheduler().runUntil(condition, STEP_TIMEOUT_MS);
    }

    private long countEvents(Predicate<TraceEvent> filter) {
        return recorder.getTrace().stream().filter(filter).count();
    }

    private static boolean appliesCommit(Step step) {
        return step.notes().stream().anyMatch(note -> note.startsWith("ApplyCommit"));
    }

    private static Command createStop(Step step) {
        return Commands.createStop(getCommandId(step), HOLD, false);
    }

    private static String getCommandId(Step step) {
        return "command-" + step.getArgument("command");
    }
}
