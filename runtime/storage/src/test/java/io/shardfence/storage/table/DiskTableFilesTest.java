package io.shardfence.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTableFilesTest {
    private static final long ID = -7;

    private final Random random = new Random(1);
    private final TaskQueue tasks = new TaskQueue();
    private final byte[] bytes = new byte[1_000_001];
    private TableFile table;
    private DiskTableFiles files;

    @TempDir
    Path directory;

    @BeforeEach
    void openFiles() {
        random.nextBytes(bytes);
        table = new TableChecksum().update(ByteBuffer.wrap(bytes)).toTableFile(ID);
        files = new DiskTableFiles(directory, tasks, () -> 0);
    }

    @AfterEach
    void closeFiles() {
        files.close();
    }

    @Test
    void piecesOfAnySizeAreReadBackFromMemoryAndFromTheDisk() throws IOException {
        receiveFile(bytes);
        assertRandomReadsMatch();
        assertThat(verifyFile()).isTrue();
        writeLabelOfFormat3();
        assertThat(Arrays.equals(Files.readAllBytes(files.getPath(ID)), bytes)).isTrue();

        reopenFiles();
        assertRandomReadsMatch();
        assertThat(files.has(ID)).isTrue();
        assertThat(files.listInherited()).containsExactly(new InheritedTable(table, 3, 4, 10));
    }

    @Test
    void temporaryAndDamagedFilesAreDeletedAtStart() throws IOException {
        receiveFile(bytes);
        writeLabelOfFormat3();
        bytes[100] ^= 1;
        Files.write(files.getPath(ID), bytes);
        Files.write(files.getPath(files.generateId()), bytes);
        reopenFiles();

        assertThat(files.listInherited()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void corruptPieceFailsVerification() {
        byte[] corruptBytes = bytes.clone();
        corruptBytes[500_000] ^= 1;
        receiveFile(corruptBytes);

        assertThat(verifyFile()).isFalse();
        assertThat(files.isStored(ID)).isFalse();
        receiveFile(bytes);
        assertRandomReadsMatch();
        assertThat(verifyFile()).isTrue();
    }

    @Test
    void damageOnTheDiskFailsTheNextVerification() throws IOException {
        receiveFile(bytes);
        assertThat(verifyFile()).isTrue();
        bytes[bytes.length - 1] ^= 1;
        Files.write(files.getPath(ID), bytes);

        assertThat(verifyFile()).isFalse();
        assertThat(files.has(ID)).isFalse();
    }

    @Test
    void fileThatIsLostWhileItArrivesFailsTheNextAppend() throws IOException {
        files.create(table, false);
        assertThat(appendPiece(bytes, 0, 5_000)).isTrue();
        Files.delete(files.getPath(ID));

        assertThat(appendPiece(bytes, 5_000, 5_000)).isFalse();
        assertThat(files.getReservedByteCount()).isZero();
    }

    @Test
    void receivingAFileAgainLeavesALinkToTheDeletedOneIntact() throws IOException {
        receiveFile(bytes);
        Path link = Files.createLink(directory.resolve("link"), files.getPath(ID));
        files.delete(ID);
        receiveFile(new byte[bytes.length]);

        assertThat(Arrays.equals(Files.readAllBytes(link), bytes)).isTrue();
    }

    @Test
    void fileThatDoesNotFitIsRefused() {
        long freeBytes = directory.toFile().getTotalSpace();

        assertThat(files.create(table.toBuilder().setByteCount(freeBytes).build(), true))
                .isFalse();
        assertThat(files.getReservedByteCount()).isZero();
    }

    private void receiveFile(byte[] contents) {
        assertThat(files.create(table, false)).isTrue();
        for (int offset = 0, byteCount; offset < contents.length; offset += byteCount) {
            byteCount = drawPieceBytes(offset);
            assertThat(appendPiece(contents, offset, byteCount)).isTrue();
        }
    }

    private void assertRandomReadsMatch() {
        for (int count = 0; count < 100; count++) {
            int offset = random.nextInt(bytes.length);
            int byteCount = drawPieceBytes(offset);
            ByteString piece = awaitResult(callback -> files.read(ID, offset, byteCount, callback));
            assertThat(ByteString.copyFrom(bytes, offset, byteCount).equals(piece))
                    .as("%d bytes at offset %d", byteCount, offset)
                    .isTrue();
        }
    }

    private int drawPieceBytes(int offset) {
        int byteCount = random.nextBoolean() ? Limits.MAX_PIECE_BYTES : 1 + random.nextInt(10_000);
        return Math.min(byteCount, bytes.length - offset);
    }

    private boolean appendPiece(byte[] contents, int offset, int byteCount) {
        return this.<Boolean>awaitResult(
                callback -> files.append(ID, ByteString.copyFrom(contents, offset, byteCount), callback));
    }

    private boolean verifyFile() {
        return this.<Boolean>awaitResult(callback -> files.verify(ID, callback));
    }

    private void writeLabelOfFormat3() throws IOException {
        Files.createFile(
                directory.resolve("%016x-%x-%x-3-4-a.label".formatted(ID, table.getByteCount(), table.getChecksum())));
    }

    private void reopenFiles() {
        files.close();
        files = new DiskTableFiles(directory, tasks, () -> 0);
    }

    private <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        tasks.waitUntil(() -> !results.isEmpty());
        return results.get(0);
    }
}
