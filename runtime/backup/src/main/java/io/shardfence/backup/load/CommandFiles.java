package io.shardfence.backup.load;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.FileRange;
import io.shardfence.protocol.wire.ServeFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's view of the files that a command serves. A server cannot connect to a command, so the command polls for reads, and each poll
 * carries the answers to earlier ones. See {@link FileServer}. Thread-safe.
 */
final class CommandFiles {
    /** One poll carries at most this many bytes, which fits a client's largest message. */
    static final int MAX_POLL_BYTES = 1 << 20;

    private static final int MIN_POLL_BYTES = 8 << 10;

    private static final long POLL_TIMEOUT_MS = 1_000;
    /** A read is offered again after this time, because the reply that carried it may be lost. */
    private static final long REPEAT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long READ_TIMEOUT_SECONDS = 10;
    private static final int MAX_POLL_COUNT = 64;

    static final String SILENCE_MESSAGE = "the command that serves the rows has not answered within "
            + READ_TIMEOUT_SECONDS + " s; it must run until the job has ended, and reach every server";

    private final Map<Long, Read> reads = new LinkedHashMap<>();
    private final Map<Long, Poll> polls = new LinkedHashMap<>();

    private final LongSupplier clockNs;

    /**
     * The present limit of one poll. All polls of all servers share the command's link, so it follows the time that answers take. Otherwise
     * a slow link would deliver none within its timeout.
     */
    private int pollByteCount = MIN_POLL_BYTES;

    private long receivedByteCount;

    private record Poll(String sourceId, Consumer<List<FileRange>> onReads) {}

    private final class Read {
        final String sourceId;
        final FileRange range;
        final CompletableFuture<FileRange> answer = new CompletableFuture<>();
        final long startTimeNs = clockNs.getAsLong();
        long offerTimeNs = startTimeNs;

        Read(String sourceId, FileRange range) {
            this.sourceId = sourceId;
            this.range = range;
        }
    }

    CommandFiles(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    /** {@code onReads} runs at most once, on any thread. */
    synchronized void addPoll(ServeFiles answers, Consumer<List<FileRange>> onReads) {
        for (FileRange answer : answers.getRangesList()) {
            Read read = reads.remove(answer.getReadId());
            if (read != null) {
                receivedByteCount += answer.getData().size();
                adaptPollSize(answer.getData().size(), clockNs.getAsLong() - read.startTimeNs);
                read.answer.complete(answer);
            }
        }
        if (polls.size() >= MAX_POLL_COUNT) {
            onReads.accept(List.of());
            return;
        }
        // A repetition of a poll replaces it, because the command takes only one reply.
        Poll poll = new Poll(answers.getSourceId(), onReads);
        polls.put(answers.getPollId(), poll);
        offerReads();
        CompletableFuture.delayedExecutor(POLL_TIMEOUT_MS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> expirePoll(answers.getPollId(), poll));
    }

    synchronized long getReceivedByteCount() {
        return receivedByteCount;
    }

    /** Blocks as {@link BlobReader.FileReader#readRange} does. */
    byte @Nullable [] readRange(String sourceId, String file, long offset, int maxBytes) throws IOException {
        ByteString bytes = ByteString.EMPTY;
        while (bytes.size() < maxBytes) {
            int length = Math.min(getPollByteCount(), maxBytes - bytes.size());
            FileRange answer = awaitAnswer(new Read(
                    sourceId,
                    FileRange.newBuilder()
                            .setReadId(ThreadLocalRandom.current().nextLong())
                            .setFile(file)
                            .setOffset(offset + bytes.size())
                            .setLength(length)
                            .build()));
            if (!answer.hasData()) {
                return null;
            }
            bytes = bytes.concat(answer.getData());
            if (answer.getData().size() < length) {
                break;
            }
        }
        return bytes.toByteArray();
    }

    /** Completes with an answer that the command has sent after this call, or with a TimeoutException. */
    CompletableFuture<FileRange> sendProbe(String sourceId) {
        return sendRead(new Read(
                sourceId,
                FileRange.newBuilder()
                        .setReadId(ThreadLocalRandom.current().nextLong())
                        .build()));
    }

    private FileRange awaitAnswer(Read read) throws IOException {
        try {
            return sendRead(read).get();
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException(SILENCE_MESSAGE, e);
        }
    }

    private synchronized CompletableFuture<FileRange> sendRead(Read read) {
        reads.put(read.range.getReadId(), read);
        offerReads();
        return read.answer.orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS).whenComplete((answer, failure) -> {
            synchronized (this) {
                reads.remove(read.range.getReadId());
                pollByteCount = failure == null ? pollByteCount : MIN_POLL_BYTES;
            }
        });
    }

    private synchronized int getPollByteCount() {
        return pollByteCount;
    }

    /** An answer that comes later than {@link #REPEAT_DELAY_NS} has been requested twice, which loads the link further. */
    private void adaptPollSize(int answerByteCount, long durationNs) {
        if (durationNs >= REPEAT_DELAY_NS) {
            pollByteCount = Math.max(MIN_POLL_BYTES, pollByteCount - answerByteCount / 2);
        } else {
            pollByteCount = Math.min(MAX_POLL_BYTES, pollByteCount + answerByteCount / 8);
        }
    }

    private void offerReads() {
        long nowNs = clockNs.getAsLong();
        for (Iterator<Poll> iterator = polls.values().iterator(); iterator.hasNext(); ) {
            Poll poll = iterator.next();
            List<FileRange> offered = new ArrayList<>();
            int byteCount = 0;
            for (Read read : reads.values()) {
                if (read.sourceId.equals(poll.sourceId())
                        && nowNs - read.offerTimeNs >= 0
                        && (byteCount == 0 || byteCount + read.range.getLength() <= pollByteCount)) {
                    read.offerTimeNs = nowNs + REPEAT_DELAY_NS;
                    byteCount += read.range.getLength();
                    offered.add(read.range);
                }
            }
            if (!offered.isEmpty()) {
                iterator.remove();
                poll.onReads().accept(offered);
            }
        }
    }

    private synchronized void expirePoll(long pollId, Poll poll) {
        if (polls.remove(pollId, poll)) {
            poll.onReads().accept(List.of());
        }
    }
}
