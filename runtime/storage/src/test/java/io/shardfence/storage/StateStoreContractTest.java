package io.shardfence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.storage.table.DiskTableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateStoreContractTest {
    private static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {(byte) 0xff});
    private static final int VALUE_BYTES = 64 << 10;
    private static final int STEP_COUNT = 2_500;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"fake, 1", "fake, 2", "rocksdb, 1", "rocksdb, 2"})
    void randomCallsAndCrashesMatchAPlainMap(String name, long seed) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            RandomStoreRun run = new RandomStoreRun(binding, seed);
            for (int step = 0; step < STEP_COUNT; step++) {
                run.runStep();
            }
            run.restart();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void checkpointsKeepTheirRowsThroughRandomCallsAndCrashes(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            RandomStoreRun run = new RandomStoreRun(binding, 3);
            for (int step = 0; step < STEP_COUNT; step++) {
                run.runStep();
                if (step % 50 == 0) {
                    run.openCheckpoint();
                }
            }
            assertThat(run.getRecoveredCheckpointCount()).isGreaterThan(10);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void readOmitsTheValuesBeyondItsLimit(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            List<byte[]> keys = new ArrayList<>();
            for (byte index = 0; index < 100; index++) {
                keys.add(new byte[] {index});
                store.put(keys.get(index), new byte[VALUE_BYTES]);
            }
            keys.add(new byte[] {100});

            assertReadsAreBounded(binding, store, keys);
            waitForResult(binding, onDurable -> store.flush(() -> onDurable.accept(true)));
            assertReadsAreBounded(binding, binding.restart(), keys);
        }
    }

    /** Only the last of {@code keys} is absent. */
    private static void assertReadsAreBounded(StoreBinding<StateStore> binding, StateStore store, List<byte[]> keys) {
        for (int valueCount : new int[] {0, 3}) {
            List<byte[]> values =
                    waitForResult(binding, onValues -> store.read(keys, (long) valueCount * VALUE_BYTES, onValues));
            assertThat(values.indexOf(null)).isEqualTo(keys.size() - 1);
            assertThat(KeyValueStore.isOmitted(values.get(0))).isEqualTo(valueCount == 0);
            assertThat(values)
                    .filteredOn(value -> value != null && !KeyValueStore.isOmitted(value))
                    .hasSizeBetween(valueCount, valueCount + Integer.signum(valueCount))
                    .allMatch(value -> value.length == VALUE_BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void visitorEndsScanAndEmptyRangesDoNothing(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            store.put(new byte[] {1}, new byte[0]);
            store.put(new byte[] {2}, new byte[0]);
            store.deleteRange(new byte[] {1}, new byte[] {1});
            List<byte[]> keys = new ArrayList<>();
            store.scan(new byte[0], new byte[] {3}, (key, value) -> !keys.add(key));
            assertThat(keys).containsExactly(new byte[] {1});
            assertThat(store.get(new byte[] {1})).isEmpty();
            assertThat(store.getUncommittedByteCount()).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void snapshotHoldsTheWriteThatDirectlyPrecedesIt(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            for (byte index = 0; index < 100; index++) {
                byte[] key = {index};
                store.put(key, key);
                try (StoreSnapshot snapshot = store.openSnapshot(ALL_KEYS)) {
                    store.delete(key);
                    store.commit();
                    StorePage page =
                            waitForResult(binding, onPage -> snapshot.readPage(List.of(ALL_KEYS), 2, 100, onPage));
                    assertThat(page.values()).containsExactly(key);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void exportAndItsCheckSeeExactlyTheRowsOfTheFile(String name) throws IOException {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            List<Integer> valueLengths = List.of(0, 100_000, 7, 100_000, 1);
            for (int index = 0; index < valueLengths.size(); index++) {
                store.put(new byte[] {1, (byte) index}, new byte[valueLengths.get(index)]);
            }
            List<Integer> exportedLengths = new ArrayList<>();
            List<Integer> checkedLengths = new ArrayList<>();
            byte[] prefix = new byte[StoreSnapshot.TABLE_PREFIX_BYTES];
            try (StoreSnapshot snapshot = store.openSnapshot(ALL_KEYS)) {
                TableExport exported = waitForResult(
                        binding,
                        onExport -> snapshot.exportTable(
                                List.of(ALL_KEYS),
                                1,
                                prefix,
                                150_000,
                                (key, value) -> exportedLengths.add(value.limit()),
                                onExport));
                TableExport checked = waitForResult(
                        binding,
                        onEnd -> snapshot.checkTableRows(
                                List.of(ALL_KEYS),
                                1,
                                prefix,
                                150_000,
                                (key, value) -> checkedLengths.add(value.limit()),
                                onEnd));

                assertThat(checkedLengths).isEqualTo(exportedLengths).isEqualTo(valueLengths.subList(0, 4));
                assertThat(checked.nextKey()).isEqualTo(exported.nextKey()).containsExactly(1, 4);
                assertThat(checked.table()).isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void exportFailsAtAnInvalidKey(String name) throws IOException {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            List.of(new byte[] {1, 1}, new byte[] {1, 2}, new byte[] {1, 3}).forEach(key -> store.put(key, key));
            try (StoreSnapshot snapshot = store.openSnapshot(ALL_KEYS)) {
                TableExport export = waitForResult(
                        binding,
                        onExport -> snapshot.exportTable(
                                List.of(ALL_KEYS),
                                1,
                                new byte[] {4},
                                1_000,
                                (key, value) -> !Arrays.equals(key, new byte[] {4, 2}),
                                onExport));

                assertThat(export).isEqualTo(TableExport.FAILED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void exportEndsWhereTheTablePrefixChangesAndCanBeIngestedTwice(String name) throws IOException {
        byte[] firstKey = {1, 0, 0, 0, 0, 0, 0, 0, 0, 1};
        byte[] secondKey = {1, 0, 0, 0, 0, 0, 0, 0, 0, 2};
        byte[] otherPrefixKey = {1, 0, 0, 0, 0, 1, 0, 0, 0, 0};
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            List.of(firstKey, secondKey, otherPrefixKey).forEach(key -> store.put(key, key));
            TableExport export;
            try (StoreSnapshot snapshot = store.openSnapshot(ALL_KEYS)) {
                export = waitForResult(
                        binding,
                        onExport -> snapshot.exportTable(List.of(ALL_KEYS), 1, new byte[] {2}, 1_000, onExport));
            }
            store.ingestTable(LocalTransfer.receiveExport(store, export), null, succeeded -> {});
            store.ingestTable(export.table().getId(), null, succeeded -> {});

            assertThat(export.nextKey()).isEqualTo(otherPrefixKey);
            List<byte[]> values = new ArrayList<>();
            store.scan(new byte[] {2}, new byte[] {3}, (key, value) -> values.add(value));
            assertThat(values).containsExactly(firstKey, secondKey);
            if (store.getTableFiles() instanceof DiskTableFiles files) {
                ByteBuffer bytes = ByteBuffer.wrap(
                        Files.readAllBytes(files.getPath(export.table().getId())));
                assertThat(new TableChecksum()
                                .update(bytes)
                                .toTableFile(export.table().getId()))
                        .isEqualTo(export.table());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"fake, false", "fake, true", "rocksdb, false", "rocksdb, true"})
    void awaitedIngestionSurvivesACrashWithoutAFlush(String name, boolean intoDeletedRange) {
        KeyRange source = new KeyRange(new byte[] {1}, new byte[] {2});
        KeyRange target = new KeyRange(new byte[] {2}, new byte[] {3});
        int rowCount = 250;
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            for (int index = 0; index < rowCount; index++) {
                store.put(new byte[] {1, (byte) index}, new byte[1]);
                store.put(new byte[] {(byte) (intoDeletedRange ? 2 : 3), (byte) index}, new byte[0]);
            }
            waitForResult(binding, onDurable -> store.flush(() -> onDurable.accept(true)));
            // An open snapshot keeps the store from reclaiming the deleted range.
            StoreSnapshot snapshot = store.openSnapshot(ALL_KEYS);
            TableExport export = waitForResult(
                    binding, onExport -> snapshot.exportTable(List.of(source), 1, target.start(), 1 << 20, onExport));
            store.deleteRange(target.start(), target.end());
            waitForResult(binding, onDurable -> store.flush(() -> onDurable.accept(true)));

            long tableId = LocalTransfer.receiveExport(store, export);
            boolean succeeded = waitForResult(binding, onEnd -> store.ingestTable(tableId, null, onEnd));

            assertThat(succeeded).isTrue();
            List<byte[]> values = new ArrayList<>();
            binding.restart().scan(target.start(), target.end(), (key, value) -> values.add(value));
            assertThat(values).hasSize(rowCount).allMatch(value -> value.length == 1);
        }
    }

    private static <T> T waitForResult(StoreBinding<StateStore> binding, Consumer<Consumer<T>> call) {
        List<T> results = new ArrayList<>();
        call.accept(results::add);
        binding.waitUntil(() -> !results.isEmpty());
        return results.get(0);
    }
}
