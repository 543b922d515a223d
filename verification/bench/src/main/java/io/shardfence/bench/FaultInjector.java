package io.shardfence.bench;

import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.StepDownRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Injects a phase's fault at each multiple of its interval in Unix time, with which an external script can align. */
final class FaultInjector {
    /** The leader is looked up this long before the fault, so that the fault itself is on time. */
    private static final long LOOKUP_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final RunContext run;
    private final Phase phase;
    private final List<Long> faultTimesNs = new CopyOnWriteArrayList<>();
    private final List<Long> restartDurationsNs = new CopyOnWriteArrayList<>();

    FaultInjector(RunContext run, Phase phase) {
        this.run = run;
        this.phase = phase;
    }

    static long getNextFaultNs(Phase phase, long afterNs) {
        long intervalNs = phase.faultInterval().toNanos();
        return (afterNs / intervalNs + 1) * intervalNs;
    }

    /** Returns when the phase has finished and the last fault has been repaired. */
    void runFaults(BooleanSupplier isFinished) {
        while (phase.fault() != Phase.Fault.NONE) {
            long faultNs = getNextFaultNs(phase, RunClock.getNowNs() + LOOKUP_LEAD_NS);
            RunClock.waitUntil(
                    () -> isFinished.getAsBoolean() || RunClock.getNowNs() >= faultNs - LOOKUP_LEAD_NS,
                    POLL_INTERVAL,
                    phase.faultInterval().multipliedBy(2));
            if (isFinished.getAsBoolean()) {
                return;
            }
            String node = chooseNode();
            RunClock.sleepUntil(faultNs);
            faultTimesNs.add(RunClock.getNowNs());
            injectFault(node);
        }
    }

    List<Long> getFaultTimesNs() {
        return faultTimesNs;
    }

    /** Returns the time from each restart's launch until the node had recovered all of its replicas. */
    List<Long> getRestartDurationsNs() {
        return restartDurationsNs;
    }

    private String chooseNode() {
        if (phase.fault() == Phase.Fault.KILL_SERVER) {
            List<NodeEntry> servers = run.file().getNodes(NodeEntry.Role.SERVER);
            return servers.get(faultTimesNs.size() % servers.size()).name();
        }
        return phase.fault().changesLeader() ? run.control().getStatus().getLeader() : "";
    }

    private void injectFault(String node) {
        switch (phase.fault()) {
            case STEP_DOWN ->
                run.control()
                        .sendRequest(AdminRequest.newBuilder()
                                .setStepDown(StepDownRequest.getDefaultInstance())
                                .build());
            case KILL -> killAndRestart(node, Duration.ZERO);
            case KILL_SERVER -> killAndRestart(node, phase.faultInterval().dividedBy(3));
            case PAUSE -> getProcesses().pauseNode(node, phase.faultInterval().dividedBy(2));
            case NONE, EXTERNAL -> {}
        }
    }

    /** Waits for the recovery: a second kill before it would leave the group without a quorum of recovered replicas. */
    private void killAndRestart(String node, Duration downtime) {
        getProcesses().killNode(node);
        RunClock.sleepFor(downtime);
        long launchNs = RunClock.getNowNs();
        getProcesses().restartNode(node, run.admin());
        restartDurationsNs.add(RunClock.getNowNs() - launchNs);
    }

    private ClusterProcesses getProcesses() {
        return Objects.requireNonNull(run.processes());
    }
}
