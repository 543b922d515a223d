package io.shardfence.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupReserveTest {
    private static final String RESERVE_TEXT = "2097152 bytes are free";

    @TempDir
    private Path directory;

    @Test
    void requiredSpaceIncludesTheCopyOfANewestSegmentWithoutSlots() throws IOException {
        StartupReserve reserve = new StartupReserve(directory);
        assertThat(reserve.describeRequiredSpace()).isEqualTo(RESERVE_TEXT);

        Path log = Files.createDirectory(directory.resolve(DataDirectory.LOG_DIRECTORY));
        Files.write(log.resolve("00000001-0000000000000001.log"), new byte[900_000]);
        Files.write(log.resolve("00000002-0000000000000002.log"), new byte[100_000]);
        assertThat(reserve.describeRequiredSpace()).matches(RESERVE_TEXT + ", and needs up to 1\\d{5} more .*");

        Files.createFile(log.resolve("00000002-0000000000000002.v2.log"));
        assertThat(reserve.describeRequiredSpace()).isEqualTo(RESERVE_TEXT);
    }
}
