package io.shardfence.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.storage.LogModel;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Builds the files of an interrupted commit from those before and after it. Each page that it changed before its sync is old, new,
 * zeroed or random. {@link SyncOrderTest} shows that only one file is written at a time.
 */
class PowerFailureTest {
    private static final int PAGE_BYTES = 4096;
    private static final int CRASH_COUNT = 40;

    private final TaskQueue tasks = new TaskQueue();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "1, 3000, false",
        "2, 10000, false",
        "3, 1000000, false",
        "4, 3000, true",
        "5, 10000, true",
        "6, 1000000, true"
    })
    void acknowledgedWritesSurviveTheLossOfEveryPageBeingWritten(
            long seed, int segmentBytes, boolean interruptsLaterWrites) throws IOException {
        Random random = new Random(seed);
        List<LogModel> allowedStates = new ArrayList<>(List.of(LogModel.EMPTY));
        for (int crash = 0; crash < CRASH_COUNT; crash++) {
            LogModel model;
            try (SegmentedLogStore store = new SegmentedLogStore(directory, tasks, segmentBytes)) {
                model = LogModel.recoverContents(store);
                assertThat(allowedStates.contains(model))
                        .as("the state after crash %d is allowed", crash)
                        .isTrue();
                for (int commitCount = crash == 0 ? 1 : random.nextInt(3); commitCount > 0; commitCount--) {
                    model = performCommit(store, model, random).get(0);
                }
            }
            Map<Path, byte[]> oldFiles;
            try (SegmentedLogStore store = new SegmentedLogStore(directory, this::executeWriterTask, segmentBytes)) {
                if (random.nextBoolean()) {
                    model = performCommit(store, model, random).get(0);
                }
                oldFiles = readFiles();
                allowedStates = performCommit(store, model, random);
            }
            if (interruptsLaterWrites && random.nextInt(3) == 0) {
                writeFiles(interruptSecondSlotWrite(random));
                allowedStates = allowedStates.subList(0, 1);
            } else {
                writeFiles(interruptCommit(oldFiles, random));
            }
            while (interruptsLaterWrites && random.nextBoolean()) {
                writeFiles(interruptRecovery(random));
            }
        }
    }

    /** The file has its new name, but still the slots and records of the segment that it held before. */
    @Test
    void recycledFileWithoutNewPagesEndsTheLog() throws IOException {
        Random random = new Random(1);
        Map<Path, byte[]> oldFiles;
        Map<Path, byte[]> newFiles;
        List<LogModel> states;
        int segmentBytes = 20_000;
        do {
            try (SegmentedLogStore store = new SegmentedLogStore(directory, tasks, segmentBytes)) {
                performCommit(store, LogModel.recoverContents(store), random);
            }
            try (SegmentedLogStore store = new SegmentedLogStore(directory, this::executeWriterTask, segmentBytes)) {
                LogModel model = LogModel.recoverContents(store);
                oldFiles = readFiles();
                states = performCommit(store, model, random);
            }
            newFiles = readFiles();
        } while (listPaths(oldFiles, ".free").isEmpty()
                || !newFiles.containsKey(findNewestSegment(oldFiles))
                || findNewestSegment(newFiles).equals(findNewestSegment(oldFiles)));

        Path endedSegment = findNewestSegment(oldFiles);
        List<Path> segments = listPaths(newFiles, ".log");
        oldFiles.put(endedSegment, newFiles.get(endedSegment));
        oldFiles.put(
                segments.get(segments.indexOf(endedSegment) + 1),
                oldFiles.remove(listPaths(oldFiles, ".free").get(0)));
        writeFiles(oldFiles);

        try (SegmentedLogStore store = new SegmentedLogStore(directory, tasks, segmentBytes)) {
            assertThat(states.contains(LogModel.recoverContents(store)))
                    .as("the state is that after a prefix of the commit")
                    .isTrue();
        }
    }

    /** Drops the reader's callbacks, because a relocation would add a second commit to a segment. */
    private void executeWriterTask(Runnable task) {
        if (!Thread.currentThread().getName().endsWith("-reader")) {
            tasks.execute(task);
        }
    }

    /** Returns the state after each prefix of the commit, longest first. */
    private List<LogModel> performCommit(SegmentedLogStore store, LogModel model, Random random) {
        List<LogModel> states = new ArrayList<>(List.of(model));
        for (int writeCount = 1 + random.nextInt(40); writeCount > 0; writeCount--) {
            states.add(0, states.get(0).performRandomWrite(store, random));
        }
        if (random.nextBoolean()) {
            store.requestSecondSync();
        }
        tasks.waitForCallback(store::sync);
        return states;
    }

    /** A commit can fill several segments. */
    private Map<Path, byte[]> interruptCommit(Map<Path, byte[]> oldFiles, Random random) throws IOException {
        Map<Path, byte[]> newFiles = readFiles();
        Map<Path, byte[]> files = new TreeMap<>(oldFiles);
        List<Path> oldSegments = listPaths(oldFiles, ".log");
        List<Path> newSegments = listPaths(newFiles, ".log");
        int firstIndex = newSegments.indexOf(oldSegments.get(oldSegments.size() - 1));
        if (firstIndex < 0) {
            // The commit has freed the segment in which it began.
            return newFiles;
        }
        int lastIndex = random.nextInt(firstIndex, newSegments.size());
        newSegments.subList(firstIndex, lastIndex + 1).forEach(path -> files.put(path, newFiles.get(path)));
        Path lastSegment = newSegments.get(lastIndex);
        byte[] oldBytes = oldFiles.getOrDefault(lastSegment, new byte[0]);
        SegmentFiles.revertSlotWrittenAfterSync(lastSegment, files.get(lastSegment), oldBytes);
        destroyChangedPages(files.get(lastSegment), oldBytes, random);
        return files;
    }

    /** Destroys the slot that the last commit wrote after its sync. */
    private Map<Path, byte[]> interruptSecondSlotWrite(Random random) throws IOException {
        Map<Path, byte[]> files = readFiles();
        Path segment = findNewestSegment(files);
        byte[] bytesWithoutSlot = files.get(segment).clone();
        SegmentFiles.revertSlotWrittenAfterSync(segment, bytesWithoutSlot, new byte[0]);
        destroyChangedPages(files.get(segment), bytesWithoutSlot, random);
        return files;
    }

    /** Runs a recovery, destroys the pages that it changes, and may revert its truncation. */
    private Map<Path, byte[]> interruptRecovery(Random random) throws IOException {
        Map<Path, byte[]> files = readFiles();
        Path segment = findNewestSegment(files);
        byte[] oldBytes = files.get(segment);
        LogRecovery.recoverIndex(directory);
        byte[] newBytes = Files.readAllBytes(segment);
        destroyChangedPages(newBytes, oldBytes, random);
        System.arraycopy(newBytes, 0, oldBytes, 0, newBytes.length);
        files.put(segment, random.nextBoolean() ? newBytes : oldBytes);
        return files;
    }

    private static Path findNewestSegment(Map<Path, byte[]> files) {
        return Collections.max(listPaths(files, ".log"));
    }

    private static void destroyChangedPages(byte[] bytes, byte[] oldBytes, Random random) {
        byte[] paddedOldBytes = Arrays.copyOf(oldBytes, bytes.length);
        for (int offset = 0; offset < bytes.length; offset += PAGE_BYTES) {
            int endOffset = Math.min(bytes.length, offset + PAGE_BYTES);
            if (!Arrays.equals(bytes, offset, endOffset, paddedOldBytes, offset, endOffset)) {
                byte[] page = Arrays.copyOfRange(random.nextBoolean() ? bytes : paddedOldBytes, offset, endOffset);
                if (random.nextInt(3) == 0) {
                    Arrays.fill(page, (byte) 0);
                } else if (random.nextBoolean()) {
                    random.nextBytes(page);
                }
                System.arraycopy(page, 0, bytes, offset, page.length);
            }
        }
    }

    private static List<Path> listPaths(Map<Path, byte[]> files, String suffix) {
        return files.keySet().stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList();
    }

    private Map<Path, byte[]> readFiles() throws IOException {
        Map<Path, byte[]> files = new TreeMap<>();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.toList()) {
                files.put(path, Files.readAllBytes(path));
            }
        }
        return files;
    }

    private void writeFiles(Map<Path, byte[]> files) throws IOException {
        for (Path path : readFiles().keySet()) {
            Files.delete(path);
        }
        for (Map.Entry<Path, byte[]> file : files.entrySet()) {
            Files.write(file.getKey(), file.getValue());
        }
    }
}
