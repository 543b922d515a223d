package io.shardfence.bench.jobs;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes the rows to import, and compares an export with the rows that the cluster must hold. */
final class RowFiles {
    record Row(String key, String value) {}

    record Size(int rowCount, long logicalBytes) {}

    private record ExportCheck(BitSet seenIndexes, long mismatchCount) {}

    private static final ObjectMapper JSON = new ObjectMapper();

    private RowFiles() {}

    /** Writes JSON Lines until the keys and values have {@code minLogicalBytes}. */
    static Size writeRows(Path file, long minLogicalBytes) throws IOException {
        int rowCount = 0;
        long logicalBytes = 0;
        try (SequenceWriter output = JSON.writer()
                .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                .withRootValueSeparator("\n")
                .writeValues(file.toFile())) {
            for (; logicalBytes < minLogicalBytes; rowCount++) {
                Row row = new Row(PaymentRows.createKey(rowCount), PaymentRows.createValue(rowCount, 0));
                output.write(row);
                logicalBytes += row.key().length() + row.value().length();
            }
        }
        return new Size(rowCount, logicalBytes);
    }

    /**
     * Counts the rows of {@code exports} that are wrong, repeated, unexpected or missing after {@code changes}. Each export is read on
     * its own thread.
     */
    static long countMismatches(List<InputStream> exports, int rowCount, List<RowChange> changes) {
        List<CompletableFuture<ExportCheck>> checks = exports.stream()
                .map(export -> CompletableFuture.supplyAsync(
                        () -> checkExport(export, rowCount, changes), task -> new Thread(task).start()))
                .toList();
        BitSet seenIndexes = new BitSet(rowCount);
        long mismatchCount = 0;
        for (CompletableFuture<ExportCheck> future : checks) {
            ExportCheck check = future.join();
            int countWithoutRepeats =
                    seenIndexes.cardinality() + check.seenIndexes().cardinality();
            seenIndexes.or(check.seenIndexes());
            mismatchCount += check.mismatchCount() + countWithoutRepeats - seenIndexes.cardinality();
        }
        for (int index = seenIndexes.nextClearBit(0); index < rowCount; index = seenIndexes.nextClearBit(index + 1)) {
            if (createExpectedValue(index, changes).isPresent()) {
                mismatchCount++;
            }
        }
        return mismatchCount;
    }

    private static ExportCheck checkExport(InputStream export, int rowCount, List<RowChange> changes) {
        BitSet seenIndexes = new BitSet(rowCount);
        long mismatchCount = 0;
        try (MappingIterator<Row> rows = JSON.readerFor(Row.class).readValues(export)) {
            while (rows.hasNextValue()) {
                Row row = rows.nextValue();
                if (row.key().startsWith(LatencyProbe.KEY_PREFIX)) {
                    continue;
                }
                int index = PaymentRows.parseRowIndex(row.key());
                if (index >= rowCount
                        || seenIndexes.get(index)
                        || !createExpectedValue(index, changes).equals(Optional.of(row.value()))) {
                    mismatchCount++;
                }
                seenIndexes.set(index);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ExportCheck(seenIndexes, mismatchCount);
    }

    private static Optional<String> createExpectedValue(int rowIndex, List<RowChange> changes) {
        for (int changeIndex = changes.size() - 1; changeIndex >= 0; changeIndex--) {
            if (changes.get(changeIndex).affectsRow(rowIndex)) {
                return changes.get(changeIndex).createValue(rowIndex);
            }
        }
        return Optional.of(PaymentRows.createValue(rowIndex, 0));
    }
}
