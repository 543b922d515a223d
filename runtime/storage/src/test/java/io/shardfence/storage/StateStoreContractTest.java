package io.shardfence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StoreReader;
import io.shardfence.protocol.env.StoreSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model's keys and values are hex strings, whose order is the store's unsigned byte order. */
class StateStoreContractTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String END_KEY = "ffffffff";

    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void crashRestoresExactlyTheContentsAtACheckpointCall(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            List<Map<String, String>> allowedStates = new ArrayList<>(List.of(Map.of()));
            for (int restart = 0; restart < 20; restart++) {
                StateStore store = binding.restart();
                NavigableMap<String, String> model = scanRange(store, "", END_KEY);
                assertThat(allowedStates)
                        .as("states allowed at restart %d", restart)
                        .contains(model);
                allowedStates = new ArrayList<>(List.of(new TreeMap<>(model)));
                performRandomWrites(store, model);
                boolean[] durable = {false};
                allowedStates.add(new TreeMap<>(model));
                store.checkpoint(() -> durable[0] = true);
                assertThat(store.getDirtyByteCount()).isZero();
                performRandomWrites(store, model);
                if (random.nextInt(3) > 0) {
                    binding.waitUntil(() -> durable[0]);
                    allowedStates.remove(0);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void readsSeeWritesAtOnceAndSnapshotsNever(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            NavigableMap<String, String> model = new TreeMap<>();
            for (int round = 0; round < 30; round++) {
                NavigableMap<String, String> snapshotModel = new TreeMap<>(model);
                try (StoreSnapshot snapshot = store.openSnapshot()) {
                    performRandomWrites(store, model);
                    assertContents(store, model);
                    boolean[] durable = {false};
                    store.checkpoint(() -> durable[0] = true);
                    binding.waitUntil(() -> durable[0]);
                    assertContents(snapshot, snapshotModel);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void visitorEndsScanAndEmptyRangesDoNothing(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            boolean[] durable = {false};
            store.checkpoint(() -> durable[0] = true);
            binding.waitUntil(() -> durable[0]);
            store.put(new byte[] {1}, new byte[0]);
            store.put(new byte[] {2}, new byte[0]);
            store.deleteRange(new byte[] {1}, new byte[] {1});
            List<byte[]> keys = new ArrayList<>();
            store.scan(new byte[0], new byte[] {3}, (key, value) -> !keys.add(key));
            assertThat(keys).containsExactly(new byte[] {1});
            assertThat(store.get(new byte[] {1})).isEmpty();
            assertThat(store.getDirtyByteCount()).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "rocksdb"})
    void exchangeReportsThePreviousValueOnceAmongOtherWrites(String name) {
        try (StoreBinding<StateStore> binding = StoreBinding.createStateBinding(name, directory)) {
            StateStore store = binding.restart();
            NavigableMap<String, String> model = new TreeMap<>();
            List<String> expected = new ArrayList<>();
            List<String> reported = new ArrayList<>();
            for (int index = 0; index < 50_000; index++) {
                String key = createKey() + (random.nextBoolean() ? "" : HEX.toHexDigits((byte) random.nextInt(64)));
                String value = HEX.toHexDigits(index);
                expected.add(value + " replaced " + model.put(key, value));
                store.exchange(
                        HEX.parseHex(key),
                        HEX.parseHex(value),
                        old -> () -> reported.add(value + " replaced " + (old == null ? null : HEX.formatHex(old))));
                assertThat(store.get(HEX.parseHex(key))).isEqualTo(HEX.parseHex(value));
                if (random.nextInt(1_000) == 0) {
                    performRandomWrites(store, model);
                } else if (random.nextInt(2_000) == 0) {
                    store.finishExchanges();
                    assertThat(reported).hasSameSizeAs(expected);
                }
            }

            binding.waitUntil(() -> reported.size() >= expected.size());

            assertThat(reported.stream().sorted().toList()).isEqualTo(expected);
            assertContents(store, model);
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
                try (StoreSnapshot snapshot = store.openSnapshot()) {
                    store.delete(key);
                    assertThat(snapshot.get(key)).isEqualTo(key);
                }
            }
        }
    }

    private void performRandomWrites(StateStore store, NavigableMap<String, String> model) {
        for (int write = random.nextInt(60); write > 0; write--) {
            String key = createKey();
            int choice = random.nextInt(20);
            if (choice < 15) {
                model.put(key, HEX.toHexDigits(random.nextInt()));
                store.put(HEX.parseHex(key), HEX.parseHex(model.get(key)));
            } else if (choice < 19) {
                model.remove(key);
                store.delete(HEX.parseHex(key));
            } else {
                model.subMap(key, key + "80").clear();
                store.deleteRange(HEX.parseHex(key), HEX.parseHex(key + "80"));
            }
        }
    }

    private void assertContents(StoreReader reader, NavigableMap<String, String> model) {
        assertThat(scanRange(reader, "", END_KEY)).isEqualTo(model);
        for (int read = 0; read < 20; read++) {
            String key = createKey();
            assertThat(reader.get(HEX.parseHex(key)))
                    .isEqualTo(model.containsKey(key) ? HEX.parseHex(model.get(key)) : null);
            assertThat(scanRange(reader, key, key + "ff")).isEqualTo(model.subMap(key, key + "ff"));
        }
    }

    private String createKey() {
        StringBuilder key = new StringBuilder();
        for (int length = 1 + random.nextInt(3); length > 0; length--) {
            key.append(List.of("00", "7f", "80", "ff").get(random.nextInt(4)));
        }
        return key.toString();
    }

    private static NavigableMap<String, String> scanRange(StoreReader reader, String start, String end) {
        TreeMap<String, String> entries = new TreeMap<>();
        reader.scan(HEX.parseHex(start), HEX.parseHex(end), (key, value) -> {
            assertThat(entries.ceilingKey(HEX.formatHex(key)))
                    .as("an earlier key that is not smaller")
                    .isNull();
            entries.put(HEX.formatHex(key), HEX.formatHex(value));
            return true;
        });
        return entries;
    }
}
