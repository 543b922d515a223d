package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditOutboxTest {
    @Test
    void damagedAndUnreadableFilesAreSkippedAndKept(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("unaudited-intact.json"), "{\"id\": \"intact\"}");
        Path zeroed = Files.write(directory.resolve("unaudited-zeroed.json"), new byte[100]);
        // A directory opens, and each read of it fails.
        Files.createDirectory(directory.resolve("unaudited-unreadable.json"));

        assertThat(AuditOutbox.readSavedCommands(directory))
                .extracting(Command::getId)
                .containsExactly("intact");
        assertThat(zeroed).exists();
    }
}
