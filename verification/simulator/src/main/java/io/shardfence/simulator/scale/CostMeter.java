package io.shardfence.simulator.scale;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the turns and messages of the coordinators and of a few servers. It never influences the simulation. */
final class CostMeter {
    /** Reading the thread's clock is a system call, which would dominate the run if it were made for every server. */
    private static final int SAMPLED_SERVER_COUNT = 10;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final SimulatedCluster cluster;
    private final IdentityHashMap<FakeProcess, Counters> countersByProcess = new IdentityHashMap<>();
    /** By node id, minus 1. */
    private List<Counters> coordinators = List.of();

    private boolean isTiming;
    /** The part of the present turn that a real process would spend on another thread. */
    private long backgroundNs;

    private static final class Counters {
        long cpuNs;
        long longestTurnNs;
        long messageCount;
        long sentBytes;
    }

    CostMeter(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getScheduler().setTurnRunner(this::runTurn);
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            countMessage(sender, message.getSerializedSize());
            countMessage(receiver, 0);
            return true;
        });
    }

    /** Only the processes that run at the start of {@code phase} are timed. */
    PhaseCost measurePhase(String name, Runnable phase) {
        countersByProcess.clear();
        coordinators = listCoordinators().map(this::addCounters).toList();
        List<Counters> servers = cluster.getAllNodes().stream()
                .filter(node -> !node.isCoordinator() && node.isRunning())
                .limit(SAMPLED_SERVER_COUNT)
                .map(this::addCounters)
                .toList();
        long startMs = cluster.getScheduler().getNowMs();
        long firstTerm = getTerm();
        long firstVersion = cluster.getTopology().getVersion();
        phase.run();
        long durationMs = cluster.getScheduler().getNowMs() - startMs;
        return new PhaseCost(
                name,
                durationMs,
                getTerm() - firstTerm,
                cluster.getTopology().getVersion() - firstVersion,
                getMaximum(counters -> counters.cpuNs) / 1_000,
                getMaximum(counters -> counters.longestTurnNs) / 1_000,
                getMaximum(counters -> counters.messageCount),
                getMaximum(counters -> counters.sentBytes),
                servers.stream().mapToLong(counters -> counters.cpuNs).sum()
                        / servers.size()
                        / Math.max(1, durationMs));
    }

    private Counters addCounters(SimulatedNode node) {
        return countersByProcess.computeIfAbsent(node.getProcess(), process -> new Counters());
    }

    private Stream<SimulatedNode> listCoordinators() {
        return cluster.getAllNodes().stream().filter(SimulatedNode::isCoordinator);
    }

    private long getTerm() {
        return listCoordinators()
                .mapToLong(node -> node.getCoordinator().getTerm())
                .max()
                .orElseThrow();
    }

    private long getMaximum(ToLongFunction<Counters> getValue) {
        return coordinators.stream().mapToLong(getValue).max().orElseThrow();
    }

    private void countMessage(int node, int sentBytes) {
        if (node > 0 && node <= coordinators.size()) {
            coordinators.get(node - 1).messageCount++;
            coordinators.get(node - 1).sentBytes += sentBytes;
        }
    }

    private void runTurn(@Nullable FakeProcess process, Runnable task) {
        Counters counters = countersByProcess.get(process);
        if (counters == null && !isTiming) {
            task.run();
            return;
        }
        long startNs = threads.getCurrentThreadCpuTime();
        isTiming = true;
        task.run();
        long durationNs = threads.getCurrentThreadCpuTime() - startNs;
        if (counters == null) {
            backgroundNs += durationNs;
            return;
        }
        durationNs -= backgroundNs;
        backgroundNs = 0;
        isTiming = false;
        counters.cpuNs += durationNs;
        counters.longestTurnNs = Math.max(counters.longestTurnNs, durationNs);
    }
}
