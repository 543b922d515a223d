package io.shardfence.simulator;

import io.shardfence.checker.CheckReport;
import io.shardfence.checker.HistoryChecker;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.invariant.CommittedState;
import io.shardfence.simulator.invariant.MembershipInvariant;
import io.shardfence.simulator.invariant.ShardInvariants;
import io.shardfence.simulator.workload.KeySpace;
import io.shardfence.simulator.workload.OperatorClient;
import io.shardfence.simulator.workload.Recorder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A cluster under the invariants, with a recorded history and blocking calls for scripts. Nothing happens but what the
 * caller does: {@link SeededRun} adds a random workload and random faults. A broken property throws a {@link Violation}.
 */
public final class Simulation {
    /** Exceeds every chain of timeouts in the product by far, so only a cluster that makes no progress reaches it. */
    public static final long PROGRESS_TIMEOUT_MS = 120_000;

    private static final long POLL_INTERVAL_MS = 20;

    private final SimulatedCluster cluster;
    private final CommittedState committed;
    private final Recorder recorder;
    private final OperatorClient operator;

    public Simulation(long seed, ClusterShape shape, RuleSet rules, int keyCount) {
        cluster = new SimulatedCluster(seed, shape, rules);
        committed = new CommittedState(cluster.getTopology());
        cluster.addObserver(committed);
        cluster.addObserver(new ShardInvariants(committed, cluster.getDamagedCopies()));
        cluster.getNetwork().addFilter(new MembershipInvariant(cluster));
        recorder = new Recorder(cluster, new KeySpace(keyCount, committed::getChunkCount));
        operator = startOperator();
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public FakeScheduler getScheduler() {
        return cluster.getScheduler();
    }

    public CommittedState getCommittedState() {
        return committed;
    }

    public Recorder getRecorder() {
        return recorder;
    }

    /** Returns the client that the blocking calls use. */
    public OperatorClient getOperator() {
        return operator;
    }

    public OperatorClient startOperator() {
        return new OperatorClient(cluster, committed, recorder);
    }

    /** Starts every node that does not run, and waits until all have recovered and no shard is forming. */
    public void startCluster() {
        cluster.getAllNodes().forEach(SimulatedNode::start);
        waitWhile(this::findUnrecoveredPart);
    }

    /** Runs until {@code condition} holds, checking it after each event. */
    public void waitUntil(String description, BooleanSupplier condition) {
        if (!getScheduler().runUntil(condition, PROGRESS_TIMEOUT_MS)) {
            throw new Violation("Liveness", "waited " + PROGRESS_TIMEOUT_MS + " ms until " + description);
        }
    }

    /** Runs for as long as {@code findBlocker} describes one. It is polled, so it may be slow. */
    public void waitWhile(Supplier<Optional<String>> findBlocker) {
        long deadlineMs = getScheduler().getNowMs() + PROGRESS_TIMEOUT_MS;
        for (Optional<String> blocker = findBlocker.get(); blocker.isPresent(); blocker = findBlocker.get()) {
            if (getScheduler().getNowMs() >= deadlineMs) {
                throw new Violation("Liveness", "after " + PROGRESS_TIMEOUT_MS + " ms, " + blocker.get());
            }
            getScheduler().runFor(POLL_INTERVAL_MS);
        }
    }

    /** Starts an asynchronous call and runs until its callback. */
    public <T> T awaitResult(Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        waitUntil("a client's call returned", () -> !results.isEmpty());
        return results.get(0);
    }

    /** Returns the reply, which is retryable after 30 s. */
    public CommandReply runCommand(Command command) {
        return awaitResult(callback -> operator.sendCommand(command, OperatorClient.MAX_TIMEOUT_MS, callback));
    }

    /** As {@link #runCommand}, but any status other than {@code expectedStatuses} is a violation. */
    public CommandReply requireOutcome(Command command, OutcomeStatus... expectedStatuses) {
        CommandReply reply = runCommand(command);
        if (!Arrays.asList(expectedStatuses).contains(reply.getOutcome().getStatus())) {
            throw new Violation("Liveness", Timeline.formatMessage(command) + " got " + Timeline.formatMessage(reply));
        }
        return reply;
    }

    /** Runs a query, which must not be retryable. */
    public AdminReply requireReply(Consumer<Consumer<AdminReply>> call) {
        AdminReply reply = awaitResult(call);
        if (reply.getError().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
            throw new Violation("Liveness", "a query got " + Timeline.formatMessage(reply));
        }
        return reply;
    }

    public StatusReply readStatus() {
        return requireReply(callback -> operator.readStatus(OperatorClient.MAX_TIMEOUT_MS, callback))
                .getStatus();
    }

    public Job readJob(String job) {
        return requireReply(callback -> operator.readJob(job, OperatorClient.MAX_TIMEOUT_MS, callback))
                .getJob();
    }

    /** Runs one operation on each of {@code keys} at once, and returns the results in the order of their arrival. */
    public List<DataResult> runOperations(OperationType type, List<Integer> keys) {
        List<DataResult> results = new ArrayList<>();
        keys.forEach(key -> recorder.executeOperation(
                operator.getClient(), type, key, OperatorClient.MAX_TIMEOUT_MS, results::add));
        waitUntil("every " + type + " returned", () -> results.size() == keys.size());
        return results;
    }

    public List<Integer> getAllKeys() {
        return IntStream.range(0, recorder.getKeys().getKeyCount()).boxed().toList();
    }

    /** Reads every key, the map and the ownership history, and judges the history. The map must not change meanwhile. */
    public CheckReport checkHistory() {
        BitSet keys = recorder.getHistory().getOperations().getKeys();
        keys.set(0, recorder.getKeys().getKeyCount());
        runOperations(OperationType.FINAL_GET, keys.stream().boxed().toList());
        requireReply(callback -> operator.readMapPage(0, OperatorClient.MAX_TIMEOUT_MS, callback));
        HistoryReply page = readHistoryPage("");
        while (page.hasNext()) {
            page = readHistoryPage(page.getNext());
        }
        recorder.recordPendingCalls();
        CheckReport report = HistoryChecker.checkHistory(recorder.getHistory());
        if (!report.isPassed()) {
            throw new Violation("History", String.join("; ", report.getViolations()));
        }
        return report;
    }

    private HistoryReply readHistoryPage(String cursor) {
        return requireReply(callback -> operator.readHistoryPage(cursor, OperatorClient.MAX_TIMEOUT_MS, callback))
                .getHistory();
    }

    Optional<String> findUnrecoveredPart() {
        Topology topology = cluster.getTopology();
        for (SimulatedNode node : cluster.getMembers()) {
            if (!node.isRecovered(topology)) {
                return Optional.of(node + " has not recovered: "
                        + (node.isRunning()
                                ? node.getRaftHost().getWaitingReplicas().stream()
                                        .map(Timeline::formatMessage)
                                        .toList()
                                : "it does not run"));
            }
        }
        return topology.getShardsList().stream()
                .filter(shard -> shard.getStatus() == ShardStatus.SHARD_STATUS_FORMING)
                .map(shard -> "shard " + shard.getId() + " is still forming")
                .findFirst();
    }
}
