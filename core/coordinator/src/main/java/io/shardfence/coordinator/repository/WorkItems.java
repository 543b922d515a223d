package io.shardfence.coordinator.repository;

import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobStep;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/** The work items of one stage. It starts those that the log does not list as finished, and logs the others in batches. */
final class WorkItems {
    private static final long LOG_INTERVAL_MS = 500;
    private static final String IDLE_RECORD = "idle";

    private final StagedDriver driver;
    private final int itemCount;
    private final IntConsumer onItemLogged;
    private final Runnable onAllLogged;
    private final Map<Integer, JobProgress> unloggedItems = new TreeMap<>();
    private final long[] runningByteCounts;
    /** The items of which this leader has had a report. */
    private final BitSet reportedItems = new BitSet();

    private long runningByteCount;
    private boolean hasAdvanced;
    private long nextLogMs;

    WorkItems(StagedDriver driver, int itemCount, IntConsumer onItemLogged, Runnable onAllLogged) {
        this.driver = driver;
        this.itemCount = itemCount;
        this.onItemLogged = onItemLogged;
        this.onAllLogged = onAllLogged;
        runningByteCounts = new long[itemCount];
    }

    /** Returns the id for the record of the item's {@link RemoteWork}. It is removed once the item is logged. */
    static String getRecordId(int item) {
        return "item-" + item;
    }

    void startItems(IntConsumer starter) {
        startItems(starter, () -> {});
    }

    void startItems(IntConsumer starter, Runnable onAllStarted) {
        BitSet finished = driver.job.getFinishedItems();
        driver.continueWith(this::logFinishedItems);
        driver.getScope()
                .forEachIndex(
                        itemCount,
                        item -> {
                            if (finished.get(item)) {
                                releaseItem(item);
                            } else {
                                starter.accept(item);
                            }
                        },
                        onAllStarted);
    }

    /** Returns the time since any item last advanced, or the job last waited for a new token. */
    long measureIdleMs() {
        JobProgress logged = driver.job.getDescription().getProgress();
        long idleMs = driver.records.measureIdleMs(
                IDLE_RECORD,
                logged.getItemsDone() + logged.getBytesDone() + runningByteCount,
                hasAdvanced || driver.job.hasExpiredToken());
        hasAdvanced = false;
        return idleMs;
    }

    void recordProgress(int item, long byteCount) {
        hasAdvanced |= reportedItems.get(item) && byteCount != runningByteCounts[item];
        reportedItems.set(item);
        runningByteCount += byteCount - runningByteCounts[item];
        runningByteCounts[item] = byteCount;
    }

    void finishItem(int item, long rowCount, long byteCount) {
        recordProgress(item, byteCount);
        hasAdvanced = true;
        unloggedItems.put(
                item,
                JobProgress.newBuilder()
                        .setRowsDone(rowCount)
                        .setBytesDone(byteCount)
                        .build());
        driver.job.requestAdvance();
    }

    private void logFinishedItems() {
        JobProgress.Builder progress =
                driver.job.getDescription().getProgress().toBuilder().setItemsTotal(itemCount);
        if (progress.getItemsDone() == itemCount) {
            onAllLogged.run();
            return;
        }
        driver.continueWith(this::logFinishedItems);
        progress.setItemsDone(progress.getItemsDone() + unloggedItems.size());
        driver.job.setProgress(progress.clone()
                .setBytesDone(progress.getBytesDone() + runningByteCount)
                .build());
        long nowMs = driver.context.getNowMs();
        if (!unloggedItems.isEmpty() && (nowMs >= nextLogMs || progress.getItemsDone() == itemCount)) {
            nextLogMs = nowMs + LOG_INTERVAL_MS;
            for (JobProgress item : unloggedItems.values()) {
                progress.setRowsDone(progress.getRowsDone() + item.getRowsDone())
                        .setBytesDone(progress.getBytesDone() + item.getBytesDone());
            }
            List<Integer> items = List.copyOf(unloggedItems.keySet());
            driver.job.logStep(JobStep.newBuilder().addAllFinishedItems(items).setProgress(progress));
            driver.continueWith(() -> onStepApplied(items));
        }
    }

    /** A pause may have refused the step, which is then logged again. */
    private void onStepApplied(List<Integer> items) {
        if (driver.job.getFinishedItems().get(items.get(0))) {
            for (int item : items) {
                unloggedItems.remove(item);
                recordProgress(item, 0);
                releaseItem(item);
            }
        }
        logFinishedItems();
    }

    private void releaseItem(int item) {
        driver.records.removeRecord(getRecordId(item));
        onItemLogged.accept(item);
    }
}
