package io.shardfence.bench;

import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.wire.StatusReply;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's cumulative counters at one time.
 *
 * @param electionsByProcess the elections that each server process has won; null if a server did not answer
 * @param cpuByPid the CPU time of each local process
 */
record ClusterCounters(
        long timeNs, StatusReply status, @Nullable Map<String, Long> electionsByProcess, Map<Long, CpuTime> cpuByPid) {
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

    record CpuTime(String role, long cpuNs) {}

    static ClusterCounters readCounters(RunContext run) {
        Map<String, Long> elections = run.share().isOperator() ? readElections(run) : null;
        Map<Long, CpuTime> cpuByPid = new TreeMap<>();
        BiConsumer<String, ProcessHandle> addProcess = (role, process) -> process.info()
                .totalCpuDuration()
                .ifPresent(cpuTime -> cpuByPid.put(process.pid(), new CpuTime(role, cpuTime.toNanos())));
        addProcess.accept("driver", ProcessHandle.current());
        if (run.processes() != null) {
            run.processes()
                    .getProcesses()
                    .forEach((name, process) ->
                            addProcess.accept(run.file().getNode(name).role().toString(), process));
        }
        StatusReply status = run.control().getStatus();
        return new ClusterCounters(RunClock.getNowNs(), status, elections, cpuByPid);
    }

    /** Returns -1 if either count is unknown. The elections that a killed process had won are missing. */
    long countShardElectionsSince(ClusterCounters before) {
        Map<String, Long> earlier = before.electionsByProcess;
        if (electionsByProcess == null || earlier == null) {
            return -1;
        }
        return electionsByProcess.entrySet().stream()
                .mapToLong(entry -> entry.getValue() - earlier.getOrDefault(entry.getKey(), 0L))
                .sum();
    }

    /** Returns the mean cores in use by role. The CPU time of killed processes is missing. */
    Map<String, Double> computeCpuCoresSince(ClusterCounters before) {
        Map<String, Double> cores = new TreeMap<>();
        cpuByPid.forEach((pid, time) -> {
            CpuTime earlier = before.cpuByPid.get(pid);
            double usedNs = time.cpuNs() - (earlier == null ? 0.0 : (double) earlier.cpuNs());
            cores.merge(time.role(), usedNs / (timeNs - before.timeNs), Double::sum);
        });
        cores.replaceAll((role, value) -> Math.round(value * 100) / 100.0);
        return cores;
    }

    private static @Nullable Map<String, Long> readElections(RunContext run) {
        try {
            return run.readServers().parallelStream()
                    .map(server -> run.admin().withTimeout(NODE_TIMEOUT).getNode(server))
                    .collect(Collectors.toMap(
                            reply -> reply.getNode() + "/" + reply.getPid(), reply -> reply.getElectionCount()));
        } catch (AdminException e) {
            return null;
        }
    }
}
