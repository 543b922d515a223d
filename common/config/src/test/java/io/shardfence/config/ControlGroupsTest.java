package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlGroupsTest {
    @TempDir
    private Path root;

    @Test
    void lowestLimitOfTheGroupAndItsAncestorsCounts() throws IOException {
        writeFile("proc/self/cgroup", "1:name=systemd:/other\n0::/storage.slice/db.slice/shardfence.service\n");
        writeFile("sys/fs/cgroup/other/memory.max", "1000\n");
        writeFile("sys/fs/cgroup/storage.slice/memory.max", "4294967296\n");
        writeFile("sys/fs/cgroup/storage.slice/db.slice/memory.max", "max\n");
        writeFile("sys/fs/cgroup/storage.slice/db.slice/shardfence.service/memory.max", "8589934592\n");

        assertThat(ControlGroups.readMemoryLimitBytes(root)).isEqualTo(4L << 30);
    }

    @Test
    void containerFindsItsLimitAtTheMountPoint() throws IOException {
        writeFile("sys/fs/cgroup/memory.max", "1073741824\n");
        for (String groupPath : new String[] {"/", "/system.slice/docker-1.scope"}) {
            writeFile("proc/self/cgroup", "0::" + groupPath + "\n");

            assertThat(ControlGroups.readMemoryLimitBytes(root)).isEqualTo(1L << 30);
        }
    }

    @Test
    void processWithoutALimitHasNone() throws IOException {
        assertThat(ControlGroups.readMemoryLimitBytes(root)).isEqualTo(Long.MAX_VALUE);

        writeFile("proc/self/cgroup", "0::/user.slice\n");
        writeFile("sys/fs/cgroup/user.slice/memory.max", "max\n");
        assertThat(ControlGroups.readMemoryLimitBytes(root)).isEqualTo(Long.MAX_VALUE);
    }

    private void writeFile(String relativePath, String text) throws IOException {
        Path path = root.resolve(relativePath);
        Files.createDirectories(path.getParent());
        Files.writeString(path, text);
    }
}
