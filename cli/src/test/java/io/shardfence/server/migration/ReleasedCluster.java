package io.shardfence.server.migration;

import io.shardfence.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The files of a killed cluster of an earlier release. The programs in src/test/fixtures made and describe them. */
final class ReleasedCluster {
    private ReleasedCluster() {}

    static ClusterFile extractFiles(Path directory) throws IOException {
        return extractFiles("format-2.zip", directory);
    }

    static ClusterFile extractFiles(String archiveName, Path directory) throws IOException {
        try (ZipFile zip = new ZipFile("src/test/fixtures/" + archiveName)) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                Path path = directory.resolve(entry.getName());
                Files.createDirectories(path.getParent());
                Files.copy(zip.getInputStream(entry), path);
            }
        }
        return ClusterFile.load(directory.resolve("cluster.yaml"));
    }
}
