package io.shardfence.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;

/** A temporary directory for Promela sources, verifiers and their output. */
final class Workspace implements AutoCloseable {
    private static final List<String> SOURCES = List.of(
            "checks.pml",
            "coordinator.pml",
            "explore.pml",
            "membership.pml",
            "pause.pml",
            "watch.pml",
            "growth.pml",
            "confirmation.pml",
            "bootstrap.pml",
            "rebuild.pml",
            "replacement.pml",
            "tables.pml",
            "network.pml",
            "properties.pml",
            "races.pml",
            "recovery.pml",
            "cut.pml",
            "history.pml",
            "restore.pml",
            "split.pml",
            "rollback.pml",
            "topologies.pml",
            "verification.pml",
            "admission.pml",
            "branches.pml",
            "volumes.pml",
            "shard.pml",
            "state.pml",
            "upgrade.pml",
            "trace.pml");

    private final Path root;

    Workspace() {
        try {
            root = Files.createTempDirectory("shardfence-model");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Path createDirectory() {
        try {
            return Files.createTempDirectory(root, "run");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a new directory that holds a copy of all Promela sources. */
    Path extractSources() {
        Path directory = createDirectory();
        for (String name : SOURCES) {
            try (InputStream source = Workspace.class.getResourceAsStream(name)) {
                Files.copy(Objects.requireNonNull(source, name), directory.resolve(name));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return directory;
    }

    static void writeFile(Path file, String text) {
        try {
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            PathUtils.deleteDirectory(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
