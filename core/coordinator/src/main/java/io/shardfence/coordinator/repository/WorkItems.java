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

    private final StagedDriver driver;
    private final int itemCount;
    private final IntConsumer onItemLogged;
    private final Runnable onAllLogged;
    private final Map<Integer, JobProgress> unloggedItems = new TreeMap<>();
    private final long[] runningByteCounts;
    private long runningByteCount;
    private long lastChangeMs;
    private long nextLogMs;

    WorkItems(StagedDriver driver, int itemCount, IntConsumer onItemLogged, Runnable onAllLogged) {
        this.driver = driver;
        this.itemCount = itemCount;
        this.onItemLogged = onItemLogged;
        this.onAllLogged = onAllLogged;
        runningByteCounts = new long[itemCount];
        lastChangeMs = driver.context.getNowMs();
    }

    void startItems(IntConsumer starter) {
        startItems(starter, () -> {});
    }

    void startItems(IntConsumer starter, Runnable onAllStarted) {
        BitSet finished = driver.job.getFinishedItems();
        driver.continueWith(this::logFinishedItems);
        driver.getScope()
                .forEachIndex(
                        itemCount, item -> (finished.get(item) ? onItemLogged : starter).accept(item), onAllStarted);
    }

    /** Returns the time since any item last advanced, or the job last waited for a new token. */
    long getIdleMs() {
        if (driver.job.hasExpiredToken()) {
            lastChangeMs = driver.context.getNowMs();
        }
        return driver.context.getNowMs() - lastChangeMs;
    }

    void recordProgress(int item, long byteCount) {
        if (byteCount != runningByteCounts[item]) {
            runningByteCount += byteCount - runningByteCounts[item];
            runningByteCounts[item] = byteCount;
            lastChangeMs = driver.context.getNowMs();
        }
    }

    void finishItem(int item, long rowCount, long byteCount) {
        recordProgress(item, byteCount);
        lastChangeMs = driver.context.getNowMs();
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
                onItemLogged.accept(item);
            }
        }
        logFinishedItems();
    }
}
