package io.shardfence.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.Row;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedRowFilesTest {
    private static final List<Row> ROWS = List.of(Row.newBuilder()
            .setKey(ByteString.copyFromUtf8("k"))
            .setValue(ByteString.copyFromUtf8("v"))
            .build());

    private final List<Boolean> results = new ArrayList<>();
    private long availableBytes = Long.MAX_VALUE;

    @TempDir
    private Path directory;

    @Test
    void restartKeepsOnlyFinishedFiles() {
        SavedRowFiles files = openFiles();
        List.of("finished", "unfinished", "finished").forEach(name -> files.appendRows(name, ROWS, () -> {}));
        files.finishFile("finished", results::add);
        files.abortFile("finished");

        Path path = directory.resolve("finished.jsonl");
        assertThat(results).containsExactly(true);
        assertThat(openFiles().listFiles()).containsExactly(path.toString());
        assertThat(directory.toFile().list()).hasSize(1);
        assertThat(path).hasContent("{\"key\":\"k\",\"value\":\"v\"}\n".repeat(2));
    }

    @Test
    void fileThatLacksAPageIsNotSaved() {
        SavedRowFiles files = openFiles();
        for (long byteCount : new long[] {100, 1, 100}) {
            availableBytes = byteCount;
            files.appendRows("file", ROWS, () -> {});
        }
        files.finishFile("file", results::add);

        assertThat(results).containsExactly(false);
        assertThat(directory).isEmptyDirectory();
    }

    private SavedRowFiles openFiles() {
        return new SavedRowFiles(directory, Runnable::run, Runnable::run, () -> availableBytes);
    }
}
