package io.shardfence.server.migration;

import io.shardfence.api.local.Ports;
import io.shardfence.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The files of a killed cluster of an earlier release. The programs in src/test/fixtures made and describe them. */
final class ReleasedCluster {
    private static final Pattern PORT_PATTERN = Pattern.compile("_port: \\d+");

    private ReleasedCluster() {}

    static ClusterFile extractFiles(Path directory) throws IOException {
        return extractFiles("format-2.zip", directory);
    }

    static ClusterFile extractFiles(String archiveName, Path directory) throws IOException {
        extractArchive(archiveName, directory);
        Path clusterFile = directory.resolve("cluster.yaml");
        Files.writeString(clusterFile, replacePorts(Files.readString(clusterFile)));
        return ClusterFile.load(clusterFile);
    }

    static void extractArchive(String archiveName, Path directory) throws IOException {
        try (ZipFile zip = new ZipFile("src/test/fixtures/" + archiveName)) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                Path path = directory.resolve(entry.getName());
                Files.createDirectories(path.getParent());
                Files.copy(zip.getInputStream(entry), path);
            }
        }
    }

    /** Replaces the fixture's ports, which a concurrent test may use, with reserved ones. */
    private static String replacePorts(String clusterFileText) {
        int portCount = (int) PORT_PATTERN.matcher(clusterFileText).results().count();
        AtomicInteger nextPort = new AtomicInteger(Ports.findFreeRange(portCount));
        return PORT_PATTERN.matcher(clusterFileText).replaceAll(match -> "_port: " + nextPort.getAndIncrement());
    }
}
