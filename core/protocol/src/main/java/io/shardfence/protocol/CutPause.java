package io.shardfence.protocol;

import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.CutAttempts;

/**
 * Selects the pause of each attempt at a cut. The pause is a timeout: an attempt that is faster ends it earlier. So a pause that is too
 * long costs only when a shard stalls, and one that is too short stops all writes for nothing. See journal/decisions/backup-cut.md.
 */
public final class CutPause {
    /** One failed attempt may be due to one election, and does not show that the pause is too short. */
    private static final int ATTEMPTS_PER_PAUSE = 2;
    /** A job makes this many attempts with the longest pause, also after its timeout. */
    private static final int ATTEMPTS_AT_MAX_PAUSE = 10;
    /** A pause is this many times the duration of an attempt, because the slowest shard differs from one to the next. */
    private static final int PAUSE_PER_DURATION = 2;

    /** One process exchanges the calls of all shards. An attempt on 4,000 shards has taken 63 µs for each. */
    private static final int MIN_PAUSE_US_PER_SHARD = 150;
    /** Between attempts, writes run for this many times as long as they may have paused. */
    private static final int DELAY_PER_PAUSE = 4;

    private final BackupSpec spec;
    private int pauseMs;
    /** Both are of the failed attempts with {@link #pauseMs}. */
    private int failureCount;

    private long minDurationMs = Long.MAX_VALUE;

    /** {@code loggedPauseMs} is the latest {@code BackupState.next_pause_ms} of any job, or 0. */
    public CutPause(BackupSpec spec, int loggedPauseMs, int shardCount) {
        this.spec = spec;
        int minPauseMs = Math.min(Limits.MAX_RAISED_CUT_PAUSE_MS, shardCount * MIN_PAUSE_US_PER_SHARD / 1_000);
        pauseMs = spec.getRaisesPause()
                ? Math.max(spec.getMaxPauseMs(), Math.max(minPauseMs, loggedPauseMs))
                : spec.getMaxPauseMs();
    }

    public int getPauseMs() {
        return pauseMs;
    }

    /** Returns the delay that follows an attempt with the present pause. */
    public long getDelayMs() {
        return DELAY_PER_PAUSE * (long) pauseMs;
    }

    /** Records an attempt in which a write followed a cut. Returns whether that has raised the pause. */
    public boolean recordFailure(long durationMs) {
        failureCount++;
        minDurationMs = Math.min(minDurationMs, durationMs);
        if (!spec.getRaisesPause() || failureCount < ATTEMPTS_PER_PAUSE || pauseMs >= Limits.MAX_RAISED_CUT_PAUSE_MS) {
            return false;
        }
        pauseMs = (int) Math.min(
                Limits.MAX_RAISED_CUT_PAUSE_MS, PAUSE_PER_DURATION * Math.max(1, Math.max(pauseMs, minDurationMs)));
        failureCount = 0;
        minDurationMs = Long.MAX_VALUE;
        return true;
    }

    public void restoreFailures(CutAttempts attempts) {
        failureCount = attempts.getFailureCount();
        minDurationMs = failureCount == 0 ? Long.MAX_VALUE : attempts.getMinDurationMs();
    }

    public void saveFailures(CutAttempts.Builder attempts) {
        attempts.setFailureCount(failureCount).setMinDurationMs(minDurationMs);
    }

    /** Returns whether the job has yet to try the longest pause often enough. */
    public boolean requiresMoreAttempts() {
        return spec.getRaisesPause() && failureCount < ATTEMPTS_AT_MAX_PAUSE;
    }

    /** Returns the pause for the next backup after an attempt that succeeded in {@code durationMs}, or 0 if the caller has set this one. */
    public int computeNextPauseMs(long durationMs) {
        return spec.getRaisesPause()
                ? (int) Math.min(pauseMs, Math.max(pauseMs - pauseMs / 4, PAUSE_PER_DURATION * durationMs))
                : 0;
    }
}
