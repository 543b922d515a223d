package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import java.util.BitSet;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * One loader's share of {@code data.rows_mib}. The rows outlive the run: a manifest row in the cluster says how many
 * there are, and a later run writes only the missing ones. A row enters the history only when it is first used.
 */
final class PreloadedRows {
    private static final int PROGRESS_INTERVAL_ROWS = 1 << 20;

    private final RunContext run;
    private final Workload.DataShape data;
    private final ByteString manifestKey;
    private int storedRowCount;
    private long earlierInsertCount;

    PreloadedRows(RunContext run, Workload.DataShape data) {
        this.run = run;
        this.data = data;
        manifestKey = ByteString.copyFromUtf8("bench-rows:" + run.share().index());
    }

    /** Writes the rows that the cluster lacks, and returns their number. */
    int loadRows(BulkSender bulk) {
        readManifest(bulk);
        int firstRow = storedRowCount;
        storedRowCount = Math.max(firstRow, run.getKeys().getZipfKeyCount());
        run.progress()
                .accept(String.format(
                        Locale.ROOT, "found %,d rows, preloading %,d more", firstRow, storedRowCount - firstRow));
        bulk.sendToKeys("the preload", IntStream.range(firstRow, storedRowCount), (connection, row, callback) -> {
            reportProgress("preloading", row);
            connection.executeOperation(
                    OperationKind.OPERATION_KIND_SET,
                    run.getKeys().encodeKey(row),
                    run.values().encodeValue(row, ValueCodec.PRELOADED_VALUE_ID),
                    callback);
        });
        writeManifest(bulk);
        return storedRowCount - firstRow;
    }

    /** Reads {@code data.verify_percent} of the rows that are not among {@code usedKeys}, and returns their number. */
    int verifyRows(BulkSender bulk, BitSet usedKeys) {
        int[] rows = IntStream.range(0, run.getKeys().getZipfKeyCount())
                .filter(row -> row % 100 < data.verifyPercent() && !usedKeys.get(row))
                .toArray();
        bulk.sendToKeys(OperationType.FINAL_GET.name(), IntStream.of(rows), (connection, row, callback) -> {
            reportProgress("verifying", row);
            run.recorder().verifyUnusedRow(connection, row, callback);
        });
        return rows.length;
    }

    /** Returns the bytes of the values that all loaders have stored, assuming that each has stored as many as this one. */
    double getClusterBytes() {
        return (double) (storedRowCount + getInsertCount())
                * data.valueBytes()
                * run.share().count();
    }

    void writeManifest(BulkSender bulk) {
        String text = storedRowCount + " " + getInsertCount() + " " + describeValues();
        accessManifest(bulk, OperationKind.OPERATION_KIND_SET, ByteString.copyFromUtf8(text));
    }

    private void readManifest(BulkSender bulk) {
        DataResult result = accessManifest(bulk, OperationKind.OPERATION_KIND_GET, ByteString.EMPTY);
        if (result.status() != DataResult.Status.OK) {
            return;
        }
        String[] fields = result.value().toStringUtf8().split(" ", 3);
        if (!fields[2].equals(describeValues())) {
            throw new BenchException("the cluster's rows have " + fields[2] + ", but the workload has "
                    + describeValues() + "; use a new cluster");
        }
        storedRowCount = Integer.parseInt(fields[0]);
        earlierInsertCount = Long.parseLong(fields[1]);
    }

    private DataResult accessManifest(BulkSender bulk, OperationKind kind, ByteString value) {
        AtomicReference<DataResult> lastResult = new AtomicReference<>();
        bulk.sendToKeys(
                "the manifest's access",
                IntStream.of(0),
                (connection, unused, callback) -> connection.executeOperation(kind, manifestKey, value, result -> {
                    lastResult.set(result);
                    callback.accept(result);
                }));
        return Objects.requireNonNull(lastResult.get());
    }

    private long getInsertCount() {
        return earlierInsertCount + run.getKeys().getInsertCount();
    }

    private String describeValues() {
        return "value_bytes=" + data.valueBytes() + " and value_format="
                + data.valueFormat().name().toLowerCase(Locale.ROOT);
    }

    private void reportProgress(String activity, int row) {
        if (row > 0 && row % PROGRESS_INTERVAL_ROWS == 0) {
            run.progress().accept(String.format(Locale.ROOT, "%s row %,d", activity, row));
        }
    }
}
