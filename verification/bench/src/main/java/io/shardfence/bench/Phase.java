package io.shardfence.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;

/** One period of a run with its own load, fault and commands. It lasts until all of them have finished. */
record Phase(
        String name,
        Duration leadIn,
        Duration duration,
        Duration observation,
        int writeRate,
        int peakConcurrency,
        double zipfExponent,
        double insertFraction,
        double readsPerWrite,
        double movingFraction,
        Protocol protocol,
        boolean balancer,
        boolean renewImbalance,
        boolean renewBalance,
        boolean untilBalanced,
        Duration balanceTimeout,
        Fault fault,
        Duration faultInterval,
        int stops,
        Duration stopInterval,
        int stopsPerOwnershipCheck,
        int aborts,
        int backups,
        int cuts,
        int reshardPercent,
        boolean repeatReshard,
        boolean reshardBack,
        Duration abortAfter,
        boolean rebuild,
        String compareTo) {
    /** The percentage of the positions at which the range of aborted reshards begins. */
    static final int MAX_RESHARD_PERCENT = 50;

    Phase {
        Workload.checkRange("duration in seconds", duration.toMillis() / 1e3, 0, 86_400);
        Workload.checkRange("lead_in in seconds", leadIn.toMillis() / 1e3, 0, 3_600);
        Workload.checkRange("observation in seconds", observation.toMillis() / 1e3, 0, 3_600);
        Workload.checkRange("balance_timeout in seconds", balanceTimeout.toMillis() / 1e3, 0, 900);
        Workload.checkRange("stop_interval in seconds", stopInterval.toMillis() / 1e3, 0, 3_600);
        Workload.checkRange("abort_after in seconds", abortAfter.toMillis() / 1e3, 0, 900);
        Workload.checkRange("insert_fraction", insertFraction, 0, 1);
        Workload.checkRange("write_rate", writeRate, 0, 10_000_000);
        Workload.checkRange("peak_concurrency", peakConcurrency, 0, 100_000);
        Workload.checkRange("zipf_exponent", zipfExponent, 0, 10);
        Workload.checkRange("reads_per_write", readsPerWrite, 0, 1_000);
        Workload.checkRange("moving_fraction", movingFraction, 0, 1);
        Workload.checkRange("fault_interval in seconds", faultInterval.toMillis() / 1e3, 1, 3_600);
        Workload.checkRange("stops", stops, 0, 100_000);
        Workload.checkRange("stops_per_ownership_check", stopsPerOwnershipCheck, 1, 100_000);
        Workload.checkRange("aborts", aborts, 0, 100_000);
        Workload.checkRange("backups", backups, 0, 100);
        Workload.checkRange("cuts", cuts, 0, 100);
        Workload.checkRange("reshard_percent", reshardPercent, 0, MAX_RESHARD_PERCENT);
        if (!balancer && untilBalanced) {
            throw new IllegalArgumentException(
                    "phase " + name + " has balancer=false, so until_balanced would never end");
        }
        if (!balancer && (reshardPercent > 0 || reshardBack)) {
            throw new IllegalArgumentException(
                    "phase " + name + " has balancer=false, so its reshard could never commit");
        }
        if (!stopInterval.isZero() && stops + aborts + backups + cuts > 0) {
            throw new IllegalArgumentException(
                    "phase " + name + " has a stop_interval, so its stops, aborts, backups and cuts must be 0");
        }
        if (!abortAfter.isZero() && !reshardBack) {
            throw new IllegalArgumentException("phase " + name + " has abort_after, which needs reshard_back=true");
        }
    }

    boolean hasLoad() {
        return writeRate > 0 || peakConcurrency > 0;
    }

    enum Protocol {
        @JsonProperty("java")
        JAVA,
        @JsonProperty("resp")
        RESP
    }

    enum Fault {
        @JsonProperty("none")
        NONE,
        @JsonProperty("step-down")
        STEP_DOWN,
        /** SIGKILL to the coordinator leader, which is restarted at once. */
        @JsonProperty("kill")
        KILL,
        /** SIGSTOP to the coordinator leader for half of the interval. */
        @JsonProperty("pause")
        PAUSE,
        /** SIGKILL to a server, which is restarted after a third of the interval. */
        @JsonProperty("kill-server")
        KILL_SERVER,
        /** Another program injects the faults, and quorums may be unreachable. */
        @JsonProperty("external")
        EXTERNAL;

        boolean needsLocalProcesses() {
            return this == KILL || this == PAUSE || this == KILL_SERVER;
        }

        boolean changesLeader() {
            return this == STEP_DOWN || this == KILL || this == PAUSE;
        }
    }
}
