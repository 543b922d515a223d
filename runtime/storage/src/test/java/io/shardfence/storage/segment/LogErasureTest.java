package io.shardfence.storage.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.storage.LogModel;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogErasureTest {
    private static final int SEGMENT_BYTES = 4_000;
    private static final ByteString SECRET = ByteString.copyFromUtf8("secret".repeat(50));
    private static final ByteString RETAINED_PAYLOAD = ByteString.copyFromUtf8("retained");

    private final TaskQueue tasks = new TaskQueue();

    @TempDir
    private Path directory;

    @Test
    void compactedEntriesLeaveEveryFileAndRetainedOnesStay() throws IOException {
        try (SegmentedLogStore store = openStore()) {
            writeEntries(store);

            eraseDiscardedEntries(store);
        }

        assertOnlyRetainedEntryRemains();
    }

    /** The process ends before the erasure's first file operation, or before it has copied the retained entry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextProcessCompletesAnInterruptedErasure(boolean hasBegunSegment) throws Exception {
        try (SegmentedLogStore store = openStore()) {
            writeEntries(store);
        }
        assertThat(SegmentWriter.listFreeFiles(directory)).isNotEmpty();
        if (hasBegunSegment) {
            // No callback of this store runs. One follows the commit that deletes the free files.
            Semaphore callbacks = new Semaphore(0);
            try (SegmentedLogStore store =
                    new SegmentedLogStore(directory, callback -> callbacks.release(), SEGMENT_BYTES)) {
                store.eraseDiscardedEntries();
                while (!SegmentWriter.listFreeFiles(directory).isEmpty()) {
                    assertThat(callbacks.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
                }
            }
        }
        assertThat(countFilesWithSecret()).isPositive();

        try (SegmentedLogStore store = openStore()) {
            eraseDiscardedEntries(store);
        }

        assertOnlyRetainedEntryRemains();
    }

    @Test
    void entriesOfTheLastRemovedGroupLeaveEveryFile() throws IOException {
        try (SegmentedLogStore store = openStore()) {
            store.append(1, 1, 1, SECRET);
            store.removeGroup(1);
            tasks.waitForCallback(store::sync);
            assertThat(countFilesWithSecret()).isPositive();

            eraseDiscardedEntries(store);
        }

        assertThat(countFilesWithSecret()).isZero();
        try (SegmentedLogStore store = openStore()) {
            assertThat(store.recover()).isEmpty();
        }
    }

    @Test
    void erasuresBetweenRandomWritesChangeNoContents() {
        Random random = new Random(1);
        LogModel model = LogModel.EMPTY;
        for (int start = 0; start < 30; start++) {
            try (SegmentedLogStore store = openStore()) {
                assertThat(LogModel.recoverContents(store)).isEqualTo(model);
                for (int write = 0; write < 40; write++) {
                    if (random.nextInt(8) == 0) {
                        store.eraseDiscardedEntries();
                    }
                    model = model.performRandomWrite(store, random);
                }
                tasks.waitForCallback(store::sync);
            }
        }
    }

    /** Leaves the secret in live and free files, and one retained entry in the newest segment. */
    private void writeEntries(SegmentedLogStore store) throws IOException {
        for (int index = 1; index <= 100; index++) {
            store.append(1, index, 1, SECRET);
            store.compact(1, index);
            tasks.waitForCallback(store::sync);
        }
        store.append(2, 1, 1, RETAINED_PAYLOAD);
        store.compact(1, 101);
        tasks.waitForCallback(store::sync);
        assertThat(countFilesWithSecret()).isGreaterThan(1);
    }

    private void assertOnlyRetainedEntryRemains() throws IOException {
        assertThat(countFilesWithSecret()).isZero();
        try (SegmentedLogStore store = openStore()) {
            assertThat(store.read(2, 1)).isEqualTo(RETAINED_PAYLOAD);
        }
    }

    private SegmentedLogStore openStore() {
        return new SegmentedLogStore(directory, tasks, SEGMENT_BYTES);
    }

    private void eraseDiscardedEntries(SegmentedLogStore store) {
        store.eraseDiscardedEntries();
        tasks.waitUntil(() -> store.getByteCount() < SECRET.size());
        tasks.waitForCallback(store::sync);
    }

    private int countFilesWithSecret() throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.list(directory)) {
            files = paths.toList();
        }
        int fileCount = 0;
        for (Path file : files) {
            fileCount += Files.readString(file, ISO_8859_1).contains("secretsecret") ? 1 : 0;
        }
        return fileCount;
    }
}
