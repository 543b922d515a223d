package io.shardfence.server.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.wire.GarbageRange;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.StoredSession;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.directory.DirectoryFormat;
import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrates single data directories of release 0.2.0. Keys and values are compared in hex. */
class MigrationTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final int PAGE_BYTES = 16 << 10;
    private static final String CHECKPOINT = "6d";
    private static final String ROW = "72";
    private static final String METADATA = "6e00000000";

    private final CallbackQueue callbacks = new CallbackQueue();
    private ClusterFile file;
    private ClusterFile referenceFile;

    @BeforeEach
    void extractFiles(@TempDir Path directory) throws IOException {
        file = ReleasedCluster.extractFiles(directory.resolve("tested"));
        referenceFile = ReleasedCluster.extractFiles(directory.resolve("reference"));
    }

    @Test
    void keepsTheLiveGenerationAndDropsAnUnfinishedSnapshot() {
        NavigableMap<String, String> before = readState(file, "server-3");
        assertThat(selectKeys(before, formatPrefix(0, 1) + "73"))
                .as("session floors")
                .isNotEmpty();
        assertThat(selectKeys(before, formatPrefix(0, 1) + "63"))
                .as("change records")
                .isNotEmpty();
        assertThat(selectKeys(before, formatPrefix(1, 1) + ROW))
                .as("staged rows")
                .isNotEmpty();

        NavigableMap<String, String> after = migrateNode(file, "server-3");
        int[] liveGenerations = {1, 0, 0};
        for (int shard = 0; shard < liveGenerations.length; shard++) {
            NavigableMap<String, String> oldKeys = selectKeys(before, formatPrefix(shard, liveGenerations[shard]));
            NavigableMap<String, String> newKeys = selectKeys(after, formatPrefix(shard, 0));
            assertThat(selectKeys(newKeys, ROW)).isNotEmpty().isEqualTo(selectKeys(oldKeys, ROW));
            assertThat(selectKeys(newKeys, METADATA + "73")).isEqualTo(selectKeys(oldKeys, "73"));
            assertThat(selectKeys(newKeys, METADATA + "6f")).isEqualTo(selectKeys(oldKeys, "6f"));
            assertThat(selectKeys(newKeys, "6b"))
                    .as("changed keys")
                    .hasSize(Set.copyOf(selectKeys(oldKeys, "63").values()).size());
            assertThat(selectKeys(newKeys, METADATA + "77").values().stream()
                            .map(value -> Protos.parse(StoredSession.parser(), HEX.parseHex(value)))
                            .sorted(Comparator.comparingLong(StoredSession::getLastUse))
                            .map(session -> session.toBuilder().clearLastUse().build())
                            .toList())
                    .isEqualTo(Protos.parse(ShardCheckpoint.parser(), HEX.parseHex(oldKeys.get(CHECKPOINT)))
                            .getSessionsList());
        }
        assertThat(selectKeys(after, "02").keySet()).allMatch(key -> key.matches("....00(6b|6e|72).*"));
    }

    @Test
    void movesACoordinatorsKeysUnchanged() {
        NavigableMap<String, String> before =
                selectKeys(readState(file, "coordinator-3"), formatPrefix(Groups.COORDINATOR, 1));
        assertThat(selectKeys(migrateNode(file, "coordinator-3"), formatPrefix(Groups.COORDINATOR, 0)))
                .isNotEmpty()
                .isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"server-1", "server-3"})
    void aKillAfterEveryStepChangesNothing(String node) {
        assertThat(migrateWithKills(node)).isGreaterThan(10);
        assertThat(migrateNode(file, node)).isEqualTo(migrateNode(referenceFile, node));
    }

    /** The fixture lacks these states, which are rare or brief, so they are derived from it. */
    @Test
    void dropsGarbageAndSnapshotsStagedInGenerationZeroOrWithoutACheckpoint() {
        NavigableMap<String, String> shardKeys = selectKeys(readState(file, "server-3"), formatPrefix(0, 1));
        String deadRows = ROW + "7f";
        ShardCheckpoint checkpoint =
                Protos.parse(ShardCheckpoint.parser(), HEX.parseHex(shardKeys.get(CHECKPOINT))).toBuilder()
                        .addGarbage(GarbageRange.newBuilder()
                                .setStart(ByteString.fromHex(deadRows))
                                .setEnd(ByteString.fromHex(deadRows + "ff")))
                        .build();
        shardKeys.put(CHECKPOINT, HEX.formatHex(checkpoint.toByteArray()));
        shardKeys.put(deadRows + "01", "00");
        useStore(file, "server-3", store -> {
            store.deleteRange(GenerationRemoval.getPrefix(0, 1), GenerationRemoval.getPrefix(0, 2));
            shardKeys.forEach((key, value) -> store.put(HEX.parseHex(formatPrefix(0, 63) + key), HEX.parseHex(value)));
            store.put(HEX.parseHex(formatPrefix(0, 0) + ROW), new byte[1]);
            store.put(HEX.parseHex(formatPrefix(7, 1) + ROW), new byte[1]);
            byte[] key = GenerationRemoval.getCheckpointKey(0);
            store.put(
                    key,
                    Protos.parse(RaftCheckpoint.parser(), store.get(key)).toBuilder()
                            .setGeneration(63)
                            .build()
                            .toByteArray());
            callbacks.waitForCallback(store::flush);
        });
        migrateWithKills("server-3");
        assertThat(migrateNode(file, "server-3")).isEqualTo(migrateNode(referenceFile, "server-3"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"renamed", "partly copied", "partly deleted"})
    void anInterruptedConversionOfTheLogIsRepeated(String step) throws IOException {
        Path log = file.getDataDirectory(file.getNode("server-2")).resolve("log");
        assertThat(log.resolve("CURRENT")).exists();
        if (step.equals("partly deleted")) {
            migrateNode(file, "server-2");
            Files.createFile(
                    Files.createDirectory(log.resolveSibling("log-obsolete")).resolve("CURRENT"));
        } else {
            Files.move(log, log.resolveSibling("log-rocksdb"));
        }
        try (DataDirectory directory = DataDirectory.open(file, file.getNode("server-2"))) {
            directory.setFormat(DirectoryFormat.MIGRATING_TO_3);
            if (step.equals("partly copied")) {
                try (SegmentedLogStore store = directory.openLogStore(callbacks)) {
                    store.append(7, 1, 1, ByteString.copyFromUtf8("stale"));
                    callbacks.waitForCallback(store::sync);
                }
            }
        }
        migrateNode(file, "server-2");
        migrateNode(referenceFile, "server-2");
        assertThat(readLog(file, "server-2")).hasSizeGreaterThan(100).isEqualTo(readLog(referenceFile, "server-2"));
        assertThat(log.getParent()).isDirectoryNotContaining("glob:**/log-*");
    }

    @Test
    void aFailedTrialOfTheStoresLeavesTheFormatUnchanged() throws IOException {
        Path directory = file.getDataDirectory(file.getNode("server-2"));
        Path obstacle = Files.createFile(directory.resolve("migration-check"));

        assertThatThrownBy(() -> migrateNode(file, "server-2")).hasMessageContaining("unchanged at format_version 2");
        assertThat(directory.resolve("identity.properties")).content().contains("format_version=2\n");
        assertThat(directory.resolve("log/CURRENT")).exists();

        Files.delete(obstacle);
        assertThat(migrateNode(file, "server-2")).isEqualTo(migrateNode(referenceFile, "server-2"));
        assertThat(directory.resolve("identity.properties")).content().contains("format_version=8\n");
        assertThat(obstacle).doesNotExist();
    }

    /** Kills each attempt before its second flush. Returns the number of kills. */
    private int migrateWithKills(String node) {
        for (int killCount = 0; ; killCount++) {
            int[] remainingFlushCount = {1};
            try {
                useStore(file, node, store -> {
                    Runnable flush = () -> {
                        if (remainingFlushCount[0]-- == 0) {
                            throw new CancellationException();
                        }
                        callbacks.waitForCallback(store::flush);
                    };
                    Migration.migrateState(store, new Pager(PAGE_BYTES, flush, () -> {}));
                });
                return killCount;
            } catch (CancellationException e) {
                assertThat(killCount).as("kills without an end").isLessThan(1_000);
            }
        }
    }

    private NavigableMap<String, String> migrateNode(ClusterFile cluster, String node) {
        try (DataDirectory directory = DataDirectory.open(cluster, cluster.getNode(node))) {
            Migration.migrateIfNeeded(directory);
        }
        return readState(cluster, node);
    }

    private NavigableMap<String, String> readState(ClusterFile cluster, String node) {
        NavigableMap<String, String> entries = new TreeMap<>();
        useStore(
                cluster,
                node,
                store -> store.scan(new byte[] {0}, new byte[] {-1}, (key, value) -> {
                    entries.put(HEX.formatHex(key), HEX.formatHex(value));
                    return true;
                }));
        return entries;
    }

    private List<Object> readLog(ClusterFile cluster, String node) {
        List<Object> contents = new ArrayList<>();
        try (DataDirectory directory = DataDirectory.open(cluster, cluster.getNode(node));
                SegmentedLogStore store = directory.openLogStore(callbacks)) {
            for (LogStore.RecoveredLog log : store.recover()) {
                contents.add(List.of(log.group(), log.firstIndex(), log.metadata()));
                for (int offset = 0; offset < log.terms().length; offset++) {
                    contents.add(List.of(log.terms()[offset], store.read(log.group(), log.firstIndex() + offset)));
                }
            }
        }
        return contents;
    }

    /** Closing the store loses what is not flushed, as a kill does. */
    private void useStore(ClusterFile cluster, String node, Consumer<RocksStateStore> user) {
        try (DataDirectory directory = DataDirectory.open(cluster, cluster.getNode(node));
                RocksStateStore store = directory.openStateStore(callbacks)) {
            user.accept(store);
        }
    }

    private static String formatPrefix(int group, int generation) {
        return HEX.formatHex(GenerationRemoval.getPrefix(group, generation));
    }

    /** Returns the entries whose keys begin with {@code prefix}, without it. */
    private static NavigableMap<String, String> selectKeys(NavigableMap<String, String> entries, String prefix) {
        NavigableMap<String, String> selected = new TreeMap<>();
        entries.subMap(prefix, prefix + "g")
                .forEach((key, value) -> selected.put(key.substring(prefix.length()), value));
        return selected;
    }
}
