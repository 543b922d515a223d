package io.shardfence.simulator.workload;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.MovesQuery;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PageQuery;
import io.shardfence.protocol.wire.PlacementRule;
import io.shardfence.protocol.wire.RulesQuery;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.TimelineQuery;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Trigger;
import io.shardfence.simulator.cluster.TriggerDetector;
import io.shardfence.simulator.invariant.CommittedState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Several operators at once, whose calls time out and are retried, and who send stops and aborts at {@link Trigger}s. */
public final class OperatorWorkload {
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int MAX_TRIGGERED_ACTION_COUNT = 30;
    private static final int RECENT_COMMAND_COUNT = 6;
    private static final List<OperatorAction> TRIGGERED_ACTIONS = List.of(
            OperatorAction.STOP, OperatorAction.STOP, OperatorAction.ABORT, OperatorAction.RETRY, OperatorAction.QUERY);

    private final SimulatedCluster cluster;
    private final CommittedState committed;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final CommandGenerator commands;
    private final List<OperatorClient> operators = new ArrayList<>();
    private final List<OperatorAction> weightedActions = new ArrayList<>();
    private final long meanIntervalMs;
    private final double triggerProbability;
    private int triggeredActionCount;
    private boolean stopped;

    public OperatorWorkload(
            SimulatedCluster cluster,
            CommittedState committed,
            Recorder recorder,
            TriggerDetector triggers,
            int timeScale) {
        this.cluster = cluster;
        this.committed = committed;
        this.recorder = recorder;
        random = cluster.getScheduler().createRandom();
        commands = new CommandGenerator(cluster, recorder, random);
        meanIntervalMs = timeScale * Draws.drawLogUniform(random, 40, 300);
        triggerProbability = random.nextDouble(0.04);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            operators.add(new OperatorClient(cluster, committed, recorder));
        }
        weightedActions.add(OperatorAction.RESHARD);
        // One action dominates in some runs. Most halts were found among frequent node changes.
        OperatorAction frequentAction = random.nextBoolean()
                ? OperatorAction.CHANGE_NODE
                : Draws.pickOne(random, List.of(OperatorAction.values()));
        weightedActions.addAll(Collections.nCopies(Draws.pickInt(random, 0, 0, 15), frequentAction));
        for (OperatorAction action : OperatorAction.values()) {
            weightedActions.addAll(Collections.nCopies(action.getWeight() * random.nextInt(3), action));
        }
        triggers.addListener((trigger, node, moveId) -> triggerAction(trigger, moveId));
        if (cluster.getShape().stopped()) {
            runLater(
                    2_000, () -> sendCommand(Commands.createStartByHold(recorder.createCommandId("start"), "default")));
        }
        runNextAction();
    }

    /** Sends no further command or retry. Calls in flight go on. */
    public void stop() {
        stopped = true;
    }

    /** Tries once to release the holds of every name, also after {@link #stop}. */
    public void releaseHolds() {
        CommandGenerator.HOLD_NAMES.forEach(hold -> drawOperator()
                .sendCommand(
                        Commands.createStartByHold(recorder.createCommandId("start"), hold),
                        OperatorClient.MAX_TIMEOUT_MS,
                        reply -> {}));
    }

    /** Returns the id of every job that an operator has tried to begin. */
    public List<String> getJobs() {
        return commands.getJobs();
    }

    private void runNextAction() {
        if (!stopped) {
            runAction(Draws.pickOne(random, weightedActions));
            cluster.getScheduler().schedule(random.nextLong(2 * meanIntervalMs), this::runNextAction);
        }
    }

    private void triggerAction(Trigger trigger, long moveId) {
        boolean isElection = trigger == Trigger.COORDINATOR_ELECTED || trigger == Trigger.SHARD_ELECTED;
        double probability = isElection ? 10 * triggerProbability : moveId != 0 ? triggerProbability : 0;
        if (triggeredActionCount < MAX_TRIGGERED_ACTION_COUNT && Draws.drawChance(random, probability)) {
            triggeredActionCount++;
            runLater(3, () -> runAction(Draws.pickOne(random, TRIGGERED_ACTIONS)));
        }
    }

    private void runAction(OperatorAction action) {
        cluster.hitProbe(action);
        switch (action) {
            case STOP -> runStop();
            case START_BY_HOLD ->
                sendCommand(Commands.createStartByHold(recorder.createCommandId("start"), commands.drawHoldName()));
            case RESHARD -> beginJob(commands.drawReshard());
            case DRAIN -> beginJob(commands.drawDrain());
            case ABORT -> abortJob(commands.drawRecentJob());
            case ABORT_BEFORE_BEGIN -> {
                Command begin = commands.drawReshard();
                abortJob(begin.getId());
                runLater(10, () -> sendCommand(begin));
            }
            case UPDATE_JOB -> sendCommand(commands.drawJobUpdate());
            case UPDATE_SETTINGS -> sendCommand(commands.drawSettings());
            case REMOVE_RULES -> removeRules();
            case CHANGE_NODE -> commands.drawNodeChange().ifPresent(this::sendCommand);
            case ADD_SHARD -> commands.drawShardAddition().ifPresent(this::sendCommand);
            case RETRY -> drawResolvedCommand().ifPresent(this::sendCommand);
            case REUSE_ID ->
                drawResolvedCommand()
                        .ifPresent(command -> sendCommand(Commands.createStartByHold(command.getId(), "reused")));
            case QUERY -> runQuery();
        }
    }

    private void runStop() {
        Command stop = commands.drawStop();
        OperatorClient operator = drawOperator();
        boolean isReleasedEarly = Draws.drawChance(random, 0.2);
        if (isReleasedEarly) {
            runLater(50, () -> releaseStop(stop));
        }
        sendCommand(operator, stop, 1, reply -> {
            if (reply.getSafeToSnapshot() && random.nextBoolean()) {
                Backup.run(
                        operator,
                        cluster.getTopology().getShardsCount(),
                        committed.getCommittedMoves(),
                        random.nextBoolean(),
                        () -> releaseStop(stop));
            } else {
                runLater(500, () -> releaseStop(stop));
            }
        });
    }

    private void releaseStop(Command stop) {
        sendCommand(drawOperator(), commands.drawStart(stop), 1, reply -> {
            if (Draws.drawChance(random, 0.3)) {
                sendCommand(stop);
            }
        });
    }

    private void beginJob(Command begin) {
        sendCommand(begin);
        if (Draws.drawChance(random, 0.25)) {
            runLater(300, () -> abortJob(begin.getId()));
        }
    }

    private void abortJob(String job) {
        sendCommand(
                drawOperator(),
                commands.drawAbort(job),
                1,
                reply -> drawOperator().readJob(job, drawTimeoutMs(), unused -> {}));
    }

    /** Without its rules, the balancer undoes the reshards, which keeps single moves going. */
    private void removeRules() {
        drawOperator()
                .sendRequest(
                        AdminRequest.newBuilder().setRules(RulesQuery.getDefaultInstance()),
                        drawTimeoutMs(),
                        reply -> reply.getRules().getRulesList().stream()
                                .map(PlacementRule::getId)
                                .distinct()
                                .forEach(rule -> sendCommand(commands.createRuleRemoval(rule))));
    }

    private void runQuery() {
        OperatorClient operator = drawOperator();
        AdminRequest.Builder request = AdminRequest.newBuilder();
        List<AdminRequest.Builder> uncheckedQueries = List.of(
                request.clone().setShards(ShardsQuery.getDefaultInstance()),
                request.clone().setMoves(MovesQuery.getDefaultInstance()),
                request.clone().setJobs(PageQuery.getDefaultInstance()),
                request.clone().setAudit(AuditQuery.newBuilder().setLimit(3)),
                request.clone().setTimeline(TimelineQuery.getDefaultInstance()),
                request.clone().setPlan(Commands.createDrain("plan", commands.drawShard())));
        switch (random.nextInt(5)) {
            case 0 -> operator.readJob(commands.drawRecentJob(), drawTimeoutMs(), reply -> {});
            case 1 -> operator.readMapPage(random.nextLong(), drawTimeoutMs(), reply -> {});
            case 2 -> operator.sendRequest(Draws.pickOne(random, uncheckedQueries), drawTimeoutMs(), reply -> {});
            default -> operator.readStatus(drawTimeoutMs(), reply -> {});
        }
    }

    private Optional<Command> drawResolvedCommand() {
        List<Command> resolved = recorder.getResolvedCommands();
        int firstIndex = random.nextBoolean() ? 0 : Math.max(0, resolved.size() - RECENT_COMMAND_COUNT);
        return resolved.isEmpty()
                ? Optional.empty()
                : Optional.of(resolved.get(random.nextInt(firstIndex, resolved.size())));
    }

    private void sendCommand(Command command) {
        sendCommand(drawOperator(), command, 1, reply -> {});
    }

    private void sendCommand(OperatorClient operator, Command command, int attempt, Consumer<CommandReply> callback) {
        if (stopped) {
            return;
        }
        operator.sendCommand(command, drawTimeoutMs(), reply -> {
            if (reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE
                    && attempt < MAX_ATTEMPT_COUNT) {
                runLater(100, () -> sendCommand(drawOperator(), command, attempt + 1, callback));
            } else {
                callback.accept(reply);
            }
        });
    }

    private void runLater(long maxDelayMs, Runnable task) {
        cluster.getScheduler().scheduleUs(Draws.drawLogUniform(random, 50, maxDelayMs * 1000), task);
    }

    private long drawTimeoutMs() {
        return Draws.pickInt(random, 5, 200, 2_000, 2_000, 30_000);
    }

    private OperatorClient drawOperator() {
        return Draws.pickOne(random, operators);
    }
}
