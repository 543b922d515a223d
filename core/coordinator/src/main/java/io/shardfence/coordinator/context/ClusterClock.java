package io.shardfence.coordinator.context;

import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.raft.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The cluster time as one leader proposes it. It follows the coordinators' wall clocks, but can never go back, so it
 * ignores a single wrong clock and a brief step. See journal/decisions/cluster-time.md.
 */
public final class ClusterClock {
    private static final long TOLERANCE_US = TimeUnit.SECONDS.toMicros(10);
    private static final long MIN_STEP_DURATION_MS = TimeUnit.MINUTES.toMillis(10);
    /** The rate while the time is ahead of the clocks, so that they catch up and ages still grow. */
    private static final long SLEWED_US_PER_MS = 900;

    private final Scheduler scheduler;
    private final CoordinatorRules rules;
    private final Replica replica;
    private final LongSupplier loggedTimeUs;
    private boolean started;
    /** The last majority time that was accepted, and the monotonic time of that reading. */
    private long acceptedUs;

    private long acceptedAtMs;
    /** The last result of {@link #getNowUs}, and the monotonic time of that call. */
    private long lastTimeUs;

    private long lastCallMs;

    public ClusterClock(Scheduler scheduler, CoordinatorRules rules, Replica replica, LongSupplier loggedTimeUs) {
        this.scheduler = scheduler;
        this.rules = rules;
        this.replica = replica;
        this.loggedTimeUs = loggedTimeUs;
        lastCallMs = scheduler.getNowMs();
    }

    /** Must run at each tick too, so that a step is noticed when it begins. */
    long getNowUs() {
        long nowMs = scheduler.getNowMs();
        long slewedUs = lastTimeUs + (nowMs - lastCallMs) * SLEWED_US_PER_MS;
        long wallTimeUs = getTrustedTimeUs(nowMs);
        // The monotonic clock has whole milliseconds, so a smaller lead is rounding.
        lastTimeUs = rules.getNextClusterTimeUs(
                loggedTimeUs.getAsLong(), wallTimeUs + 1_000 > slewedUs ? wallTimeUs : slewedUs);
        lastCallMs = nowMs;
        return lastTimeUs;
    }

    /** Returns the clocks' time that the cluster time follows. Unlike that, it goes back when the clocks are corrected. */
    public long getWallTimeUs() {
        return getTrustedTimeUs(scheduler.getNowMs());
    }

    /** Returns by how much the majority's clocks are ahead of {@code timeUs}, or 0 within the tolerance. */
    long getMajorityOffsetUs(long timeUs) {
        long offsetUs = getMajorityTimeUs() - timeUs;
        return exceedsTolerance(offsetUs) ? offsetUs : 0;
    }

    /** Returns whether the time should be logged, because a successor could not derive it from the clocks. */
    boolean needsLogging() {
        long nowUs = getNowUs();
        return exceedsTolerance(nowUs - loggedTimeUs.getAsLong()) && getMajorityOffsetUs(nowUs) < 0;
    }

    /** Returns by how much each live coordinator's clock is ahead of the cluster time, if that exceeds the tolerance. */
    public Map<Integer, Long> findClockOffsetsUs() {
        long ownOffsetUs = scheduler.getWallTimeUs() - getNowUs();
        Map<Integer, Long> offsetsUs = new TreeMap<>(replica.getWallClockOffsetsUs());
        offsetsUs.replaceAll((node, offsetUs) -> ownOffsetUs + offsetUs);
        offsetsUs.values().removeIf(offsetUs -> !exceedsTolerance(offsetUs));
        return offsetsUs;
    }

    private long getTrustedTimeUs(long nowMs) {
        long expectedUs = acceptedUs + (nowMs - acceptedAtMs) * 1_000;
        long majorityUs = getMajorityTimeUs();
        if (started && exceedsTolerance(majorityUs - expectedUs) && nowMs - acceptedAtMs < MIN_STEP_DURATION_MS) {
            return expectedUs;
        }
        started = true;
        acceptedUs = majorityUs;
        acceptedAtMs = nowMs;
        return majorityUs;
    }

    /** Takes the lower median, because only a time that is too low can be corrected at once. */
    public long getMajorityTimeUs() {
        List<Long> offsetsUs =
                replica.getWallClockOffsetsUs().values().stream().sorted().toList();
        long medianUs = offsetsUs.get((offsetsUs.size() - 1) / 2);
        return scheduler.getWallTimeUs() + (exceedsTolerance(medianUs) ? medianUs : 0);
    }

    private static boolean exceedsTolerance(long offsetUs) {
        return Math.abs(offsetUs) > TOLERANCE_US;
    }
}
