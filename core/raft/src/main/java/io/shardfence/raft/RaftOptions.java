package io.shardfence.raft;

/**
 * The settings of a {@code RaftHost}. All processes of a cluster must use the same timing.
 *
 * @param heartbeatIntervalMs between two coordinator processes
 * @param failureTimeoutMs the least silence after which a coordinator suspects another
 * @param shardTimeoutFactor multiplies both times on servers, which are busier and far more numerous
 */
public record RaftOptions(
        FailureDetection failureDetection,
        long heartbeatIntervalMs,
        long failureTimeoutMs,
        int shardTimeoutFactor,
        RaftLimits limits,
        RecoveryRules recoveryRules) {
    public static final RaftOptions DEFAULT =
            new RaftOptions(FailureDetection.ADAPTIVE, 50, 350, 2, RaftLimits.DEFAULT, RecoveryRules.DEFAULT);

    public RaftOptions {
        if (heartbeatIntervalMs < 2 || failureTimeoutMs < 2 * heartbeatIntervalMs || shardTimeoutFactor < 1) {
            throw new IllegalArgumentException("expected heartbeatIntervalMs >= 2, failureTimeoutMs >= twice that and"
                    + " shardTimeoutFactor >= 1, but they are " + heartbeatIntervalMs + ", " + failureTimeoutMs
                    + " and " + shardTimeoutFactor);
        }
    }

    public RaftOptions withFailureDetection(FailureDetection detection) {
        return new RaftOptions(
                detection, heartbeatIntervalMs, failureTimeoutMs, shardTimeoutFactor, limits, recoveryRules);
    }

    public RaftOptions withLimits(RaftLimits newLimits) {
        return new RaftOptions(
                failureDetection, heartbeatIntervalMs, failureTimeoutMs, shardTimeoutFactor, newLimits, recoveryRules);
    }

    public RaftOptions withRecoveryRules(RecoveryRules rules) {
        return new RaftOptions(
                failureDetection, heartbeatIntervalMs, failureTimeoutMs, shardTimeoutFactor, limits, rules);
    }

    /** How long a peer may be silent. */
    public enum FailureDetection {
        /**
         * Exactly the failure timeout. It halves the failover after a silent failure on an overloaded machine, but is off
         * because it replaces 20 times as many healthy leaders there. Use it only where no process pauses for as long as
         * the timeout. See journal/decisions/failure-detection.md.
         */
        FIXED,
        /**
         * The failure timeout, extended by the peer's round trip and, on coordinators, its recent gaps between messages.
         * Servers learn no gaps, because their failover must end well within the router's timeout.
         */
        ADAPTIVE
    }
}
