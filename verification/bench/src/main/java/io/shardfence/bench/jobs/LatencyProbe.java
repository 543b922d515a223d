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

/** Open-loop writes, each timed from the instant at which it was due. */
final class LatencyProbe {
    static final String KEY_PREFIX = "probe:";

    /** The probe overwrites few keys, so that it adds almost nothing to an incremental backup. */
    private static final int KEY_COUNT = 256;

    record Sample(long dueUnixMs, long latencyUs, boolean failed) {}

    private volatile boolean enabled = true;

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
                samples.add(client.set(
                                (KEY_PREFIX + index % KEY_COUNT).getBytes(US_ASCII),
                                PaymentRows.createValue(index, 0).getBytes(US_ASCII))
                        .handle((result, error) -> new Sample(
                                startUnixMs + TimeUnit.NANOSECONDS.toMillis(offsetNs),
                                TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNs),
                                error != null)));
            }
        }
        controlReader.join();
        return samples.stream().map(CompletableFuture::join).toList();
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
