package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ChangeConsumer;
import io.shardfence.api.backup.RowSelection;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupExportTest {
    private static final String DELETED = "deleted";
    private static final RowSelection ALL_ROWS = RowSelection.selectPositions(0, -1);

    private TemporaryBackup files;
    private final AtomicLong readByteCount = new AtomicLong();
    private final Set<Thread> readingThreads = ConcurrentHashMap.newKeySet();

    private record Backup(BackupManifest manifest, Map<String, String> rows) {}

    @BeforeEach
    void createFiles(@TempDir Path directory) throws IOException {
        files = new TemporaryBackup(directory);
    }

    @AfterEach
    void closeFiles() throws IOException {
        files.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void changesBetweenAnyTwoBackupsEqualTheDifferenceOfTheirRows(int seed) throws Exception {
        Random random = new Random(seed);
        List<Backup> backups = new ArrayList<>(List.of(addBackup(null, random, 3_000, 4, true)));
        for (int index = 0; index < 5; index++) {
            Backup base = backups.get(backups.size() - 1);
            backups.add(addBackup(base, random, random.nextBoolean() ? 5 : 600, 4, random.nextInt(5) == 0));
        }
        backups.add(addBackup(backups.get(2), random, 50, 8, true));
        Set<String> keys = new HashSet<>();
        random.ints(300, 0, 4_000).forEach(index -> keys.add(createKey(index)));
        RowSelection keySelection = RowSelection.selectKeys(
                keys.stream().map(ByteString::copyFromUtf8).toList());

        for (Backup backup : backups) {
            Backup base = backups.get(random.nextInt(backups.size()));
            expectExports(base, backup, ALL_ROWS, key -> true);
            expectExports(base, backup, keySelection, keys::contains);
            for (String prefix : List.of("key1", "{tag3}", "{tag3}1", "{tag")) {
                expectExports(
                        base,
                        backup,
                        RowSelection.selectPrefix(ByteString.copyFromUtf8(prefix)),
                        key -> key.startsWith(prefix));
            }
        }
    }

    @Test
    void readsLittleOfTheLayersThatBothBackupsShare() throws Exception {
        Random random = new Random(1);
        Backup base = addBackup(null, random, 40_000, 1, true);
        Backup backup = addBackup(base, random, 4, 1, false);
        new BackupExport(openBackup(base), ALL_ROWS).readRows((key, value) -> {});
        long fullByteCount = readByteCount.getAndSet(0);

        assertThat(readChanges(base, backup, ALL_ROWS)).isNotEmpty();
        assertThat(readByteCount).hasValueLessThan(fullByteCount / 4);
    }

    @Test
    void manyKeysAreReadOnSeveralThreadsAndStayInRowOrder() throws Exception {
        Random random = new Random(1);
        Backup base = addBackup(null, random, 3_000, 4, true);
        Backup backup = addBackup(base, random, 600, 4, false);
        RowSelection allKeys = RowSelection.selectKeys(IntStream.range(0, 4_000)
                .mapToObj(index -> ByteString.copyFromUtf8(createKey(index)))
                .toList());
        BackupReader reader = openBackup(backup);
        List<ByteString> expectedKeys = new ArrayList<>();
        List<ByteString> keys = new ArrayList<>();
        readingThreads.clear();

        new BackupExport(reader, allKeys).readRows((key, value) -> keys.add(key));

        assertThat(readingThreads).hasSizeGreaterThan(1);
        new BackupExport(reader, ALL_ROWS).readRows((key, value) -> expectedKeys.add(key));
        assertThat(keys).isEqualTo(expectedKeys);
        expectExports(base, backup, allKeys, key -> true);
    }

    @Test
    void bytesReadDoNotGrowWithTheKeyCount() throws Exception {
        Backup backup = addBackup(null, new Random(1), 600, 1, true);
        new BackupExport(openBackup(backup), ALL_ROWS).readRows((key, value) -> {});
        long fullByteCount = readByteCount.getAndSet(0);
        RowSelection keys = RowSelection.selectKeys(IntStream.range(0, 50_000)
                .mapToObj(index -> ByteString.copyFromUtf8("absent-" + index))
                .toList());

        new BackupExport(openBackup(backup), keys).readRows((key, value) -> {});

        assertThat(readByteCount).hasValueBetween(fullByteCount / 2, 16 * fullByteCount);
    }

    private void expectExports(Backup base, Backup backup, RowSelection selection, Predicate<String> isSelected)
            throws Exception {
        Map<String, String> rows = new HashMap<>();
        new BackupExport(openBackup(backup), selection)
                .readRows((key, value) -> assertThat(rows.put(key.toStringUtf8(), value.toStringUtf8()))
                        .isNull());
        Map<String, String> expectedRows = new HashMap<>(backup.rows());
        expectedRows.keySet().removeIf(isSelected.negate());
        assertThat(rows).isEqualTo(expectedRows);

        Map<String, String> expectedChanges = new HashMap<>();
        base.rows().keySet().forEach(key -> expectedChanges.put(key, DELETED));
        expectedChanges.putAll(backup.rows());
        expectedChanges
                .keySet()
                .removeIf(key -> !isSelected.test(key)
                        || Objects.equals(base.rows().get(key), backup.rows().get(key)));
        assertThat(readChanges(base, backup, selection)).isEqualTo(expectedChanges);
    }

    private Map<String, String> readChanges(Backup base, Backup backup, RowSelection selection) throws Exception {
        Map<String, String> changes = new HashMap<>();
        new BackupExport(openBackup(backup), selection).readChanges(openBackup(base), new ChangeConsumer() {
            @Override
            public void acceptRow(ByteString key, ByteString value) {
                assertThat(changes.put(key.toStringUtf8(), value.toStringUtf8()))
                        .isNull();
            }

            @Override
            public void acceptDelete(ByteString key) {
                assertThat(changes.put(key.toStringUtf8(), DELETED)).isNull();
            }
        });
        return changes;
    }

    private BackupReader openBackup(Backup backup) throws IOException {
        return new BackupReader(
                BlobReader.createUnencrypted((name, offset, maxBytes) -> {
                    readByteCount.addAndGet(maxBytes);
                    readingThreads.add(Thread.currentThread());
                    return files.readRange(name, offset, maxBytes);
                }),
                backup.manifest());
    }

    /** The changes include writes of the present value, and deletes of absent keys. */
    private Backup addBackup(Backup base, Random random, int changeCount, int chunkCount, boolean isFull)
            throws IOException {
        Map<String, String> rows = base == null ? new HashMap<>() : new HashMap<>(base.rows());
        Set<String> changedKeys = new HashSet<>();
        for (int count = 0; count < changeCount; count++) {
            String key = createKey(random.nextInt(Math.max(4_000, changeCount)));
            changedKeys.add(key);
            if (random.nextInt(4) == 0) {
                rows.remove(key);
            } else if (random.nextInt(4) > 0) {
                rows.put(key, Long.toString(random.nextLong()).repeat(30));
            }
        }
        List<PartSummary> parts = new ArrayList<>();
        ChunkSpace space = new ChunkSpace(chunkCount);
        for (int start = 0, end; start < chunkCount; start = end) {
            end = start + 1 + random.nextInt(chunkCount - start);
            boolean isIncremental = !isFull && (chunkCount == 1 || random.nextInt(4) > 0);
            Set<String> keys = new HashSet<>(isIncremental ? changedKeys : rows.keySet());
            int firstChunk = start;
            int endChunk = end;
            keys.removeIf(key -> space.getChunk(hashKey(key)) < firstChunk || space.getChunk(hashKey(key)) >= endChunk);
            List<BackupRun> runs = List.of(
                    writeRun(keys.stream().filter(rows::containsKey).toList(), rows),
                    // A key that was deleted and written again is in both runs.
                    writeRun(isIncremental ? keys : List.of(), Map.of()).toBuilder()
                            .setDeleteVersion(1)
                            .build());
            parts.add(files.writePart(List.of(ChunkSpace.createRange(start, end)), runs).toBuilder()
                    .setIncremental(isIncremental)
                    .build());
        }
        BackupManifest.Builder manifest = files.writeManifest(chunkCount, parts).toBuilder();
        return new Backup(
                (isFull ? manifest : manifest.addAllLayers(base.manifest().getLayersList())).build(), rows);
    }

    private BackupRun writeRun(Collection<String> keys, Map<String, String> values) throws IOException {
        RunWriter run = files.createRun();
        for (String key : keys.stream()
                .sorted(Comparator.comparing(BackupExportTest::hashKey, Long::compareUnsigned)
                        .thenComparing(Comparator.naturalOrder()))
                .toList()) {
            run.addRow(
                    hashKey(key),
                    Row.newBuilder()
                            .setKey(ByteString.copyFromUtf8(key))
                            .setValue(ByteString.copyFromUtf8(values.getOrDefault(key, "")))
                            .build());
        }
        return run.finishRun();
    }

    private static String createKey(int index) {
        return index % 3 == 0 && index < 4_000 ? "{tag" + index % 5 + "}" + index : "key" + index;
    }

    private static long hashKey(String key) {
        return Positions.hashKey(ByteString.copyFromUtf8(key));
    }
}
