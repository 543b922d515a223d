package io.shardfence.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DamagedStores.LogEnd;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.storage.LogModel;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentedLogStoreTest {
    private static final int SMALL_SEGMENT_BYTES = 4_000;
    private static final int LARGE_SEGMENT_BYTES = 1 << 20;
    private static final int SECTOR_BYTES = 512;
    private static final int PAGE_BYTES = 4096;
    private static final int HEADER_BYTES = CommitSlot.HEADER_BYTES;
    private static final ByteString PAYLOAD = ByteString.copyFromUtf8("x".repeat(500));
    private static final int COMMIT_BYTES = 2 * LogRecord.HEADER_BYTES + PAYLOAD.size();

    private final TaskQueue tasks = new TaskQueue();
    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    /** Any subset of the last commit's sectors may have reached the disk. */
    @Test
    void tornCommitLeavesAPrefixAndItsRemainsNeverReappear() throws IOException {
        List<LogModel> allowedStates = List.of(LogModel.EMPTY);
        int tornCount = 0;
        for (int crash = 0; crash < 60; crash++) {
            byte[] before;
            boolean hadMarker;
            try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
                LogModel model = LogModel.recoverContents(store);
                int stateIndex = allowedStates.lastIndexOf(model);
                assertThat(stateIndex)
                        .as("index of the state after crash %d", crash)
                        .isNotNegative();
                tornCount += stateIndex < allowedStates.size() - 1 ? 1 : 0;
                tasks.waitForCallback(store::sync);
                before = listSegments().isEmpty()
                        ? new byte[0]
                        : Files.readAllBytes(listSegments().get(0));
                hadMarker = !listFiles(".synced").isEmpty();
                allowedStates = new ArrayList<>(List.of(model));
                for (int write = 0; write < 30; write++) {
                    model = model.performRandomWrite(store, random);
                    allowedStates.add(model);
                }
                tasks.waitForCallback(store::sync);
            }
            revertRandomSectors(listSegments().get(0), before);
            if (!hadMarker) {
                deleteSyncMarker();
            }
        }
        assertThat(tornCount).isGreaterThan(20);
    }

    @Test
    void anyFlippedBitBeforeTheLastCommitIsReportedAsCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        removePageCopy();
        Path path = listSegments().get(0);
        byte[] bytes = Files.readAllBytes(path);
        int earlierCommitBytes = 4 * (2 * LogRecord.HEADER_BYTES + PAYLOAD.size());
        for (int offset = 0; offset < earlierCommitBytes; offset += 1 + random.nextInt(12)) {
            byte[] damaged = bytes.clone();
            damaged[offset] ^= (byte) (1 << random.nextInt(8));
            Files.write(path, damaged);
            assertCorrupt(LARGE_SEGMENT_BYTES, "checksum mismatch");
        }
    }

    @Test
    void anyFlippedBitIsReportedAsCorruptionUnlessItsPageIsCopied() throws IOException {
        int entryCount = PAGE_BYTES / COMMIT_BYTES + 2;
        writeEntries(LARGE_SEGMENT_BYTES, entryCount);
        Path path = listSegments().get(0);
        byte[] bytes = Files.readAllBytes(path);
        int endOffset = entryCount * COMMIT_BYTES;
        for (int offset = 0; offset < endOffset; offset += 1 + random.nextInt(offset < PAGE_BYTES ? 12 : 60)) {
            byte[] damaged = bytes.clone();
            damaged[HEADER_BYTES + offset] ^= (byte) (1 << random.nextInt(8));
            Files.write(path, damaged);
            if (offset < PAGE_BYTES) {
                assertCorrupt(LARGE_SEGMENT_BYTES, "checksum mismatch");
            } else {
                LogRecovery.recoverIndex(directory);
                byte[] repaired = Files.readAllBytes(path);
                assertThat(Arrays.copyOfRange(repaired, HEADER_BYTES, repaired.length))
                        .isEqualTo(Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + endOffset));
            }
        }
    }

    @Test
    void truncatedNewestSegmentIsReportedAsCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        Path path = listSegments().get(0);
        byte[] bytes = Files.readAllBytes(path);
        for (int size = 0; size < HEADER_BYTES + 5 * COMMIT_BYTES; size += COMMIT_BYTES / 2) {
            Files.write(path, Arrays.copyOf(bytes, size));
            assertCorrupt(LARGE_SEGMENT_BYTES, "lacks synced records");
        }
    }

    @Test
    void flippedBitInTheLastCommitIsReportedAsCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        removePageCopy();
        flipBit(listSegments().get(0), 5 * COMMIT_BYTES - 1);
        assertCorrupt(LARGE_SEGMENT_BYTES, "lacks synced records");
    }

    @Test
    void flippedBitInTheLastCommitBeforeTheCopiedPageIsReportedAsCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, PAGE_BYTES / COMMIT_BYTES + 1);
        flipBit(listSegments().get(0), PAGE_BYTES - 1);
        assertCorrupt(LARGE_SEGMENT_BYTES, "lacks synced records");
    }

    @Test
    void truncatedSegmentWithoutItsSyncMarkerIsReportedAsCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        SegmentFiles.convertToRelease062(directory);
        truncateFirstSegment(3 * COMMIT_BYTES);
        deleteSyncMarker();
        assertCorrupt(LARGE_SEGMENT_BYTES, ".synced is missing");
    }

    @Test
    void missingSyncMarkerIsReportedAsCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        deleteSyncMarker();
        assertCorrupt(LARGE_SEGMENT_BYTES, ".synced is missing");
    }

    @Test
    void missingNewestSegmentIsReportedAsCorruption() throws IOException {
        writeEntries(SMALL_SEGMENT_BYTES, 30);
        Files.delete(listSegments().get(listSegments().size() - 1));
        assertCorrupt(SMALL_SEGMENT_BYTES, "is missing");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneDamagedSlotLosesNoEntryAndTwoAreReportedAsCorruption(int slotIndex) throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        flipBit(listSegments().get(0), slotIndex * CommitSlot.SLOT_BYTES - HEADER_BYTES);
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.recover().get(0).terms()).hasSize(5);
        }

        flipBit(listSegments().get(0), -HEADER_BYTES);
        flipBit(listSegments().get(0), -CommitSlot.SLOT_BYTES);

        assertCorrupt(LARGE_SEGMENT_BYTES, "lacks synced records");
    }

    /** The next commit begins in the same process or after a start, and a power failure destroys all that it writes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToACommitWithASecondSyncIsReportedAfterATornCommit(boolean restarts) throws IOException {
        SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES);
        store.append(1, 1, 1, PAYLOAD);
        tasks.waitForCallback(store::sync);
        store.append(1, 2, 1, ByteString.copyFrom(new byte[2 * PAGE_BYTES]));
        store.requestSecondSync();
        tasks.waitForCallback(store::sync);
        if (restarts) {
            store.close();
            store = openStore(LARGE_SEGMENT_BYTES);
        }
        Path path = listSegments().get(0);
        byte[] before = Files.readAllBytes(path);
        store.append(1, 3, 1, PAYLOAD);
        tasks.waitForCallback(store::sync);
        store.close();
        int slotOffset = SegmentFiles.findSlotWrittenBeforeSync(path, Files.readAllBytes(path)) * CommitSlot.SLOT_BYTES;
        Arrays.fill(before, slotOffset, slotOffset + CommitSlot.SLOT_BYTES, (byte) 0);
        Files.write(path, before);

        flipBit(path, PAGE_BYTES);

        assertCorrupt(LARGE_SEGMENT_BYTES, "lacks synced records");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logOfRelease062KeepsItsEntriesAndGetsSlots(boolean isConversionInterrupted) throws IOException {
        writeEntries(SMALL_SEGMENT_BYTES, 30);
        SegmentFiles.convertToRelease062(directory);
        Path newestPath = listSegments().get(listSegments().size() - 1);
        // The marker's copy repairs this.
        flipBit(newestPath, 0);
        if (isConversionInterrupted) {
            byte[] bytes = Files.readAllBytes(newestPath);
            LogRecovery.recoverIndex(directory);
            Files.write(newestPath, bytes);
        }

        for (int entryCount = 30; entryCount < 50; entryCount++) {
            try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
                assertThat(store.recover().get(0).terms()).hasSize(entryCount);
                assertThat(List.of(store.read(1, 1), store.read(1, entryCount))).containsOnly(PAYLOAD);
                store.append(1, entryCount + 1, 1, PAYLOAD);
                tasks.waitForCallback(store::sync);
            }
        }

        assertThat(newestPath).doesNotExist();
        assertThat(getSyncMarker()).isEmptyFile();
    }

    @Test
    void conversionDeletesTheFreeFilesBeforeItWritesAndKeepsTheEntriesIfItFails() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        SegmentFiles.convertToRelease062(directory);
        Path freeFile = Files.createFile(directory.resolve("00000000-0000000000000000.log.free"));
        Path blockedCopy = Files.createDirectory(directory.resolve("converted.tmp"));

        assertThatThrownBy(() -> openStore(LARGE_SEGMENT_BYTES)).hasMessageContaining("cannot open the log");

        assertThat(freeFile).doesNotExist();
        Files.delete(blockedCopy);
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.recover().get(0).terms()).hasSize(5);
        }
    }

    /** The larger commit extends the file, whose new size the crash loses. */
    @ParameterizedTest
    @ValueSource(ints = {500, 500_000})
    void tornTailBeyondTheSyncMarkerIsNotCorruption(int payloadBytes) throws IOException {
        truncateFirstSegment(writeCommitWithoutMarkerUpdate(payloadBytes));
        flipBit(listSegments().get(0), 2 * COMMIT_BYTES - 1);

        // The first start truncates the segment, and ends before any sync.
        for (int start = 0; start < 2; start++) {
            try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
                assertThat(store.recover().get(0).terms()).containsExactly(1);
            }
        }
    }

    @Test
    void damageHidesTheEndOfEachLogWithoutALaterEntry() throws IOException {
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            for (int group = 1; group <= 3; group++) {
                store.append(group, 1, 7, PAYLOAD);
                tasks.waitForCallback(store::sync);
            }
        }
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).containsOnlyKeys(1, 2, 3);

        removePageCopy();
        flipBit(listSegments().get(0), 2 * COMMIT_BYTES - 1);
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).isEqualTo(Map.of(3, new LogEnd(1, 7)));

        truncateFirstSegment(COMMIT_BYTES);
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).isEmpty();
    }

    @Test
    void damageBeforeTheCopiedPageHidesTheEndOfEachLogWithoutALaterEntry() throws IOException {
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            for (int group = 1; group <= 3; group++) {
                store.append(group, 1, 7, group < 3 ? PAYLOAD : ByteString.copyFrom(new byte[PAGE_BYTES]));
                tasks.waitForCallback(store::sync);
            }
        }

        flipBit(listSegments().get(0), 2 * COMMIT_BYTES - 1);
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).isEqualTo(Map.of(3, new LogEnd(1, 7)));

        truncateFirstSegment(COMMIT_BYTES);
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).isEmpty();
    }

    /** That release recorded the file's size beside a synced offset that could lag after a power failure. */
    @Test
    void truncationBeyondALaggingMarkerOfRelease060IsReportedAsCorruption() throws IOException {
        writeLaggingMarkerOfRelease060();
        truncateFirstSegment(COMMIT_BYTES);

        assertCorrupt(LARGE_SEGMENT_BYTES, "truncated");
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).isEmpty();
    }

    @Test
    void fileSizeInAMarkerOfRelease060DoesNotOutlastTheFirstStart() throws IOException {
        int fileSize = writeLaggingMarkerOfRelease060();

        for (int start = 0; start < 2; start++) {
            try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
                assertThat(store.recover().get(0).terms()).containsExactly(1, 1);
            }
            assertThat(Files.size(listSegments().get(0))).isLessThan(fileSize);
        }
    }

    /** The disk destroys the whole page that it was writing when the power failed, and the commit never ends. */
    @Test
    void syncedEntrySurvivesTheLossOfThePageInWhichTheNextCommitBegins() throws IOException {
        int entryCount = PAGE_BYTES / COMMIT_BYTES + 2;
        writeEntries(LARGE_SEGMENT_BYTES, entryCount);
        byte[] bytes = Files.readAllBytes(listSegments().get(0));
        Arrays.fill(bytes, HEADER_BYTES + PAGE_BYTES, HEADER_BYTES + 2 * PAGE_BYTES, (byte) 0);
        Files.write(listSegments().get(0), bytes);

        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.recover().get(0).terms()).hasSize(entryCount);
            assertThat(store.read(1, entryCount)).isEqualTo(PAYLOAD);
        }
    }

    @Test
    void keptLogIsReadWithTheCopyOfItsLastPage() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        flipBit(listSegments().get(0), 0);

        assertThat(DamagedLogReader.isIntact(directory)).isTrue();
        assertThat(DamagedLogReader.readLog(directory).getLogEnds()).isEqualTo(Map.of(1, new LogEnd(5, 1)));
    }

    @Test
    void startAddsThePageCopyToALogOfRelease060() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        removePageCopy();
        openStore(LARGE_SEGMENT_BYTES).close();

        flipBit(listSegments().get(0), 0);

        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.read(1, 1)).isEqualTo(PAYLOAD);
        }
    }

    @Test
    void tornSyncMarkerIsNotCorruption() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 5);
        SegmentFiles.convertToRelease062(directory);
        flipBit(getSyncMarker(), 0);
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.recover().get(0).terms()).hasSize(5);
        }
    }

    @Test
    void truncatedOlderSegmentIsReportedAsCorruption() throws IOException {
        writeEntries(SMALL_SEGMENT_BYTES, 30);
        Files.write(listSegments().get(1), new byte[0]);
        assertCorrupt(SMALL_SEGMENT_BYTES, "checksum mismatch");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void missingSegmentIsReportedAsCorruption(int segmentIndex) throws IOException {
        writeEntries(SMALL_SEGMENT_BYTES, 30);
        Files.delete(listSegments().get(segmentIndex));
        assertCorrupt(SMALL_SEGMENT_BYTES, "is missing");
    }

    @Test
    void corruptionAfterRecoveryFailsTheRead() throws IOException {
        writeEntries(LARGE_SEGMENT_BYTES, 2);
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            flipBit(listSegments().get(0), 200);
            assertThatThrownBy(() -> store.read(1, 1)).hasMessageContaining("checksum mismatch");
        }
    }

    @Test
    void idleGroupDoesNotPinSegmentsAndKeepsItsEntries() throws IOException {
        try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
            store.saveMetadata(0, PAYLOAD.substring(0, 10));
            store.append(0, 1, 9, PAYLOAD);
            for (int index = 1; index <= 400; index++) {
                store.append(1, index, 1, PAYLOAD);
                store.compact(1, index);
                tasks.waitForCallback(store::sync);
                // Relocation goes on without further calls.
                tasks.waitUntil(() -> listFiles(".log").size() <= 7);
            }
        }
        try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
            var logs = store.recover();
            assertThat(logs.get(0).metadata()).isEqualTo(PAYLOAD.substring(0, 10));
            assertThat(logs.get(0).terms()).containsExactly(9);
            assertThat(store.read(0, 1)).isEqualTo(PAYLOAD);
            assertThat(logs.get(1).firstIndex()).isEqualTo(400);
            assertThat(logs.get(1).terms()).containsExactly(1);
        }
    }

    @Test
    void laggingGroupIsRewrittenOnlyAboveTheByteLimit() {
        try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
            for (int index = 1; index <= 400; index++) {
                if (index % 4 == 0) {
                    store.append(0, index / 4, 1, PAYLOAD);
                }
                store.append(1, index, 1, PAYLOAD);
                store.compact(1, index);
                tasks.waitForCallback(store::sync);
            }
            assertThat(listFiles(".log").get(0).getFileName().toString()).startsWith("00000001-");
            long byteLimit = store.getByteCount() / 2;

            store.setByteLimit(byteLimit);
            store.sync(() -> {});
            tasks.waitUntil(() -> store.getByteCount() <= byteLimit + 2 * SMALL_SEGMENT_BYTES);

            assertThat(store.read(0, 1)).isEqualTo(PAYLOAD);
        }
    }

    @Test
    void startReadsSummariesInsteadOfOldSegmentsUnlessTheyAreTorn() throws IOException {
        writeEntries(SMALL_SEGMENT_BYTES, 100);
        LogModel model;
        try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
            model = LogModel.recoverContents(store);
            tasks.waitUntil(() -> listFiles(SegmentSummary.SUFFIX).size() >= 5);
        }
        Path summary = listFiles(SegmentSummary.SUFFIX).get(1);
        Files.write(summary, Arrays.copyOf(Files.readAllBytes(summary), 100));
        try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
            assertThat(LogModel.recoverContents(store)).isEqualTo(model);
        }

        flipBit(listSegments().get(0), 200);

        try (SegmentedLogStore store = openStore(SMALL_SEGMENT_BYTES)) {
            assertThat(store.recover().get(0).terms()).hasSize(100);
            store.readEntries(1, 1, 1, payloads -> {});
            assertThatThrownBy(() -> tasks.waitUntil(() -> false)).hasMessageContaining("checksum mismatch");
        }
    }

    @Test
    void writeIsRepeatedWhileTheDiskIsFullInAnyLocale() throws IOException {
        boolean[] full = {true};

        new WriteRetry(() -> full[0] = false).run(() -> {
            if (full[0]) {
                throw new IOException("Auf dem Gerät ist kein Speicherplatz mehr verfügbar");
            }
            Files.write(directory.resolve("file"), PAYLOAD.toByteArray());
        });

        assertThat(directory.resolve("file")).hasBinaryContent(PAYLOAD.toByteArray());
    }

    @Test
    void failedWriteFailsTheLogicInsteadOfAcknowledging() throws IOException {
        Path logDirectory = directory.resolve("log");
        try (SegmentedLogStore store = new SegmentedLogStore(logDirectory, tasks, 1)) {
            Files.move(logDirectory, directory.resolve("moved"));
            store.append(1, 1, 1, PAYLOAD);
            store.append(1, 2, 1, PAYLOAD);
            assertThatThrownBy(() -> tasks.waitForCallback(store::sync))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("cannot write or sync " + logDirectory);
        }
    }

    @Test
    void recordAfterATornOneDoesNotReappearWhenNewRecordsEndAtIt() throws IOException {
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            for (int index = 1; index <= 3; index++) {
                store.append(1, index, 1, PAYLOAD);
            }
            tasks.waitForCallback(store::sync);
        }
        SegmentFiles.convertToRelease062(directory);
        flipBit(listSegments().get(0), 2 * PAYLOAD.size());
        deleteSyncMarker();
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            // With its BEGIN_BATCH and DECLARE_GROUP, this entry takes exactly the bytes of the torn one.
            store.append(1, 2, 2, PAYLOAD.substring(2 * LogRecord.HEADER_BYTES));
            tasks.waitForCallback(store::sync);
        }

        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.recover().get(0).terms()).containsExactly(1, 2);
        }
    }

    @Test
    void tornFirstBatchOfACommitWithTwoBatchesIsNotCorruption() throws IOException {
        Segment segment = Segment.create(directory, 1);
        try (SegmentWriter writer = new SegmentWriter(directory, segment)) {
            writer.commitBatches(List.of(new Batch(segment), new Batch(segment)));
        }
        SegmentFiles.convertToRelease062(directory);
        flipBit(listSegments().get(0), 0);
        deleteSyncMarker();

        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            assertThat(store.recover()).isEmpty();
        }
    }

    @Test
    void idleGroupSurvivesTheLossOfTheNewestSegmentsDeclarations() throws IOException {
        ByteString metadata = ByteString.copyFromUtf8("vote");
        try (SegmentedLogStore store = openStore(PAYLOAD.size())) {
            store.saveMetadata(0, metadata);
            store.append(1, 1, 1, PAYLOAD);
            store.append(1, 2, 1, PAYLOAD);
            tasks.waitForCallback(store::sync);
        }
        Files.write(listSegments().get(1), new byte[0]);
        deleteSyncMarker();
        // The first segment may have had a commit of its own, which leaves a marker.
        Files.createFile(directory.resolve("0000000100000000.synced"));
        try (SegmentedLogStore store = openStore(PAYLOAD.size())) {
            store.removeGroup(1);
            tasks.waitForCallback(store::sync);
        }
        assertThat(listSegments()).hasSize(1);

        try (SegmentedLogStore store = openStore(PAYLOAD.size())) {
            assertThat(store.recover())
                    .extracting(LogStore.RecoveredLog::metadata)
                    .containsExactly(metadata);
        }
    }

    private SegmentedLogStore openStore(int segmentBytes) {
        return new SegmentedLogStore(directory, tasks, segmentBytes);
    }

    private void writeEntries(int segmentBytes, int entryCount) {
        try (SegmentedLogStore store = openStore(segmentBytes)) {
            for (int index = 1; index <= entryCount; index++) {
                store.append(1, index, 1, PAYLOAD);
                tasks.waitForCallback(store::sync);
            }
        }
    }

    /** Writes two commits as release 0.6.2, with the marker of the first. Returns the segment's file size after the first. */
    private int writeCommitWithoutMarkerUpdate(int payloadBytes) throws IOException {
        long fileSize;
        try (SegmentedLogStore store = openStore(LARGE_SEGMENT_BYTES)) {
            store.append(1, 1, 1, PAYLOAD);
            tasks.waitForCallback(store::sync);
            fileSize = Files.size(listSegments().get(0)) - HEADER_BYTES;
            store.append(1, 2, 1, ByteString.copyFromUtf8("x".repeat(payloadBytes)));
            tasks.waitForCallback(store::sync);
        }
        SegmentFiles.convertToRelease062(directory);
        SegmentFiles.writeMarkerOfRelease062(listSegments().get(0), COMMIT_BYTES);
        return Math.toIntExact(fileSize);
    }

    /** Returns the file size that the marker records. */
    private int writeLaggingMarkerOfRelease060() throws IOException {
        int fileSize = writeCommitWithoutMarkerUpdate(PAYLOAD.size());
        ByteBuffer marker = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(getSyncMarker()), 20));
        CRC32C checksum = new CRC32C();
        checksum.update(marker.putLong(8, fileSize).array(), 0, 16);
        Files.write(
                getSyncMarker(), marker.putInt(16, (int) checksum.getValue()).array());
        return fileSize;
    }

    private void truncateFirstSegment(int endOffset) throws IOException {
        Path path = listSegments().get(0);
        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), getRecordsOffset(path) + endOffset));
    }

    private void assertCorrupt(int segmentBytes, String problem) {
        assertThatThrownBy(() -> openStore(segmentBytes))
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll(problem, "move it aside")
                .satisfies(error -> assertThat(StorageException.describeProblem(error))
                        .contains(problem)
                        .doesNotContain("move it aside"));
    }

    /** A crash within the first sync of a log leaves no marker. */
    private void deleteSyncMarker() throws IOException {
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(directory, "*.synced")) {
            for (Path marker : markers) {
                Files.delete(marker);
            }
        }
    }

    /** Converts the log to that of release 0.6.0, so that damage in the last page is not repaired. */
    private void removePageCopy() throws IOException {
        SegmentFiles.convertToRelease062(directory);
        Files.write(getSyncMarker(), Arrays.copyOf(Files.readAllBytes(getSyncMarker()), 20));
    }

    private Path getSyncMarker() {
        return listFiles(".synced").get(0);
    }

    private static int getRecordsOffset(Path path) {
        Segment segment = Segment.parsePath(path);
        return segment == null ? 0 : segment.recordsOffset;
    }

    /** In a segment, {@code offset} counts from the first record. */
    private static void flipBit(Path path, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[getRecordsOffset(path) + offset] ^= 1;
        Files.write(path, bytes);
    }

    private void revertRandomSectors(Path path, byte[] before) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        SegmentFiles.revertSlotWrittenAfterSync(path, bytes, before);
        for (int sectorOffset = 0; sectorOffset < bytes.length; sectorOffset += SECTOR_BYTES) {
            if (random.nextInt(5) == 0) {
                for (int offset = sectorOffset;
                        offset < Math.min(bytes.length, sectorOffset + SECTOR_BYTES);
                        offset++) {
                    bytes[offset] = offset < before.length ? before[offset] : 0;
                }
            }
        }
        Files.write(path, bytes);
    }

    private List<Path> listSegments() {
        return listFiles(".log");
    }

    private List<Path> listFiles(String suffix) {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> path.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
