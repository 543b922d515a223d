package io.shardfence.cli.user;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PasswordFileFailureTest {
    @Test
    void fileThatCannotBeReplacedNamesThePendingFile(@TempDir Path directory) throws IOException {
        // A rename fails on a directory as it does on a bind mount.
        Path file = Files.createDirectory(directory.resolve("password"));
        Path pendingFile = directory.resolve("password.1.pending");

        assertThatIOException()
                .isThrownBy(() -> PasswordChange.writePasswordFile(file, "secret", pendingFile))
                .withMessageContaining("the new password is valid, and is in " + pendingFile)
                .withMessageNotContaining("secret");
    }
}
