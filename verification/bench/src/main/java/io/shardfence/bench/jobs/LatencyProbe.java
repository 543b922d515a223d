package io.shardfence.bench.jobs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardfence.api.data.ShardfenceClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** Open-loop writes, each timed from the instant at which it was due. */
final class LatencyProbe {
    static final String KEY_PREFIX = "probe:";

    /** The probe overwrites few keys, so that it adds almost nothing to an incremental backup. */
    private static final int KEY_COUNT = 256;

    private static final int WARM_UP_ROUND_COUNT = 1_000;
    private static final int WARM_UP_WRITES_PER_ROUND = 32;

    record Sample(long dueUnixMs, long latencyUs, boolean failed) {}

    private volatile boolean enabled = true;

    /** Has the client's write path compiled, and that of the servers which own chunks, as in processes that have run for a while. */
    static void warmUp(ShardfenceClient client) {
        for (int round = 0; round < WARM_UP_ROUND_COUNT; round++) {
            LongStream.range(0, WARM_UP_WRITES_PER_ROUND)
                    .mapToObj(index -> writeRow(client, index))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** Writes until {@code control} ends. Its byte '0' pauses the writes, and '1' resumes them. */
    List<Sample> runProbe(ShardfenceClient client, int writesPerSecond, InputStream control) {
        CompletableFuture<Void> controlReader = CompletableFuture.runAsync(() -> readControl(control));
        Queue<CompletableFuture<Sample>> samples = new ConcurrentLinkedQueue<>();
        long startUnixMs = System.currentTimeMillis();
        long startNs = System.nanoTime();
        for (long index = 0; !controlReader.isDone(); index++) {
            long offsetNs = TimeUnit.SECONDS.toNanos(index) / writesPerSecond;
            long dueNs = startNs + offsetNs;
            while (System.nanoTime() < dueNs) {
                LockSupport.parkNanos(dueNs - System.nanoTime());
            }
            if (enabled) {
                samples.add(writeRow(client, index)
                        .handle((result, error) -> new Sample(
                                startUnixMs + TimeUnit.NANOSECONDS.toMillis(offsetNs),
                                TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNs),
                                error != null)));
            }
        }
        controlReader.join();
        return samples.stream().map(CompletableFuture::join).toList();
    }

    private static CompletableFuture<Void> writeRow(ShardfenceClient client, long index) {
        return client.set(
                (KEY_PREFIX + index % KEY_COUNT).getBytes(US_ASCII),
                PaymentRows.createValue(index, 0).getBytes(US_ASCII));
    }

    private void readControl(InputStream control) {
        try {
            for (int command = control.read(); command >= 0; command = control.read()) {
                enabled = command == '1';
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
