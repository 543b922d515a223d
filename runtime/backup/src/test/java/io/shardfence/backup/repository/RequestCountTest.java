package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With thousands of small shards, the requests for each are the cost of a backup or a restore. A directory stands in for the bucket. */
class RequestCountTest {
    /** The parts of these shards share one listing. */
    private static final int FIRST_SHARD = 1_200;

    private static final int SHARD_COUNT = 20;

    private final List<String> requests = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    private Repository repository;
    private String id;

    @BeforeEach
    void createRepository() throws IOException {
        ObjectStore store = ObjectStore.open(ModelBackups.createAccess(directory));
        ObjectStore counting = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    requests.add(method.getName());
                    return method.invoke(store, arguments);
                });
        repository = Repository.openOrCreate(
                counting,
                RepositoryAccess.newBuilder().setLocation("s3://bucket").build(),
                "cluster");
        id = new Catalog(repository).createBackupId(0);
        requests.clear();
    }

    @Test
    void firstUploadOfASmallShardOnlyWritesItsThreeFiles() throws Exception {
        uploadShard(0);

        assertThat(requests).containsExactly("writeFile", "writeFile", "writeFile");
    }

    @Test
    void smallPartIsReadInTwoRequests() throws Exception {
        BackupReader reader = new BackupReader(
                repository,
                BackupManifest.newBuilder()
                        .setChunkCount(1)
                        .addLayers(writeLayer(1))
                        .build());
        RowCounter counter = new RowCounter();
        requests.clear();

        reader.readSlice(0, 1, counter);

        assertThat(counter.getRowCount()).isEqualTo(1);
        assertThat(requests).containsExactly("readRange", "readRange");
    }

    @Test
    void oneListingProvesManyParts() throws Exception {
        BlobReference layer = writeLayer(SHARD_COUNT);
        requests.clear();

        ListingCheck.checkLayers(repository, List.of(layer));

        assertThat(requests).containsExactly("readRange", "listFilesWithPrefix");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows-", "part-"})
    void listingFindsAMissingFileBesideAnotherWritersCopy(String namePrefix) throws Exception {
        BlobReference layer = writeLayer(SHARD_COUNT);
        Path file = findFile(namePrefix);
        Files.copy(file, file.resolveSibling(namePrefix + "0"));
        ListingCheck.checkLayers(repository, List.of(layer));

        Files.delete(file);

        assertThatThrownBy(() -> ListingCheck.checkLayers(repository, List.of(layer)))
                .hasMessageContaining(file.getFileName() + " is missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows-", "part-"})
    void listingFindsATruncatedFile(String namePrefix) throws Exception {
        BlobReference layer = writeLayer(SHARD_COUNT);
        Path file = findFile(namePrefix);

        Files.write(file, new byte[1]);

        assertThatThrownBy(() -> ListingCheck.checkLayers(repository, List.of(layer)))
                .hasMessageContaining(file.getFileName().toString());
    }

    private Path findFile(String namePrefix) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve(Catalog.getShardDirectory(id, FIRST_SHARD + 7)))) {
            return files.filter(file -> file.getFileName().toString().startsWith(namePrefix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private BlobReference writeLayer(int shardCount) throws Exception {
        BackupLayer.Builder layer = BackupLayer.newBuilder();
        for (int index = 0; index < shardCount; index++) {
            uploadShard(FIRST_SHARD + index);
            PartSummary part =
                    new Catalog(repository).findPart(id, FIRST_SHARD + index).orElseThrow();
            layer.addParts(part.toBuilder().addChunks(ChunkSpace.createRange(index, index + 1)));
        }
        return repository.writeRecord(Catalog.getDataDirectory(id) + "/layer", layer.build());
    }

    private void uploadShard(int shard) throws Exception {
        Row row = Row.newBuilder().setKey(ByteString.copyFromUtf8("key")).build();
        CutSource source = new CutSource(
                ShardCut.newBuilder().setShard(shard).build(),
                false,
                List.of(),
                (version, from, onPage) -> onPage.accept(new CutPage(() -> List.of(row), 0, null)),
                true);
        new PartWriter(repository, id, source, 1 << 20).writePart(progress -> {});
    }
}
