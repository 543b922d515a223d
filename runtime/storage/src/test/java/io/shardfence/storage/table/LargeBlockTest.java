package io.shardfence.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.IncomingTable.Verdict;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ZFS, CephFS and others report blocks that are as large as a read or write of {@link BulkIo}, or larger. */
class LargeBlockTest {
    private static final int PIECE_BYTES = 200_000;
    private static final int PIECE_COUNT = 12;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {128 << 10, 512 << 10, 1 << 20, 4 << 20, 3 << 20})
    void fileIsWrittenVerifiedAndReadFromTheDisk(int fileSystemBlockBytes) {
        byte[] bytes = new byte[PIECE_COUNT * PIECE_BYTES];
        new Random(1).nextBytes(bytes);
        TableChecksum checksum = new TableChecksum();
        checksum.update(ByteBuffer.wrap(bytes));
        BulkIo io = new BulkIo(fileSystemBlockBytes, () -> 0);
        BlockPool pool = new BlockPool(io::allocateBlock);
        DiskTable table = new DiskTable(checksum.toTableFile(1), directory.resolve("1.sst"), null, io, pool);
        try {
            for (int offset = 0; offset < bytes.length; offset += PIECE_BYTES) {
                table.append(ByteString.copyFrom(bytes, offset, PIECE_BYTES), () -> {});
            }
            CompletableFuture<Verdict> verdict = new CompletableFuture<>();
            table.verify(verdict::complete);
            assertThat(verdict.join()).isEqualTo(Verdict.INTACT);

            // The pool reuses the file's buffers for these blocks.
            for (int count = 0; count < BlockPool.CACHED_BLOCK_COUNT; count++) {
                pool.takeBlock(() -> {});
            }
            for (int offset = 0; offset < bytes.length; offset += PIECE_BYTES) {
                CompletableFuture<ByteString> piece = new CompletableFuture<>();
                table.read(offset, PIECE_BYTES, piece::complete);
                assertThat(ByteString.copyFrom(bytes, offset, PIECE_BYTES).equals(piece.join()))
                        .as("the piece at offset %d", offset)
                        .isTrue();
            }
        } finally {
            table.delete();
            io.close();
        }
    }
}
