package io.shardfence.bench;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** One thread's part of a phase's reads and writes, on one connection. */
final class LoadGenerator {
    private static final int MAX_PENDING_OPERATIONS = 100_000;
    /** The search for a linearization is exponential in the concurrency on a key with conditional writes. */
    private static final int MAX_PENDING_PER_CONDITIONAL_KEY = 2;

    private static final int CONDITIONAL_KEY_STRIPES = 4_096;
    private static final List<OperationType> CONDITIONAL_WRITES =
            List.of(OperationType.SET_IF_ABSENT, OperationType.SET_IF_PRESENT, OperationType.DELETE);

    private final RunContext run;
    private final Phase phase;
    private final DataConnection connection;
    private final LoadStatistics statistics;
    private final SplittableRandom random =
            new SplittableRandom(ThreadLocalRandom.current().nextLong());
    private final DiscreteSampler zipfRanks;
    private final AtomicIntegerArray pendingConditionalCounts = new AtomicIntegerArray(CONDITIONAL_KEY_STRIPES);

    LoadGenerator(RunContext run, Phase phase, DataConnection connection, LoadStatistics statistics) {
        this.run = run;
        this.phase = phase;
        this.connection = connection;
        this.statistics = statistics;
        UniformRandomProvider provider = random::nextLong;
        zipfRanks = RejectionInversionZipfSampler.of(provider, run.getKeys().getZipfKeyCount(), phase.zipfExponent());
    }

    /** Sends at a fixed rate, however slowly the cluster answers, and times each operation from its scheduled send. */
    void runOpenLoop(double writeRate, BooleanSupplier isFinished) {
        Semaphore permits = new Semaphore(MAX_PENDING_OPERATIONS);
        double intervalNs = 1e9 / (writeRate * (1 + phase.readsPerWrite()));
        long startNs = RunClock.getNowNs();
        for (long count = 0; !isFinished.getAsBoolean(); count++) {
            long scheduledNs = startNs + (long) (count * intervalNs);
            RunClock.sleepUntil(scheduledNs);
            if (permits.tryAcquire()) {
                sendOperation(scheduledNs, permits);
            } else {
                statistics.recordError("not sent: " + MAX_PENDING_OPERATIONS + " operations were pending");
            }
        }
        permits.acquireUninterruptibly(MAX_PENDING_OPERATIONS);
    }

    void runClosedLoop(int concurrency, BooleanSupplier isFinished) {
        Semaphore permits = new Semaphore(concurrency);
        while (!isFinished.getAsBoolean()) {
            permits.acquireUninterruptibly();
            sendOperation(RunClock.getNowNs(), permits);
        }
        permits.acquireUninterruptibly(concurrency);
    }

    private void sendOperation(long scheduledNs, Semaphore permits) {
        boolean isWrite = random.nextDouble() * (1 + phase.readsPerWrite()) < 1;
        OperationType plainType = isWrite ? OperationType.SET : OperationType.GET;
        IntFunction<Consumer<DataResult>> callbacks = key -> result -> {
            statistics.recordResult(isWrite, key, scheduledNs, result);
            permits.release();
        };
        if (random.nextDouble() >= phase.movingFraction()) {
            boolean isInsert = isWrite && random.nextDouble() < phase.insertFraction();
            int key = isInsert ? run.getKeys().createInsertKey() : zipfRanks.sample() - 1;
            run.recorder().sendOperation(connection, plainType, key, callbacks.apply(key));
            return;
        }
        int chunk = run.moves().chooseChunk(random);
        int stripe = chunk % CONDITIONAL_KEY_STRIPES;
        if (random.nextBoolean() || pendingConditionalCounts.get(stripe) >= MAX_PENDING_PER_CONDITIONAL_KEY) {
            int key = run.getKeys().getPlainKey(chunk);
            run.recorder().sendOperation(connection, plainType, key, callbacks.apply(key));
            return;
        }
        pendingConditionalCounts.incrementAndGet(stripe);
        int key = run.getKeys().getConditionalKey(chunk);
        run.recorder()
                .sendOperation(
                        connection,
                        chooseConditionalType(isWrite),
                        key,
                        callbacks.apply(key).andThen(result -> pendingConditionalCounts.decrementAndGet(stripe)));
    }

    private OperationType chooseConditionalType(boolean isWrite) {
        if (isWrite) {
            return CONDITIONAL_WRITES.get(random.nextInt(CONDITIONAL_WRITES.size()));
        }
        return random.nextBoolean() ? OperationType.GET : OperationType.EXISTS;
    }
}
