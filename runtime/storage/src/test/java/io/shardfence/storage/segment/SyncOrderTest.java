package io.shardfence.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.storage.TaskQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import jdk.jfr.Recording;
import jdk.jfr.RecordingState;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The page cache hides a missing fsync from every restart test, so this reads the JDK's record of the system calls. */
class SyncOrderTest {
    private static final String WRITE_EVENT = "jdk.FileWrite";
    private static final String SYNC_EVENT = "jdk.FileForce";
    private static final int LARGE_COMMIT_BYTES = 600_000;

    @TempDir
    private Path directory;

    @Test
    void segmentIsSyncedBeforeTheNextIsCreatedAndBeforeTheCallback() throws IOException {
        TaskQueue tasks = new TaskQueue();
        ByteString payload = ByteString.copyFrom(new byte[500]);
        Path logDirectory = directory.resolve("log");
        Path recordingPath = directory.resolve("calls.jfr");
        try (SegmentedLogStore store = new SegmentedLogStore(logDirectory, tasks, payload.size());
                Recording recording = new Recording()) {
            recording.enable(WRITE_EVENT).withoutThreshold();
            recording.enable(SYNC_EVENT).withoutThreshold();
            // The first commit creates the sync marker.
            store.saveMetadata(1, ByteString.EMPTY);
            tasks.waitForCallback(store::sync);
            recording.start();
            store.append(1, 1, 1, payload);
            store.append(1, 2, 1, payload);
            tasks.waitForCallback(store::sync);
            recording.dump(recordingPath);
        }

        // The first segment may take one commit or two.
        assertThat(readCalls(recordingPath, logDirectory))
                .endsWith("write 1", "sync 1", "sync directory", "write 2", "sync 2", "write 2", "sync directory");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitIsSyncedOnceUnlessASecondSyncIsRequested(boolean requestsSecondSync) throws IOException {
        TaskQueue tasks = new TaskQueue();
        Path logDirectory = directory.resolve("log");
        Path recordingPath = directory.resolve("calls.jfr");
        Recording recording = new Recording();
        // The recording ends on the thread that submits the callback, so it has no later call of that thread.
        Executor executor = task -> {
            if (recording.getState() == RecordingState.RUNNING) {
                recording.stop();
            }
            tasks.execute(task);
        };
        try (recording;
                SegmentedLogStore store = new SegmentedLogStore(logDirectory, executor)) {
            recording.enable(WRITE_EVENT).withoutThreshold();
            recording.enable(SYNC_EVENT).withoutThreshold();
            store.append(1, 1, 1, ByteString.EMPTY);
            tasks.waitForCallback(store::sync);
            recording.start();
            store.append(1, 2, 1, ByteString.EMPTY);
            if (requestsSecondSync) {
                store.requestSecondSync();
            }
            tasks.waitForCallback(store::sync);
            recording.dump(recordingPath);
        }

        assertThat(readCalls(recordingPath, logDirectory))
                .isEqualTo(List.of("write 1", "sync 1", "write 1", "sync 1").subList(0, requestsSecondSync ? 4 : 3));
    }

    /** A power failure during the recovery can destroy each page that it writes. */
    @Test
    void recoverySyncsFirstAndThenRewritesOnlyOneSlotAndTheCopiedPage() throws IOException {
        List<String> expectedCalls = List.of("sync 1", "write 1", "sync 1", "sync directory");

        assertThat(countBytesRewrittenByRecovery(writeLargeCommits(), expectedCalls))
                .isEqualTo(CommitSlot.SLOT_BYTES + 3 * LARGE_COMMIT_BYTES % CommitSlot.PAGE_BYTES);
    }

    private Path writeLargeCommits() {
        TaskQueue tasks = new TaskQueue();
        ByteString payload = ByteString.copyFrom(new byte[LARGE_COMMIT_BYTES - 2 * LogRecord.HEADER_BYTES]);
        Path logDirectory = directory.resolve("log");
        try (SegmentedLogStore store = new SegmentedLogStore(logDirectory, tasks, 4 * LARGE_COMMIT_BYTES)) {
            for (int index = 1; index <= 3; index++) {
                store.append(1, index, 1, payload);
                tasks.waitForCallback(store::sync);
            }
        }
        return logDirectory;
    }

    private long countBytesRewrittenByRecovery(Path logDirectory, List<String> expectedCalls) throws IOException {
        Path recordingPath = directory.resolve("calls.jfr");
        try (Recording recording = new Recording()) {
            recording.enable(WRITE_EVENT).withoutThreshold();
            recording.enable(SYNC_EVENT).withoutThreshold();
            recording.start();
            LogRecovery.recoverIndex(logDirectory);
            recording.dump(recordingPath);
        }

        assertThat(readCalls(recordingPath, logDirectory)).isEqualTo(expectedCalls);
        return RecordingFile.readAllEvents(recordingPath).stream()
                .filter(event ->
                        event.hasField("bytesWritten") && isInDirectory(event, logDirectory) && !isMarkerCall(event))
                .mapToLong(event -> event.getLong("bytesWritten"))
                .sum();
    }

    private static boolean isInDirectory(RecordedEvent event, Path logDirectory) {
        return String.valueOf(event.getString("path")).startsWith(logDirectory.toString());
    }

    private static boolean isMarkerCall(RecordedEvent event) {
        return event.getString("path").endsWith(".synced");
    }

    /** Returns the calls in order. Consecutive equal calls count as one. */
    private static List<String> readCalls(Path recordingPath, Path logDirectory) throws IOException {
        List<RecordedEvent> events = RecordingFile.readAllEvents(recordingPath).stream()
                .filter(event -> isInDirectory(event, logDirectory))
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .toList();
        List<String> calls = new ArrayList<>();
        for (RecordedEvent event : events) {
            Segment segment = Segment.parsePath(Path.of(event.getString("path")));
            String otherFile = isMarkerCall(event) ? "marker" : "directory";
            String call = (event.getEventType().getName().equals(WRITE_EVENT) ? "write " : "sync ")
                    + (segment == null ? otherFile : segment.number);
            if (calls.isEmpty() || !calls.get(calls.size() - 1).equals(call)) {
                calls.add(call);
            }
        }
        return calls;
    }
}
