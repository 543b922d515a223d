package io.shardfence.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardCut;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads a model of a cluster whose chunks change owners between backups, in many files and with failures. */
class RepositoryTest {
    private static final ChunkSpace SPACE = new ChunkSpace(30);
    private static final int SHARD_COUNT = 3;
    private static final int PAGE_ROW_COUNT = 7;
    private static final Comparator<String> ROW_ORDER = Comparator.comparing(
                    RepositoryTest::getPosition, Long::compareUnsigned)
            .thenComparing(key -> key);

    private final NavigableMap<String, String> rows = new TreeMap<>(ROW_ORDER);
    private final NavigableMap<String, String> changedRows = new TreeMap<>(ROW_ORDER);
    private final NavigableMap<String, String> deletedRows = new TreeMap<>(ROW_ORDER);
    private Repository repository;
    private Catalog catalog;
    private Random random;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyKeptBackupEqualsItsModel(int seed, @TempDir Path directory) throws Exception {
        random = new Random(seed);
        repository = Repository.openOrCreate(
                RepositoryAccess.newBuilder()
                        .setLocation(directory.toString())
                        .setKey(ByteString.copyFromUtf8(seed % 2 == 0 ? "" : "key"))
                        .build(),
                "cluster");
        catalog = new Catalog(repository);
        Map<String, Map<String, String>> modelsByBackup = new TreeMap<>();
        BackupManifest newest = BackupManifest.getDefaultInstance();
        for (int night = 0; night < 5; night++) {
            changeRows();
            newest = addBackup(newest);
            modelsByBackup.put(newest.getBackupId(), Map.copyOf(rows));
            for (String id : catalog.listBackupIds()) {
                Map<String, String> actual = new ConcurrentHashMap<>();
                new BackupReader(repository, catalog.readManifest(id))
                        .readAllRows((key, value) -> assertThat(actual.put(key.toStringUtf8(), value.toStringUtf8()))
                                .isNull());
                assertThat(actual).isEqualTo(modelsByBackup.get(id));
            }
        }
    }

    @Test
    void encryptionHidesTheMessageAndBindsItToItsKeyAndOffset() {
        byte[] message = "a secret row".getBytes(UTF_8);
        BlobCodec codec = new BlobCodec(ByteString.copyFromUtf8("key"));
        ByteString blob = codec.encodeBlob(message, "file", 5);

        assertThat(new BlobCodec(ByteString.EMPTY)
                        .encodeBlob(message, "file", 5)
                        .toStringUtf8())
                .contains("secret");
        assertThat(blob.toStringUtf8()).doesNotContain("secret");
        assertThat(codec.decodeBlob(blob.toByteArray(), "file", 5)).isEqualTo(message);
        assertThatThrownBy(() -> codec.decodeBlob(blob.toByteArray(), "file", 6))
                .hasMessageContaining("file is corrupt");
        assertThatThrownBy(
                        () -> new BlobCodec(ByteString.copyFromUtf8("other")).decodeBlob(blob.toByteArray(), "file", 5))
                .hasMessageContaining("file is corrupt");
    }

    private void changeRows() {
        changedRows.clear();
        deletedRows.clear();
        for (int count = 0; count < 200; count++) {
            String key = (random.nextInt(5) == 0 ? "{tag}" : "key") + random.nextInt(150);
            if (random.nextInt(3) == 0) {
                rows.remove(key);
                changedRows.remove(key);
                deletedRows.put(key, "");
            } else {
                changedRows.put(key, (random.nextLong() + ";").repeat(random.nextInt(10) == 0 ? 10_000 : 1));
            }
        }
        rows.putAll(changedRows);
    }

    private BackupManifest addBackup(BackupManifest base) throws Exception {
        String id = catalog.createBackupId(0);
        PendingBackup.Builder pending = PendingBackup.newBuilder()
                .setManifest(base.toBuilder()
                        .setBackupId(id)
                        .setChunkCount(SPACE.chunkCount())
                        .setRepositoryId(repository.getAccess().getRepositoryId()));
        IntStream.range(0, SHARD_COUNT)
                .forEach(shard -> pending.addCutsBuilder().setShard(shard));
        IntStream.range(0, SPACE.chunkCount())
                .forEach(chunk -> pending.getCutsBuilder(random.nextInt(SHARD_COUNT))
                        .addChunks(ChunkSpace.createRange(chunk, chunk + 1)));
        catalog.writePending(pending.build());
        for (ShardCut cut : pending.getCutsList()) {
            uploadPart(id, cut, base.getLayersCount() > 0 && random.nextInt(4) > 0);
            catalog.pruneBackups(2, List.of());
        }
        BackupManifest manifest = catalog.createManifest(pending.build());
        catalog.publishBackup(manifest);
        catalog.deletePending(id);
        return manifest;
    }

    /** With a file for each page, every writer fails after three pages, so the part is complete only if they resume. */
    private void uploadPart(String id, ShardCut cut, boolean incremental) throws Exception {
        CutSource source = new CutSource(
                cut,
                incremental,
                incremental ? List.of(1) : List.of(),
                (deleteVersion, from, onPage) -> onPage.accept(
                        readPage(deleteVersion > 0 ? deletedRows : incremental ? changedRows : rows, cut, from)));
        boolean fails = random.nextBoolean();
        for (int attempt = 0; ; attempt++) {
            AtomicInteger pageCount = new AtomicInteger();
            try {
                new PartWriter(repository, id, source, fails ? 0 : Integer.MAX_VALUE).writePart(progress -> {
                    if (fails && pageCount.incrementAndGet() == 3) {
                        throw new CancellationException();
                    }
                });
                return;
            } catch (CancellationException e) {
                assertThat(attempt).isLessThan(100);
            }
        }
    }

    private static CutPage readPage(NavigableMap<String, String> table, ShardCut cut, RowCursor from) {
        List<Row> remaining = (from.getKey().isEmpty()
                        ? table
                        : table.tailMap(from.getKey().toStringUtf8()))
                .entrySet().stream()
                        .filter(row -> cut.getChunksList().stream()
                                .anyMatch(range -> range.getStart() == SPACE.getChunk(getPosition(row.getKey()))))
                        .map(row -> Row.newBuilder()
                                .setKey(ByteString.copyFromUtf8(row.getKey()))
                                .setValue(ByteString.copyFromUtf8(row.getValue()))
                                .build())
                        .toList();
        RowCursor next = remaining.size() > PAGE_ROW_COUNT
                ? RowCursor.newBuilder()
                        .setKey(remaining.get(PAGE_ROW_COUNT).getKey())
                        .build()
                : null;
        return new CutPage(() -> remaining.stream().limit(PAGE_ROW_COUNT).toList(), 0, next);
    }

    private static long getPosition(String key) {
        return Positions.hashKey(key.getBytes(UTF_8));
    }
}
