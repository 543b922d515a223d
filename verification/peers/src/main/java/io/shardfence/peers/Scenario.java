package io.shardfence.peers;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** What every store goes through: load the rows, write to them, move some while writing, and read all of them back. */
record Scenario(Rows rows, int rowsMib, int replicaCount, int writeRate, int basePort) {
    private static final Duration WARM_UP = Duration.ofSeconds(5);
    private static final Duration REFERENCE_PERIOD = Duration.ofSeconds(5);
    /** Long enough for the flushes and log writes that a move leaves behind to begin, but not for all compactions. */
    private static final Duration OBSERVATION = Duration.ofSeconds(3);

    private static final int BATCH_ROWS = 512;
    private static final int ROWS_PER_MIB = (1 << 20) / Rows.VALUE_BYTES;

    record Report(
            String version,
            double movedMib,
            double seconds,
            double stoppedP99Ms,
            double movingP99Ms,
            double longestWriteMs,
            double cpuSecondsPerGib,
            double writtenBytesPerByte,
            long wrongRowCount) {
        static final String HEADER =
                "MiB/s  moved MiB  p99 ms: stopped  moving  longest  CPU-s/GiB  writes/byte  wrong rows";

        String formatColumns() {
            return String.format(
                    Locale.ROOT,
                    "%5.0f  %9.0f  %15.1f  %6.1f  %7.0f  %9.1f  %11.1f  %10d  %s",
                    movedMib / seconds,
                    movedMib,
                    stoppedP99Ms,
                    movingP99Ms,
                    longestWriteMs,
                    cpuSecondsPerGib,
                    writtenBytesPerByte,
                    wrongRowCount,
                    version);
        }
    }

    private record Usage(double seconds, double cpuSeconds, double writtenBytes) {
        static Usage readUsage(Workspace workspace) throws Exception {
            return new Usage(
                    System.nanoTime() / 1e9, workspace.readCpuSeconds(), (double) workspace.readWrittenBytes());
        }

        Usage subtractUsage(Usage other, double factor) {
            return new Usage(
                    seconds - factor * other.seconds,
                    cpuSeconds - factor * other.cpuSeconds,
                    writtenBytes - factor * other.writtenBytes);
        }
    }

    int getServerCount() {
        return 2 * replicaCount;
    }

    Report runScenario(Store store, Workspace workspace) throws Exception {
        String version = store.startCluster();
        forEachBatch(store::loadRows);
        store.finishLoad();
        waitUntilQuiet(workspace);
        WriteHistory history = new WriteHistory(rows);
        try (WriteLoad load = new WriteLoad(store, history, rowsMib * ROWS_PER_MIB, writeRate)) {
            writeFor(load, WARM_UP);
            Usage beforeReference = Usage.readUsage(workspace);
            WriteLoad.Result<?> stopped = writeFor(load, REFERENCE_PERIOD);
            Usage beforeMove = Usage.readUsage(workspace);
            WriteLoad.Result<Double> moving = load.runBeside(store::moveRows);
            double seconds = System.nanoTime() / 1e9 - beforeMove.seconds();
            store.finishMove();
            writeFor(load, OBSERVATION);
            Usage reference = beforeMove.subtractUsage(beforeReference, 1);
            Usage gross = Usage.readUsage(workspace).subtractUsage(beforeMove, 1);
            Usage net = gross.subtractUsage(reference, gross.seconds() / reference.seconds());
            double movedMib = moving.value() * rowsMib;
            return new Report(
                    version,
                    movedMib,
                    seconds,
                    stopped.latenciesUs().getValueAtPercentile(99) / 1e3,
                    moving.latenciesUs().getValueAtPercentile(99) / 1e3,
                    moving.latenciesUs().getMaxValue() / 1e3,
                    net.cpuSeconds() / (movedMib / 1_024),
                    net.writtenBytes() / (movedMib * (1 << 20)) / replicaCount,
                    countWrongRows(store, history));
        }
    }

    /** Waits until the compactions of the load have ended, which is when the servers write under 16 MiB/s. */
    private static void waitUntilQuiet(Workspace workspace) {
        Polling.waitUntil("the end of background writes", () -> {
            long byteCount = workspace.readWrittenBytes();
            Thread.sleep(2_000);
            return workspace.readWrittenBytes() - byteCount < 32 << 20;
        });
    }

    private static WriteLoad.Result<?> writeFor(WriteLoad load, Duration duration) throws Exception {
        return load.runBeside(() -> {
            Thread.sleep(duration.toMillis());
            return duration;
        });
    }

    private long countWrongRows(Store store, WriteHistory history) {
        LongAdder wrongCount = new LongAdder();
        forEachBatch((firstRow, endRow) -> {
            List<byte[]> values = store.readRows(firstRow, endRow);
            wrongCount.add(IntStream.range(firstRow, endRow)
                    .filter(row -> !history.isCurrent(row, values.get(row - firstRow)))
                    .count());
        });
        return wrongCount.sum();
    }

    private void forEachBatch(BiConsumer<Integer, Integer> action) {
        IntStream.range(0, rowsMib * ROWS_PER_MIB / BATCH_ROWS)
                .parallel()
                .map(batch -> batch * BATCH_ROWS)
                .forEach(firstRow -> Polling.retryAction(
                        "the batch at row " + firstRow, () -> action.accept(firstRow, firstRow + BATCH_ROWS)));
    }
}
