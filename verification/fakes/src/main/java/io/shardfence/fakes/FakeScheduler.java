package io.shardfence.fakes;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.UnsupportedVersionException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one event queue of a simulation. Time advances only when an event runs, and equal times run in insertion order. As
 * a {@link Scheduler} it belongs to no process, so it has the true time and never pauses.
 */
public final class FakeScheduler implements Scheduler {

    /** The true wall clock at the start of every simulation. */
    public static final long EPOCH_US = 1_800_000_000_000_000L;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final PriorityQueue<Event> queue = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowUs;

    /** Longer than a commit, so that the state can change during a background computation. */
    private long computationDurationMs = 20;

    private long nextSequence;
    private long eventCount;
    private long traceHash;
    private BiConsumer<@Nullable FakeProcess, Runnable> turnRunner = (process, task) -> task.run();

    public FakeScheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns an independent generator, so that extra draws by one component do not shift those of the others. */
    public SplittableRandom createRandom() {
        return random.split();
    }

    /** Starts a process. A restart is a new process. */
    public FakeProcess createProcess() {
        return new FakeProcess(this, createRandom());
    }

    @Override
    public long getNowUs() {
        return nowUs;
    }

    @Override
    public long getWallTimeUs() {
        return EPOCH_US + nowUs;
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        return scheduleUs(delayMs * 1000, task);
    }

    public Cancellable scheduleUs(long delayUs, Runnable task) {
        return enqueue(null, delayUs, task);
    }

    @Override
    public void defer(Runnable task) {
        scheduleUs(0, task);
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback) {
        schedule(computationDurationMs, () -> callback.accept(computation.get()));
    }

    /** {@code runner} gets each event with its process, and must run it once. A background computation is a nested call without a process. */
    public void setTurnRunner(BiConsumer<@Nullable FakeProcess, Runnable> runner) {
        turnRunner = runner;
    }

    public void setComputationDurationMs(long durationMs) {
        computationDurationMs = durationMs;
    }

    /** A background computation runs within an event of its process, but is not part of that turn. */
    <T> T runComputation(Supplier<T> computation) {
        List<T> results = new ArrayList<>();
        turnRunner.accept(null, () -> results.add(computation.get()));
        return results.get(0);
    }

    long getComputationDurationMs() {
        return computationDurationMs;
    }

    /** Runs events until {@code condition} holds, checking it after each. Returns false after {@code timeoutMs}. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineUs = nowUs + timeoutMs * 1000;
        while (!condition.getAsBoolean()) {
            if (!runNextEvent(deadlineUs)) {
                nowUs = deadlineUs;
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** As {@link #runUntil}, but a timeout is an {@link AssertionError}. */
    public void waitUntil(BooleanSupplier condition, long timeoutMs) {
        if (!runUntil(condition, timeoutMs)) {
            throw new AssertionError("condition is still false after " + timeoutMs + " ms of simulated time");
        }
    }

    public void runFor(long durationMs) {
        runUntil(() -> false, durationMs);
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a digest of the time and identity of every event that ran, and of every message that was sent. */
    public long getTraceHash() {
        return traceHash;
    }

    void addToTraceHash(long value) {
        traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * HASH_MULTIPLIER;
    }

    Event enqueue(@Nullable FakeProcess process, long delayUs, Runnable task) {
        Event event = new Event(process, task);
        enqueue(event, delayUs);
        return event;
    }

    void enqueue(Event event, long delayUs) {
        event.timeUs = nowUs + Math.max(0, delayUs);
        event.sequence = nextSequence++;
        queue.add(event);
    }

    private boolean runNextEvent(long deadlineUs) {
        for (Event event = queue.peek(); event != null && event.timeUs <= deadlineUs; event = queue.peek()) {
            queue.remove();
            Runnable task = event.task;
            if (task == null) {
                continue;
            }
            nowUs = event.timeUs;
            if (event.process == null || event.process.admitEvent(event)) {
                eventCount++;
                addToTraceHash(nowUs ^ (event.sequence << 32));
                runTask(task, event.process);
                return true;
            }
        }
        return false;
    }

    private void runTask(Runnable task, @Nullable FakeProcess process) {
        try {
            turnRunner.accept(process, task);
        } catch (DiskFailureException expected) {
            // The store has crashed its process. The exception only unwinds that process's stack.
        } catch (UnsupportedVersionException e) {
            Objects.requireNonNull(process).crash();
        }
    }

    static final class Event implements Comparable<Event>, Cancellable {
        private final @Nullable FakeProcess process;
        private @Nullable Runnable task;
        private long timeUs;
        private long sequence;

        private Event(@Nullable FakeProcess process, Runnable task) {
            this.process = process;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeUs != other.timeUs ? Long.compare(timeUs, other.timeUs) : Long.compare(sequence, other.sequence);
        }
    }
}
