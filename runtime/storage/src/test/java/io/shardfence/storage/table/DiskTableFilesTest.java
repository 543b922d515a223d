package io.shardfence.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.env.IncomingTable.Verdict;
import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.wire.TableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTableFilesTest {
    private static final long ID = -7;

    private final Random random = new Random(1);
    private byte[] bytes;
    private TableFile table;
    private DiskTableFiles files;

    @TempDir
    Path directory;

    @BeforeEach
    void openFiles() {
        createBytes(2_000_001);
        files = new DiskTableFiles(directory, () -> 0, () -> 0);
    }

    @AfterEach
    void closeFiles() {
        files.close();
    }

    @Test
    void piecesOfAnySizeAreReadBackFromMemoryAndFromTheDisk() throws IOException {
        // Larger than the pool of blocks.
        createBytes(50_000_001);
        IncomingTable file = receiveFile(bytes);

        assertThat(verifyFile(file)).isEqualTo(Verdict.INTACT);
        assertRandomReadsMatch(file);
        assertThat(Arrays.equals(Files.readAllBytes(files.getPath(ID)), bytes)).isTrue();
        assertThat(files.getReservedByteCount()).isZero();
    }

    @Test
    void piecesAreReadableBeforeTheFileIsComplete() {
        assertRandomReadsMatch(receiveFile(Arrays.copyOf(bytes, 700_000)));
    }

    @Test
    void inheritedFileSurvivesRestartsUntilItIsDeleted() throws IOException {
        writeFileOfFormat3();
        reopenFiles();
        reopenFiles();

        assertThat(files.listInherited()).containsExactly(new InheritedTable(table, 3, 4, 10));
        assertThat(Arrays.equals(Files.readAllBytes(files.getPath(ID)), bytes)).isTrue();
        files.delete(ID);
        files.close();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void temporaryAndDamagedFilesAreDeletedAtStart() throws IOException {
        verifyFile(receiveFile(bytes));
        bytes[100] ^= 1;
        writeFileOfFormat3();

        reopenFiles();

        assertThat(files.listInherited()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void corruptPieceFailsVerification() {
        byte[] corruptBytes = bytes.clone();
        corruptBytes[500_000] ^= 1;

        assertThat(verifyFile(receiveFile(corruptBytes))).isEqualTo(Verdict.CORRUPT);
        assertThat(verifyFile(receiveFile(bytes))).isEqualTo(Verdict.INTACT);
    }

    @Test
    void damageOnTheDiskFailsVerification() throws IOException {
        IncomingTable file = receiveFile(bytes);
        bytes[bytes.length - 1] ^= 1;

        Files.write(((DiskTable) file).path, bytes);

        assertThat(verifyFile(file)).isEqualTo(Verdict.CORRUPT);
    }

    @Test
    void fileThatIsLostWhileItArrivesFailsVerification() throws IOException {
        IncomingTable file = receiveFile(bytes);

        Files.delete(((DiskTable) file).path);

        assertThat(verifyFile(file)).isEqualTo(Verdict.CORRUPT);
    }

    @Test
    void receivingAFileAgainLeavesALinkToTheDeletedOneIntact() throws IOException {
        verifyFile(receiveFile(bytes));
        Path link = Files.createLink(directory.resolve("link"), files.getPath(ID));

        files.delete(ID);
        receiveFile(new byte[bytes.length]);

        assertThat(Arrays.equals(Files.readAllBytes(link), bytes)).isTrue();
    }

    @Test
    void piecesThatArriveAfterTheDeletionLeaveNoFile() {
        IncomingTable file = files.create(table, false);

        files.delete(ID);
        appendPieces(file, bytes);

        assertThat(verifyFile(file)).isEqualTo(Verdict.CORRUPT);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void fileThatDoesNotFitIsRefused() {
        long freeBytes = directory.toFile().getTotalSpace();

        assertThat(files.create(table.toBuilder().setByteCount(freeBytes).build(), true))
                .isNull();
        assertThat(files.getReservedByteCount()).isZero();
    }

    private void createBytes(int byteCount) {
        bytes = new byte[byteCount];
        random.nextBytes(bytes);
        table = new TableChecksum().update(ByteBuffer.wrap(bytes)).toTableFile(ID);
    }

    private IncomingTable receiveFile(byte[] contents) {
        IncomingTable file = files.create(table, false);
        appendPieces(file, contents);
        return file;
    }

    private void appendPieces(IncomingTable file, byte[] contents) {
        for (int offset = 0, byteCount; offset < contents.length; offset += byteCount) {
            byteCount = drawPieceBytes(contents.length - offset);
            CompletableFuture<Void> done = new CompletableFuture<>();
            file.append(ByteString.copyFrom(contents, offset, byteCount), () -> done.complete(null));
            done.join();
        }
    }

    private void assertRandomReadsMatch(IncomingTable file) {
        int readableBytes = (int) file.getReadableByteCount();
        for (int count = 0; count < 300; count++) {
            int offset = random.nextInt(readableBytes);
            int byteCount = drawPieceBytes(readableBytes - offset);
            CompletableFuture<ByteString> piece = new CompletableFuture<>();
            file.read(offset, byteCount, piece::complete);
            assertThat(ByteString.copyFrom(bytes, offset, byteCount).equals(piece.join()))
                    .as("%d bytes at offset %d", byteCount, offset)
                    .isTrue();
        }
    }

    private int drawPieceBytes(int maxBytes) {
        return Math.min(random.nextBoolean() ? Limits.MAX_PIECE_BYTES : 1 + random.nextInt(10_000), maxBytes);
    }

    private Verdict verifyFile(IncomingTable file) {
        CompletableFuture<Verdict> verdict = new CompletableFuture<>();
        file.verify(verdict::complete);
        if (verdict.join() == Verdict.INTACT) {
            assertThat(files.markVerified(file)).isTrue();
        }
        return verdict.join();
    }

    private void writeFileOfFormat3() throws IOException {
        Files.write(directory.resolve("%016x.sst".formatted(ID)), bytes);
        Files.createFile(
                directory.resolve("%016x-%x-%x-3-4-a.label".formatted(ID, table.getByteCount(), table.getChecksum())));
    }

    private void reopenFiles() {
        files.close();
        files = new DiskTableFiles(directory, () -> 0, () -> 0);
    }
}
