package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import io.shardfence.protocol.wire.BlockIndex;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import io.shardfence.protocol.wire.ShardCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row changes in the uploader's memory, before the checksum of its blob is computed. */
class DamagedRowTest {
    private static final Row DAMAGED_ROW =
            RowChecksums.createRow(ByteString.copyFromUtf8("key"), ByteString.copyFromUtf8("right")).toBuilder()
                    .setValue(ByteString.copyFromUtf8("wrong"))
                    .build();

    @TempDir
    private Path directory;

    @Test
    void uploadFailsAndLeavesNoPart() throws IOException {
        try (Repository repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster")) {
            Catalog catalog = new Catalog(repository);
            String id = catalog.createBackupId(0);
            CutSource source = new CutSource(
                    ShardCut.getDefaultInstance(),
                    false,
                    List.of(),
                    (version, from, onPage) -> onPage.accept(new CutPage(() -> List.of(DAMAGED_ROW), 0, null)));

            assertThatThrownBy(
                            () -> new PartWriter(repository, id, source, Integer.MAX_VALUE).writePart(progress -> {}))
                    .hasMessageContaining("no longer matches its checksum");
            assertThat(catalog.findPart(id, 0)).isEmpty();
        }
    }

    @Test
    void readerReportsTheFileAsDamaged() throws IOException {
        try (Repository repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster")) {
            FileBuffer file = repository.createFileBuffer("data/backup/shard-0/rows-1");
            BlobSpan.Builder allPositions = BlobSpan.newBuilder().setLastPosition(-1);
            BlobReference block =
                    file.appendBlob(RowList.newBuilder().addRows(DAMAGED_ROW).build());
            BlobReference index = file.appendBlob(BlockIndex.newBuilder()
                    .addBlocks(allPositions.setBlob(block))
                    .build());
            repository.writeFile(file);
            BackupRun run =
                    BackupRun.newBuilder().addFiles(allPositions.setBlob(index)).build();

            assertThatThrownBy(new RunCursor(
                            new RunCursor.Caches(new BlobCache(repository.getBlobReader()), new BlockCache()),
                            run,
                            0,
                            0,
                            -1,
                            1)::advance)
                    .hasMessageContaining("rows-1")
                    .hasMessageContaining("does not match its checksum");
        }
    }
}
