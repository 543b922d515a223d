package io.shardfence.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;

/** A temporary directory for Promela sources, verifiers and their output. */
final class Workspace implements AutoCloseable {
    private static final Pattern INCLUDE = Pattern.compile("^#include \"(.+)\"", Pattern.MULTILINE);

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

    /** Returns a new directory that holds {@code text} as {@code fileName}, and every Promela source that it includes. */
    Path extractSources(String fileName, String text) {
        Path directory = createDirectory();
        writeWithIncludes(directory.resolve(fileName), text);
        return directory;
    }

    private static void writeWithIncludes(Path file, String text) {
        writeFile(file, text);
        for (Matcher include = INCLUDE.matcher(text); include.find(); ) {
            String name = include.group(1);
            if (!Files.exists(file.resolveSibling(name))) {
                writeWithIncludes(file.resolveSibling(name), readSource(name));
            }
        }
    }

    private static String readSource(String name) {
        try (InputStream source = Workspace.class.getResourceAsStream(name)) {
            return new String(Objects.requireNonNull(source, name).readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
