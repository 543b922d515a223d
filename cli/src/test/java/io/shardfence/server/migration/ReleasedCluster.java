package io.shardfence.server.migration;

import io.shardfence.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The files of a killed cluster of release 0.2.0. src/test/fixtures/CreateFormat2Fixture.java made and describes them. */
final class ReleasedCluster {
    private ReleasedCluster() {}

    static ClusterFile extractFiles(Path directory) throws IOException {
        try (ZipFile zip = new ZipFile("src/test/fixtures/format-2.zip")) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                Path path = directory.resolve(entry.getName());
                Files.createDirectories(path.getParent());
                Files.copy(zip.getInputStream(entry), path);
            }
        }
        return ClusterFile.load(directory.resolve("cluster.yaml"));
    }
}
