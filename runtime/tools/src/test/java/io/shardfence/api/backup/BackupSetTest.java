package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Row;
import io.shardfence.routing.SnapshotSink.Header;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three shards, of which shard N owns chunk N. */
class BackupSetTest {
    private static final int SHARD_COUNT = 3;
    private static final int ROW_COUNT = 30;
    private static final long HISTORY_ID = 5;

    @TempDir
    Path directory;

    @BeforeEach
    void writeBackup() throws IOException {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            writeSnapshot(createHeader(shard), createRows(shard, 4));
        }
    }

    @Test
    void intactSetVerifiesWhateverElseTheDirectoryHolds() throws Exception {
        Files.writeString(directory.resolve("README"), "notes");
        Files.write(directory.resolve("._shard-0.snapshot"), new byte[] {0, 5, 0x16, 7});
        Files.copy(getPath(0), directory.resolve(".shard-0.snapshot.1.partial"));
        Files.move(getPath(1), directory.resolve("renamed"));

        assertThat(BackupSet.verifyDirectory(directory).getRowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void fileThatIsReplacedAfterItsVerificationYieldsNoRow() throws Exception {
        SnapshotInfo verified =
                BackupSet.verifyDirectory(directory).getSnapshots().get(1);
        Files.delete(getPath(1));
        writeSnapshot(createHeader(1, "cluster", 7, List.of("next-stop"), 1, 2), createRows(1, 4));
        List<ByteString> keys = new ArrayList<>();

        assertThatThrownBy(() -> SnapshotReader.readVerifiedSnapshot(verified, (key, value) -> keys.add(key)))
                .hasMessageContaining("changed after it was verified");
        assertThat(keys).isEmpty();
    }

    @Test
    void rowsOfTheLargestSizeSurviveAcrossBlocks() throws Exception {
        List<Row> expected = createRows(1, Limits.MAX_VALUE_BYTES);
        SnapshotInfo written = writeSnapshot(createHeader(1), expected);
        List<Row> actual = new ArrayList<>();

        assertThat(SnapshotReader.readSnapshot(
                        getPath(1),
                        (key, value) -> actual.add(
                                Row.newBuilder().setKey(key).setValue(value).build())))
                .isEqualTo(written);
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void everyFlippedByteAndEveryTruncationNamesTheShard() throws IOException {
        byte[] intact = Files.readAllBytes(getPath(1));
        for (int index = 0; index < intact.length; index++) {
            byte[] flipped = intact.clone();
            flipped[index] ^= (byte) (1 << (index % Byte.SIZE));
            Files.write(getPath(1), flipped);
            expectRejection("shard 1");
            Files.write(getPath(1), Arrays.copyOf(intact, index));
            expectRejection("shard 1");
        }
        Files.write(getPath(1), Arrays.copyOf(intact, intact.length + 1));
        expectRejection("bytes follow the trailer");
    }

    @Test
    void missingOrRepeatedShardIsNamed() throws IOException {
        Files.copy(getPath(0), directory.resolve("copy"));
        Files.delete(getPath(2));

        expectRejection("shard 0 has two snapshots");
        expectRejection("shard 2 is missing");
    }

    @Test
    void snapshotOfAnotherVersionStopOrClusterIsNamed() throws IOException {
        for (Header foreign : List.of(
                createHeader(0, "cluster", 8, List.of("stop"), 0, 1),
                createHeader(0, "cluster", 7, List.of("yesterday"), 0, 1),
                createHeader(0, "other", 7, List.of("stop"), 0, 1))) {
            writeSnapshot(foreign, List.of());
            expectRejection("shard 0 (shard-0.snapshot) is from another backup");
        }
    }

    @Test
    void snapshotFromTheOtherSideOfARestoreIsNamed() throws IOException {
        Header before = createHeader(0, "cluster", 7, List.of("stop"), 0, 1);
        writeSnapshot(
                new Header(
                        "cluster",
                        0,
                        before.shardCount(),
                        before.chunkCount(),
                        before.stopIds(),
                        7,
                        before.timeUs(),
                        before.chunks(),
                        3,
                        HISTORY_ID,
                        before.stopTimesUs()),
                List.of());

        assertThatThrownBy(() -> BackupSet.verifyDirectory(directory))
                .hasMessageContainingAll("shard 0", "restore version 3");
    }

    /** The cases are another history, a rollback that kept the history id, and a file of format 1. */
    @ParameterizedTest
    @CsvSource({"6, 1, history 0000000000000006", "5, 2, stop time 2 us", "0, 0, file format 1"})
    void snapshotOfAnotherUseOfTheStopIdIsRejected(long historyId, long stopTimeUs, String expectedText)
            throws Exception {
        Header old = createHeader(0);
        writeSnapshot(
                new Header(
                        "cluster",
                        0,
                        SHARD_COUNT,
                        SHARD_COUNT,
                        old.stopIds(),
                        7,
                        old.timeUs(),
                        old.chunks(),
                        0,
                        historyId,
                        List.of(stopTimeUs)),
                createRows(0, 8));

        assertThatThrownBy(() -> BackupSet.verifyDirectory(directory, "stop"))
                .hasMessageContainingAll("shard 0", expectedText);
    }

    @Test
    void sharedLongerHoldDoesNotHideTwoUsesOfAStopId() throws Exception {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            writeSnapshot(
                    new Header(
                            "cluster",
                            shard,
                            SHARD_COUNT,
                            SHARD_COUNT,
                            List.of("freeze", "stop"),
                            7,
                            1,
                            createHeader(shard).chunks(),
                            0,
                            HISTORY_ID,
                            List.of(1L, shard == 0 ? 3L : 2L)),
                    List.of());
        }

        assertThatThrownBy(() -> BackupSet.verifyDirectory(directory, "stop")).hasMessageContaining("shard 0");
        assertThatThrownBy(() -> BackupSet.verifyDirectory(directory))
                .hasMessageContaining("may be from another backup");
    }

    @Test
    void overlappingStopOfAnotherToolIsHarmless() throws Exception {
        writeSnapshot(createHeader(0, "cluster", 7, List.of("other-tool", "stop"), 0, 1), List.of());

        assertThat(BackupSet.verifyDirectory(directory).getSnapshots()).hasSize(SHARD_COUNT);
    }

    @Test
    void snapshotsOfTwoStopsAreRejectedBesideAHoldThatSpansBoth() throws Exception {
        writeSnapshot(createHeader(0, "cluster", 7, List.of("stop", "night-2"), 0, 1), List.of());
        writeSnapshot(createHeader(2, "cluster", 7, List.of("stop", "night-1"), 2, 3), List.of());

        expectRejection("shard 2 (shard-2.snapshot) was taken under the stops [stop, night-1]");
        assertThatThrownBy(() -> BackupSet.verifyDirectory(directory, "night-2"))
                .hasMessageContainingAll("shard 1", "shard 2", "not under 'night-2'");
        assertThat(BackupSet.verifyDirectory(directory, "stop").getSnapshots()).hasSize(SHARD_COUNT);
    }

    @Test
    void timeOfTheSetIsThatOfItsOldestSnapshot() throws Exception {
        Header old = createHeader(0);
        writeSnapshot(
                new Header(
                        "cluster",
                        0,
                        SHARD_COUNT,
                        SHARD_COUNT,
                        old.stopIds(),
                        7,
                        old.timeUs() + 1,
                        old.chunks(),
                        0,
                        HISTORY_ID,
                        old.stopTimesUs()),
                List.of());

        assertThat(BackupSet.verifyDirectory(directory).getFirstHeader().timeUs())
                .isEqualTo(old.timeUs());
    }

    @Test
    void chunkWithTwoOwnersOrNoneIsRejected() throws IOException {
        writeSnapshot(createHeader(2, "cluster", 7, List.of("stop"), 1, 2), List.of());

        expectRejection("shard 1 and shard 2 both claim positions 5555555555555556 to aaaaaaaaaaaaaaaa");
        expectRejection("no shard claims positions aaaaaaaaaaaaaaab to ffffffffffffffff");
    }

    @Test
    void foreignOrRepeatedRowIsRejected() throws IOException {
        writeSnapshot(createHeader(1), createRows(2, 4));
        expectRejection("outside the shard's chunks");

        Row row = createRows(1, 4).get(0);
        writeSnapshot(createHeader(1), List.of(row, row));
        expectRejection("repeated or out of order");
    }

    @Test
    void unfinishedSnapshotLeavesTheDirectoryAsItWas() throws IOException {
        byte[] expected = Files.readAllBytes(getPath(0));
        try (SnapshotWriter writer = new SnapshotWriter(getPath(0))) {
            writer.writeHeader(createHeader(0));
        }

        assertThat(getPath(0)).hasBinaryContent(expected);
        assertThat(directory.toFile().list()).hasSize(SHARD_COUNT);
    }

    @Test
    void backupRefusesADirectoryThatHoldsOne() {
        assertThatThrownBy(() -> Backup.prepareDirectory(directory)).hasMessageContaining("already holds snapshots");
    }

    private void expectRejection(String text) {
        assertThatThrownBy(() -> BackupSet.verifyDirectory(directory))
                .isInstanceOf(AdminException.class)
                .hasMessageContaining(text);
    }

    private Path getPath(int shard) {
        return directory.resolve("shard-" + shard + ".snapshot");
    }

    private static Header createHeader(int shard) {
        return createHeader(shard, "cluster", 7, List.of("stop"), shard, shard + 1);
    }

    private static Header createHeader(
            int shard, String clusterId, long mapVersion, List<String> stopIds, int startChunk, int endChunk) {
        return new Header(
                clusterId,
                shard,
                SHARD_COUNT,
                SHARD_COUNT,
                stopIds,
                mapVersion,
                1,
                List.of(ChunkSpace.createRange(startChunk, endChunk)),
                0,
                HISTORY_ID,
                Collections.nCopies(stopIds.size(), 1L));
    }

    private static List<Row> createRows(int chunk, int valueBytes) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> ByteString.copyFromUtf8("key" + index))
                .filter(key -> new ChunkSpace(SHARD_COUNT).getChunk(Positions.hashKey(key)) == chunk)
                .sorted(Comparator.comparing((ByteString key) -> Positions.hashKey(key), Long::compareUnsigned))
                .map(key -> Row.newBuilder()
                        .setKey(key)
                        .setValue(ByteString.copyFrom(Arrays.copyOf(key.toByteArray(), valueBytes)))
                        .build())
                .toList();
    }

    private SnapshotInfo writeSnapshot(Header header, List<Row> rows) throws IOException {
        try (SnapshotWriter writer = new SnapshotWriter(getPath(header.shard()))) {
            writer.writeHeader(header);
            writer.writeRows(rows);
            return writer.commitFile(header);
        }
    }
}
