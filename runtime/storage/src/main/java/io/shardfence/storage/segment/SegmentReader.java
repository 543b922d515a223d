package io.shardfence.storage.segment;

import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads segments on a thread of its own. Each caller has one read pending at most, which bounds the queue. */
final class SegmentReader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

    private final Executor logicExecutor;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(task -> {
        Thread created = new Thread(task, "shardfence-log-reader");
        created.setDaemon(true);
        return created;
    });
    private volatile boolean closed;

    /** Where an entry is. {@code unwrittenRecord} is set if it may not have reached its file yet. */
    record Source(
            Segment segment,
            long location,
            int size,
            @Nullable LogRecord unwrittenRecord) {}

    SegmentReader(Executor logicExecutor) {
        this.logicExecutor = logicExecutor;
    }

    /** Waits for the disk. */
    static List<LogRecord> readRecords(List<Source> sources) {
        List<LogRecord> records = new ArrayList<>();
        while (records.size() < sources.size()) {
            Source first = sources.get(records.size());
            if (first.unwrittenRecord() != null) {
                records.add(first.unwrittenRecord());
            } else {
                readFromFile(first.segment(), sources, records);
            }
        }
        return records;
    }

    void readRecords(List<Source> sources, Consumer<List<LogRecord>> onRecords) {
        runTask(sources.stream().map(Source::segment).distinct().toList(), () -> readRecords(sources), onRecords);
    }

    /** {@code segment} must be sealed on the disk. */
    void writeSummary(Segment segment, Runnable onFinished) {
        Callable<Boolean> task = () -> {
            try {
                SegmentSummary.write(segment);
            } catch (IOException e) {
                LOG.warn("cannot summarize {}, so the next start reads all of it: {}", segment.path, e.toString());
            }
            return true;
        };
        runTask(List.of(segment), task, unused -> onFinished.run());
    }

    @Override
    public void close() {
        closed = true;
        thread.shutdown();
        try {
            thread.awaitTermination(Long.MAX_VALUE, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Adds to {@code records} the next of {@code sources}, for as long as they are in the file of {@code segment}. */
    private static void readFromFile(Segment segment, List<Source> sources, List<LogRecord> records) {
        try (FileChannel channel = FileChannel.open(segment.path)) {
            for (Source source : sources.subList(records.size(), sources.size())) {
                if (source.segment().number != segment.number || source.unwrittenRecord() != null) {
                    break;
                }
                records.add(segment.readRecord(channel, source.location(), source.size()));
            }
        } catch (IOException e) {
            throw new StorageException("cannot read " + segment.path, e);
        }
    }

    private <T> void runTask(List<Segment> segments, Callable<T> task, Consumer<T> onResult) {
        if (closed) {
            return;
        }
        segments.forEach(segment -> segment.readerCount++);
        thread.execute(() -> {
            try {
                if (!closed) {
                    T result = task.call();
                    logicExecutor.execute(() -> {
                        segments.forEach(segment -> segment.readerCount--);
                        if (!closed) {
                            onResult.accept(result);
                        }
                    });
                }
            } catch (Throwable failure) {
                logicExecutor.execute(() -> {
                    throw StorageException.forFailure("the log reader failed", failure);
                });
            }
        });
    }
}
