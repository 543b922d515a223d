package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.rocks.RocksStateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Changes one replica's stored row under a valid block checksum, while its server is down. */
final class StoredRows {
    private StoredRows() {}

    static void deleteRow(TestCluster cluster, String node, int shard, String key) throws IOException {
        changeRow(cluster, node, shard, key, RocksStateStore::delete);
    }

    static void flipValueBit(TestCluster cluster, String node, int shard, String key) throws IOException {
        changeRow(cluster, node, shard, key, (store, storedKey) -> {
            byte[] value = store.get(storedKey).clone();
            value[0] ^= 1;
            store.put(storedKey, value);
        });
    }

    /** The row must be in a table file, because the replay of the log would write it again. */
    private static void changeRow(
            TestCluster cluster, String node, int shard, String key, BiConsumer<RocksStateStore, byte[]> change)
            throws IOException {
        cluster.killNode(node);
        ClusterFile file = ClusterFile.load(cluster.getDirectory().resolve("cluster.yaml"));
        try (DataDirectory directory = DataDirectory.open(file, file.getNode(node));
                RocksStateStore store = directory.openStateStore(Runnable::run)) {
            List<byte[]> storedKeys = new ArrayList<>();
            KeyRange range = RaftHost.getGroupRange(shard);
            store.scan(
                    range.start(),
                    range.end(),
                    (storedKey, value) ->
                            !new String(storedKey, ISO_8859_1).endsWith(key) || storedKeys.add(storedKey));
            assertThat(storedKeys).isNotEmpty().allSatisfy(storedKey -> change.accept(store, storedKey));
            CompletableFuture<Boolean> flushed = new CompletableFuture<>();
            store.flush(() -> flushed.complete(true));
            flushed.join();
        }
        cluster.getLocalCluster().startNode(node);
    }
}
