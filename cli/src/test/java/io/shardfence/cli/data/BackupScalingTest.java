package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.RowSelection;
import io.shardfence.backup.load.TableSizeEstimator;
import io.shardfence.backup.repository.BackupExport;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.BlobReader;
import io.shardfence.backup.repository.RunWriter;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BuiltTable;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.TableSpec;
import io.shardfence.shard.state.TableBuild;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads and estimates of backups with large tags or many layers. The values do not compress. */
class BackupScalingTest {
    private static final int VALUE_BYTES = 1_024;

    private final Random random = new Random(1);
    private final AtomicLong readByteCount = new AtomicLong();
    private TemporaryBackup files;

    @BeforeEach
    void createFiles(@TempDir Path directory) throws IOException {
        files = new TemporaryBackup(directory);
    }

    @AfterEach
    void closeFiles() throws IOException {
        files.close();
    }

    @Test
    void tableFilesOfOneTagReadAboutAsMuchAsThoseOfUntaggedRows() throws IOException {
        long untaggedByteCount = countBuildReadBytes("merchant:");

        long taggedByteCount = countBuildReadBytes("{merchant}:");

        assertThat(taggedByteCount).isLessThan(2 * untaggedByteCount);
    }

    /** The tags lie all at the beginning, or all at the end, of the sixteenths of the positions. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sizeEstimateIsIndependentOfThePositionsOfTags(boolean tagsAreSampled) throws Exception {
        List<ByteString> keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "{merchant" + index + "}:")
                .filter(tag ->
                        (Positions.hashKey(ByteString.copyFromUtf8(tag)) >>> 56 & 15) == (tagsAreSampled ? 0 : 15))
                .limit(40)
                .flatMap(tag -> createKeys(tag, 128).stream())
                .toList();
        BackupManifest manifest = writeLayer(keys, false);

        double sizeRatio = (double) TableSizeEstimator.estimateBytes(openBackup(manifest)) / keys.size() / VALUE_BYTES;

        assertThat(sizeRatio).isBetween(0.5, 1.5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"merchant:", "{merchant}:"})
    void sizeEstimateLeavesOutOverwrittenRows(String keyPrefix) throws Exception {
        List<ByteString> keys = createKeys(keyPrefix, 2_048);
        BackupManifest.Builder manifest = writeLayer(keys, false).toBuilder();
        for (int keyCount : List.of(2_048, 1_024, 512)) {
            manifest.addLayers(0, writeLayer(keys.subList(0, keyCount), true).getLayers(0));
        }

        double byteCount = TableSizeEstimator.estimateBytes(openBackup(manifest.build()));

        assertThat(byteCount / keys.size() / VALUE_BYTES).isBetween(0.8, 1.3);
    }

    /** The tag has several files in its first layer. Each read begins at a key that some layers lack. */
    @Test
    void readFromAKeyOfATagBeginsExactlyThere() throws Exception {
        List<ByteString> keys = createKeys("{merchant}:", 20_000).stream()
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList();
        BackupManifest manifest = writeLayer(keys.subList(1_000, 20_000), false).toBuilder()
                .addLayers(0, writeLayer(keys.subList(0, 2_000), true).getLayers(0))
                .build();
        BackupReader backup = openBackup(manifest);

        for (int index = 0; index < keys.size(); index += 331) {
            List<ByteString> readKeys = new ArrayList<>();
            backup.createRowReader().readRows(Positions.hashKey(keys.get(0)), keys.get(index), -1, (position, row) -> {
                readKeys.add(row.getKey());
                return readKeys.size() < 100;
            });

            assertThat(readKeys).isEqualTo(keys.subList(index, index + 100));
        }
    }

    @Test
    void exportOfKeysFromManyLayersReadsNoMoreThanTwoFullExports() throws Exception {
        int layerCount = 160;
        BackupManifest.Builder manifest = writeLayer(createKeys("base:", 60), false).toBuilder();
        for (int layer = 1; layer < layerCount; layer++) {
            manifest.addLayers(0, writeLayer(createKeys(layer + ":", 60), true).getLayers(0));
        }
        new BackupExport(openBackup(manifest.build()), RowSelection.selectPositions(0, -1))
                .readRows((key, value) -> {});
        long fullByteCount = readByteCount.getAndSet(0);
        List<ByteString> keys = createKeys("base:", 10);
        List<ByteString> exportedKeys = new ArrayList<>();

        new BackupExport(openBackup(manifest.build()), RowSelection.selectKeys(keys))
                .readRows((key, value) -> exportedKeys.add(key));

        assertThat(exportedKeys).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(readByteCount).hasValueLessThan(2 * fullByteCount);
    }

    /** Builds the table files of one chunk in turn, as a restore does. */
    private long countBuildReadBytes(String keyPrefix) throws IOException {
        List<ByteString> keys = createKeys(keyPrefix, 16_384);
        BackupManifest manifest = writeLayer(keys, false);
        TableSpec.Builder spec = TableSpec.newBuilder()
                .addRanges(ChunkSpace.createRange(0, 1))
                .setChunkCount(1)
                .setLastPosition(-1)
                .setKeyPrefix(ByteString.copyFromUtf8("prefix"))
                .setMaxSampleEntryCount(16)
                .setMaxFileBytes(512 * VALUE_BYTES);
        long rowCount = 0;
        BuiltTable table;
        do {
            TableBuild build = new TableBuild(spec.build(), FakeStateStore.createEmpty(new FakeScheduler(1)));
            build.runTask(openBackup(manifest).createRowReader());
            table = build.publishResult();
            rowCount += table.getRowCount();
            spec.setFrom(table.getNext());
        } while (table.hasNext());
        assertThat(rowCount).isEqualTo(keys.size());
        return readByteCount.getAndSet(0);
    }

    private static List<ByteString> createKeys(String prefix, int keyCount) {
        return IntStream.range(0, keyCount)
                .mapToObj(index -> ByteString.copyFromUtf8(prefix + index))
                .toList();
    }

    private BackupManifest writeLayer(List<ByteString> keys, boolean isIncremental) throws IOException {
        RunWriter run = files.createRun();
        Comparator<ByteString> positionOrder =
                Comparator.comparing(key -> Positions.hashKey(key), Long::compareUnsigned);
        for (ByteString key : keys.stream()
                .sorted(positionOrder.thenComparing(ByteString.unsignedLexicographicalComparator()))
                .toList()) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            run.addRow(
                    Positions.hashKey(key),
                    Row.newBuilder()
                            .setKey(key)
                            .setValue(ByteString.copyFrom(value))
                            .build());
        }
        PartSummary part = files.writePart(List.of(ChunkSpace.createRange(0, 1)), List.of(run.finishRun())).toBuilder()
                .setIncremental(isIncremental)
                .build();
        return files.writeManifest(1, List.of(part));
    }

    private BackupReader openBackup(BackupManifest manifest) throws IOException {
        return new BackupReader(
                BlobReader.createUnencrypted((name, offset, maxBytes) -> {
                    readByteCount.addAndGet(maxBytes);
                    return files.readRange(name, offset, maxBytes);
                }),
                manifest);
    }
}
