package io.shardfence.storage.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.TaskQueue;
import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.segment.SegmentFiles;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedStoresTest {
    private static final int MANIFEST_BLOCK_BYTES = 32 << 10;
    private static final byte[] KEY = {1};
    private static final KeyRange RANGE = KeyRange.createClosed(KEY, KEY);
    private static final ByteString LAST_VALUE = ByteString.copyFromUtf8("value 2");

    private final TaskQueue tasks = new TaskQueue();
    private ClusterFile file;
    private Path path;
    private int previousFlushOffset;
    private int lastFlushOffset;

    @BeforeEach
    void writeStores(@TempDir Path directory) throws IOException {
        file = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", 1, 2, 0)
                .addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", 3, 4, 5)
                .setReplicaCount(1)
                .build();
        try (DataDirectory data = openDirectory();
                SegmentedLogStore log = data.openLogStore(tasks);
                RocksStateStore state = data.openStateStore(tasks)) {
            path = data.getPath();
            for (int round = 0; round < 3; round++) {
                ByteString value = ByteString.copyFromUtf8("value " + round);
                previousFlushOffset = lastFlushOffset;
                lastFlushOffset = (int) Files.size(findManifest());
                log.saveMetadata(7, value);
                tasks.waitForCallback(log::sync);
                state.put(KEY, value.toByteArray());
                tasks.waitForCallback(state::flush);
            }
        }
        // The manifest has only one page, whose copy would repair any damage.
        Files.delete(path.resolve("state/manifest.tail"));
    }

    @Test
    void requestedDeletionLeavesNoStoreAndCountsAsNoDamage() throws IOException {
        try (DataDirectory data = openDirectory()) {
            Files.createFile(path.resolve("startup-reserve"));
            data.getReplacedStores().requestDeletion();
        }

        try (DataDirectory data = openDirectory();
                Stream<Path> entries = Files.list(path)) {
            assertThat(data.hasReplacedStores()).isFalse();
            assertThat(entries).noneMatch(entry -> Files.isDirectory(entry) || entry.endsWith("startup-reserve"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsBehindDamageInTheLogAreRead(boolean hasSlots) throws IOException {
        // A copy of the last page would repair the damage.
        if (hasSlots) {
            SegmentFiles.eraseSlots(listFiles("log", ".log").get(0));
        } else {
            SegmentFiles.convertToRelease062(path.resolve("log"));
            Files.write(listFiles("log", ".synced").get(0), new byte[0]);
        }
        Path segment = listFiles("log", ".log").get(0);
        flipBit(segment, Files.readString(segment, ISO_8859_1).indexOf("value 0"));

        ReplacedStores stores = moveStoresAside();

        assertThat(stores.areKeptStoresIntact()).isFalse();
        assertThat(stores.readKeptRecords(RANGE))
                .isEqualTo(new DamagedStores.Records(
                        Map.of(7, LAST_VALUE), Map.of(), Map.of(ByteString.copyFrom(KEY), LAST_VALUE)));
    }

    @Test
    void damagedTableFileIsNotIntact() throws IOException {
        flipBit(listFiles("state", ".sst").get(0), 3);

        assertThat(moveStoresAside().areKeptStoresIntact()).isFalse();
    }

    @Test
    void intactStoresReplaceTheEmptyOnes() throws IOException {
        ReplacedStores stores = moveStoresAside();
        assertThat(stores.areKeptStoresIntact()).isTrue();

        stores.requestRestoration();

        try (DataDirectory data = openDirectory();
                SegmentedLogStore log = data.openLogStore(tasks);
                RocksStateStore state = data.openStateStore(tasks)) {
            assertThat(stores.hasKeptStores()).isFalse();
            assertThat(log.recover().get(0).metadata()).isEqualTo(LAST_VALUE);
            assertThat(state.get(KEY)).isEqualTo(LAST_VALUE.toByteArray());
        }
    }

    @Test
    void wrongLengthInTheManifestIsCorruptionAndDeletesNoTableFile() throws IOException {
        List<Path> tables = listFiles("state", ".sst");
        flipBit(findManifest(), lastFlushOffset + 5);

        expectCorruption("has a wrong length");

        assertThat(listFiles("state", ".sst")).isEqualTo(tables);
    }

    @Test
    void tornEndOfTheManifestIsNoCorruption() throws IOException {
        Files.write(findManifest(), Arrays.copyOf(Files.readAllBytes(findManifest()), lastFlushOffset + 9));

        try (DataDirectory data = openDirectory();
                RocksStateStore state = data.openStateStore(tasks)) {
            assertThat(state.get(KEY)).asString(ISO_8859_1).isEqualTo("value 1");
        }
    }

    /** The zeros begin at one record and end at another, which is the first of its block. */
    @Test
    void zeroedRecordsInsideTheManifestAreCorruption() throws IOException {
        byte[] bytes = Files.readAllBytes(findManifest());
        ByteBuffer damagedBytes = ByteBuffer.allocate(MANIFEST_BLOCK_BYTES + bytes.length - lastFlushOffset)
                .put(bytes, 0, previousFlushOffset)
                .put(MANIFEST_BLOCK_BYTES, bytes, lastFlushOffset, bytes.length - lastFlushOffset);
        Files.write(findManifest(), damagedBytes.array());

        expectCorruption("has zeroed records");
    }

    @Test
    void zeroedEndOfTheManifestIsNoCorruption() throws IOException {
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(findManifest()), lastFlushOffset);
        Files.write(findManifest(), Arrays.copyOf(bytes, 2 * MANIFEST_BLOCK_BYTES));

        assertThat(readValueWithStartupLinks()).isEqualTo("value 1");
    }

    @Test
    void missingManifestIsCorruption() throws IOException {
        Files.delete(findManifest());

        expectCorruption("is missing");
    }

    @Test
    void unreadableManifestIsCorruption() throws IOException {
        Path manifest = findManifest();
        Files.delete(manifest);
        // A directory opens, and each read of it fails.
        Files.createDirectory(manifest);

        expectCorruption("While reading file sequentially");
    }

    @Test
    void missingLogBesideTableFilesIsCorruption() throws IOException {
        Files.delete(listFiles("log", ".log").get(0));

        try (DataDirectory data = openDirectory()) {
            assertThatThrownBy(data::checkStoresArePresent)
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            e -> assertThat(e.isCorruption()).isTrue());
        }
    }

    @ParameterizedTest
    @CsvSource({"state,CURRENT", "state,MANIFEST-.*", "log,.*log"})
    void missingFileIsCorruptionAtEveryStart(String store, String namePattern) throws IOException {
        Files.delete(findFile(store, namePattern));

        expectCorruptionTwice();
    }

    @ParameterizedTest
    @CsvSource({"state,CURRENT", "state,MANIFEST-.*", "log,.*log"})
    void emptiedFileIsCorruptionAtEveryStart(String store, String namePattern) throws IOException {
        Files.write(findFile(store, namePattern), new byte[0]);

        expectCorruptionTwice();
    }

    @Test
    void missingNewestSegmentBehindAnIntactOneIsCorruption() throws IOException {
        try (SegmentedLogStore log = new SegmentedLogStore(path.resolve("log"), tasks, 1_000)) {
            for (int index = 1; index <= 2; index++) {
                log.append(7, index, 1, ByteString.copyFrom(new byte[1_000]));
                tasks.waitForCallback(log::sync);
            }
        }
        Files.delete(findFile("log", "00000002-.*log"));

        expectCorruptionTwice();
    }

    @Test
    void tableFilesSurviveAStartOnATruncatedManifest() throws IOException {
        Path manifest = findManifest();
        byte[] manifestBytes = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(manifestBytes, lastFlushOffset));
        assertThat(readValueWithStartupLinks()).isEqualTo("value 1");

        Files.write(findManifest(), manifestBytes);
        Files.delete(path.resolve("state/manifest.tail"));

        assertThat(readValueWithStartupLinks()).isEqualTo("value 2");
    }

    @Test
    void startLinksNoFileThatTheManifestNames() {
        assertThat(readValueWithStartupLinks()).isEqualTo("value 2");

        assertThat(path.resolve("state/startup-links")).doesNotExist();
    }

    @Test
    void discardedStoresOutlastRestartsUntilTheirDeletion() throws IOException {
        ReplacedStores stores = new ReplacedStores(path);
        stores.requestReplacement(false);
        openDirectory().close();
        openDirectory().close();
        assertThat(listFiles("discarded/state", ".sst")).isNotEmpty();

        stores.deleteDiscardedStores();

        assertThat(path.resolve("discarded")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAReplacementDeletesDiscardedStoresToMakeRoom(boolean replacesStores) throws IOException {
        Path table =
                Files.createDirectories(path.resolve("discarded/group-0-1")).resolve("000001.sst");
        Files.write(table, new byte[1_000]);
        ReplacedStores stores = new ReplacedStores(path, () -> 1_500);
        if (replacesStores) {
            stores.requestReplacement(false);
        }

        stores.completeRequests();

        assertThat(Files.exists(table)).isEqualTo(!replacesStores);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondReplacementKeepsTheUncomparedStoresOfTheFirst(boolean keepsStores) throws IOException {
        moveStoresAside().discardKeptStores();
        List<Path> tables = listFiles("discarded/state", ".sst");
        try (DataDirectory data = openDirectory()) {
            data.openLogStore(tasks).close();
            data.getReplacedStores().requestReplacement(keepsStores);
        }

        try (DataDirectory data = openDirectory()) {
            data.getReplacedStores().discardKeptStores();
        }

        assertThat(tables).isNotEmpty().allMatch(Files::exists);
        assertThat(path.resolve("discarded/1/log")).isDirectory();
    }

    @Test
    void onlyTheStartThatReplacesTheStoresReportsIt() throws IOException {
        new ReplacedStores(path).requestReplacement(false);

        for (boolean isFirstStart : List.of(true, false)) {
            try (DataDirectory data = openDirectory()) {
                assertThat(data.hasReplacedStores()).isEqualTo(isFirstStart);
            }
        }
    }

    private String readValueWithStartupLinks() {
        try (DataDirectory data = openDirectory()) {
            data.getStartupLinks().createLinks();
            try (RocksStateStore state = data.openStateStore(tasks)) {
                return new String(state.get(KEY), ISO_8859_1);
            }
        }
    }

    private void expectCorruptionTwice() throws IOException {
        List<Path> tables = listFiles("state", ".sst");
        for (int startCount = 0; startCount < 2; startCount++) {
            try (DataDirectory data = openDirectory()) {
                assertThatThrownBy(() -> {
                            data.openLogStore(tasks).close();
                            data.openStateStore(tasks).close();
                        })
                        .isInstanceOfSatisfying(
                                StorageException.class,
                                e -> assertThat(e.isCorruption()).isTrue());
            }
        }
        assertThat(listFiles("state", ".sst")).isEqualTo(tables);
    }

    private Path findFile(String store, String namePattern) throws IOException {
        return listFiles(store, "").stream()
                .filter(candidate -> candidate.toFile().getName().matches(namePattern))
                .findFirst()
                .orElseThrow();
    }

    private void expectCorruption(String text) {
        try (DataDirectory data = openDirectory()) {
            assertThatThrownBy(() -> data.openStateStore(tasks))
                    .hasMessageContaining(text)
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            e -> assertThat(e.isCorruption()).isTrue());
        }
    }

    private ReplacedStores moveStoresAside() throws IOException {
        new ReplacedStores(path).requestReplacement(true);
        try (DataDirectory data = openDirectory()) {
            data.openLogStore(tasks).close();
            data.openStateStore(tasks).close();
            return data.getReplacedStores();
        }
    }

    private DataDirectory openDirectory() {
        return DataDirectory.open(file, file.getNode("server-1"));
    }

    private Path findManifest() throws IOException {
        return path.resolve("state")
                .resolve(Files.readString(path.resolve("state/CURRENT")).strip());
    }

    private List<Path> listFiles(String store, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(path.resolve(store))) {
            return files.filter(name -> name.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private static void flipBit(Path target, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(target);
        bytes[offset] ^= 0x40;
        Files.write(target, bytes);
    }
}
