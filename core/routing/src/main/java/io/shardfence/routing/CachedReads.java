package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.RouterThread;
import io.shardfence.protocol.env.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Answers a router thread's GETs from the row cache of its own server, if that leads their shards. The GETs of one turn cost the
 * logic thread one {@link ReadPermit} for each shard, and no message. Any other GET is sent as usual.
 */
final class CachedReads {
    /** A read whose permit takes about this long is sent as usual, where timeouts and failovers are handled. */
    static final long MAX_WAIT_MS = 50;

    /** A miss costs a second confirmation, so while most reads miss, only one of this many tries the cache. */
    private static final int SAMPLE_INTERVAL = 64;

    private static final int MAX_HIT_SURPLUS = 32;
    private static final int READ_OVERHEAD_BYTES = 128;
    private static final DataResult NO_ROW = new DataResult(DataResult.Status.NO_MATCH, ByteString.EMPTY, "");

    private final Environment env;
    private final RouterThread thread;
    private final ReadPermit.Source permitSource;
    private final DataOperations operations;
    private final DeferredTask requestTask;
    private final Int2ObjectLinkedOpenHashMap<Batch> openBatches = new Int2ObjectLinkedOpenHashMap<>();

    /** In order of their requests. */
    private final Set<Batch> waitingBatches = new LinkedHashSet<>();

    private List<ReadPermit> usedPermits = new ArrayList<>();
    private boolean isSweepScheduled;

    /** The recent hits less the recent misses. */
    private int hitSurplus = MAX_HIT_SURPLUS;

    private int skippedCount;

    /** This field and the next belong to the logic thread. */
    private List<Batch> answeredBatches = new ArrayList<>();

    private final DeferredTask answerTask;

    /** {@code maxValueBytes} is 0 for no limit. */
    record Read(ByteString key, long position, int maxValueBytes, long timeoutMs, Consumer<DataResult> callback) {}

    private static final class Batch {
        final int shard;
        final long startMs;
        final List<Read> reads = new ArrayList<>();
        ReadPermit permit = ReadPermit.REFUSED;

        Batch(int shard, long startMs) {
            this.shard = shard;
            this.startMs = startMs;
        }
    }

    CachedReads(
            Environment env,
            RouterThread thread,
            Scheduler logicScheduler,
            ReadPermit.Source permitSource,
            DataOperations operations) {
        this.env = env;
        this.thread = thread;
        this.permitSource = permitSource;
        this.operations = operations;
        this.requestTask = new DeferredTask(env.scheduler(), this::requestPermits);
        this.answerTask = new DeferredTask(logicScheduler, this::returnBatches);
    }

    /** Returns whether the next GET of a local shard should try the cache. */
    boolean shouldTryCache() {
        return hitSurplus >= 0 || (skippedCount = (skippedCount + 1) % SAMPLE_INTERVAL) == 0;
    }

    void addRead(int shard, Read read) {
        Batch batch = openBatches.get(shard);
        if (batch == null) {
            batch = new Batch(shard, env.scheduler().getNowMs());
            openBatches.put(shard, batch);
            operations.getAdmissionLimit().advanceInterval(batch.startMs);
            requestTask.request();
        }
        batch.reads.add(read);
        operations.getAdmissionLimit().onFirstAttemptAccepted();
    }

    private void requestPermits() {
        List<Batch> batches = new ArrayList<>(openBatches.values());
        openBatches.clear();
        waitingBatches.addAll(batches);
        long[][] positions = new long[batches.size()][];
        int readCount = 0;
        for (int batchIndex = 0; batchIndex < positions.length; batchIndex++) {
            List<Read> reads = batches.get(batchIndex).reads;
            positions[batchIndex] = new long[reads.size()];
            for (int index = 0; index < reads.size(); index++) {
                positions[batchIndex][index] = reads.get(index).position();
            }
            readCount += reads.size();
        }
        List<ReadPermit> countedPermits = usedPermits;
        usedPermits = new ArrayList<>();
        thread.sendToLogicThread(readCount * READ_OVERHEAD_BYTES, () -> {
            countedPermits.forEach(ReadPermit::countReads);
            for (int index = 0; index < positions.length; index++) {
                Batch batch = batches.get(index);
                permitSource.requestPermit(batch.shard, positions[index], permit -> onPermit(batch, permit));
            }
        });
        scheduleSweep();
    }

    /** Runs on the logic thread. The permits of a turn return together, so that a pipeline's replies leave in one write. */
    private void onPermit(Batch batch, ReadPermit permit) {
        batch.permit = permit;
        answeredBatches.add(batch);
        answerTask.request();
    }

    private void returnBatches() {
        List<Batch> batches = answeredBatches;
        answeredBatches = new ArrayList<>();
        thread.execute(() -> batches.forEach(batch -> finishBatch(batch, batch.permit)));
    }

    private void finishBatch(Batch batch, ReadPermit permit) {
        if (!waitingBatches.remove(batch)) {
            return;
        }
        usedPermits.add(permit);
        for (int index = 0; index < batch.reads.size(); index++) {
            Read read = batch.reads.get(index);
            ReadPermit.CachedRow row = permit.readRow(index, read.key(), read.maxValueBytes());
            if (row == null) {
                hitSurplus = Math.max(-MAX_HIT_SURPLUS, hitSurplus - 1);
                operations.getAdmissionLimit().onFirstAttemptWithdrawn();
                operations.sendRead(read, env.scheduler().getNowMs() - batch.startMs);
            } else {
                hitSurplus = Math.min(MAX_HIT_SURPLUS, hitSurplus + 1);
                operations.getAdmissionLimit().onFirstAttemptEnded();
                read.callback().accept(row.exists() ? new DataResult(DataResult.Status.OK, row.value(), "") : NO_ROW);
            }
        }
    }

    private void scheduleSweep() {
        if (!isSweepScheduled) {
            isSweepScheduled = true;
            env.scheduler().schedule(MAX_WAIT_MS / 2, this::sweepBatches);
        }
    }

    private void sweepBatches() {
        isSweepScheduled = false;
        long nowMs = env.scheduler().getNowMs();
        for (Batch batch : List.copyOf(waitingBatches)) {
            if (nowMs - batch.startMs >= MAX_WAIT_MS) {
                finishBatch(batch, ReadPermit.REFUSED);
            }
        }
        if (!waitingBatches.isEmpty() || !usedPermits.isEmpty()) {
            // Without open batches it only returns the used permits.
            requestPermits();
        }
    }
}
