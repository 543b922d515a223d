package io.shardfence.bench;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The JSON lines of {@code --event-log}, with which another program can merge the latencies of several loaders and relate
 * them to its own phases and faults. Times are Unix seconds. Thread-safe.
 */
final class EventLog implements AutoCloseable {
    /** Each latency bucket is 5% wider than the one before. */
    private static final double BUCKET_RATIO = 1.05;

    /** The slowest write of a window. */
    record SlowWrite(long scheduledNs, long latencyUs, long position) {}

    private final JsonMapper mapper = new JsonMapper();
    private final Writer writer;

    /** Discards all events if {@code path} is null. */
    EventLog(@Nullable Path path) {
        try {
            writer = path == null ? Writer.nullWriter() : Files.newBufferedWriter(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create --event-log " + path + ": " + e, e);
        }
    }

    void recordWindow(long endNs, Histogram writesUs, long failureCount, @Nullable SlowWrite slowest) {
        Map<Long, Long> countsByUs = new TreeMap<>();
        writesUs.recordedValues()
                .forEach(value -> countsByUs.merge(
                        roundUpToBucket(value.getValueIteratedTo()), value.getCountAtValueIteratedTo(), Long::sum));
        Map<String, Object> event = new TreeMap<>(
                Map.of("type", "writes", "time", endNs / 1e9, "counts_by_us", countsByUs, "failures", failureCount));
        if (slowest != null) {
            event.put("slowest_sent", slowest.scheduledNs() / 1e9);
            event.put("slowest_ms", slowest.latencyUs() / 1e3);
            event.put("slowest_position", HexFormat.of().toHexDigits(slowest.position()));
        }
        writeEvent(event);
    }

    void recordCommand(CommandRecorder.Call call, int moveCount) {
        writeEvent(Map.of(
                "type",
                call.command().hasAbort() ? "abort" : "stop",
                "id",
                call.command().getId(),
                "time",
                call.invokeNs() / 1e9,
                "ms",
                (call.completeNs() - call.invokeNs()) / 1e6,
                "ok",
                call.isOk(),
                "commit_time",
                call.reply().getOutcome().getTimeUs() / 1e6,
                "move_count",
                moveCount));
    }

    private static long roundUpToBucket(long latencyUs) {
        return Math.round(Math.pow(
                BUCKET_RATIO, Math.ceil(Math.log((double) Math.max(1, latencyUs)) / Math.log(BUCKET_RATIO))));
    }

    private synchronized void writeEvent(Map<String, Object> event) {
        try {
            writer.append(mapper.writeValueAsString(event)).append('\n').flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write --event-log: " + e, e);
        }
    }

    @Override
    public synchronized void close() {
        try {
            writer.close();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write --event-log: " + e, e);
        }
    }
}
