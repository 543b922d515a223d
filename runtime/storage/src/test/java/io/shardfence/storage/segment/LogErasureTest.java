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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
            for (int index = 1; index <= 100; index++) {
                store.append(1, index, 1, SECRET);
                store.compact(1, index);
                tasks.waitForCallback(store::sync);
            }
            store.append(2, 1, 1, RETAINED_PAYLOAD);
            store.compact(1, 101);
            tasks.waitForCallback(store::sync);
            assertThat(countFilesWithSecret()).isGreaterThan(1);

            eraseDiscardedEntries(store);
        }

        assertThat(countFilesWithSecret()).isZero();
        try (SegmentedLogStore store = openStore()) {
            assertThat(store.read(2, 1)).isEqualTo(RETAINED_PAYLOAD);
        }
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
