package io.shardfence.storage.directory;

import io.shardfence.config.DurableFiles;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity file of a data directory, and its copy. No peer can supply the history id or the format of a damaged one, so each
 * repairs the other. The first line of both is a checksum of the other lines, which a truncation therefore cannot remove.
 */
final class IdentityFiles {
    static final String COPY_FILE = "identity.copy";

    private static final Logger LOG = LoggerFactory.getLogger(IdentityFiles.class);
    private static final String CHECKSUM_PREFIX = "checksum=";

    private final Path path;
    private final Path copyPath;

    IdentityFiles(Path directory) {
        path = directory.resolve(DataDirectory.IDENTITY_FILE);
        copyPath = directory.resolve(COPY_FILE);
    }

    /** The copy is written last, so it never has what the file has not had. */
    void saveProperties(String properties) {
        DurableFiles.replaceFile(path, addChecksum(properties));
        DurableFiles.replaceFile(copyPath, addChecksum(properties));
    }

    /** Returns the lines of the file, or else those of the copy. Throws if both are missing or damaged. */
    String loadProperties() throws AccessDeniedException {
        return readFile(path)
                .flatMap(text -> verifyChecksum(text).or(() -> acceptWithoutChecksum(text)))
                .or(this::loadCopy)
                .orElseThrow(() -> StorageException.forCorruption(
                        Files.exists(path)
                                ? path + " is damaged, and " + COPY_FILE + " is damaged or missing"
                                : path.getParent() + " holds data but no " + DataDirectory.IDENTITY_FILE));
    }

    /** Rewrites both files unless they have {@code properties} with their checksum. A full disk must not prevent the start that frees it. */
    void repairFiles(String properties) throws AccessDeniedException {
        Optional<String> expected = Optional.of(addChecksum(properties));
        try {
            if (!readFile(path).equals(expected) || !readFile(copyPath).equals(expected)) {
                saveProperties(properties);
            }
        } catch (UncheckedIOException e) {
            LOG.warn("the next start retries the identity files: {}", e.getMessage());
        }
    }

    private Optional<String> loadCopy() {
        try {
            Optional<String> properties = readFile(copyPath).flatMap(IdentityFiles::verifyChecksum);
            properties.ifPresent(unused ->
                    LOG.warn("{} is damaged or missing, so {} replaces it; check this disk", path, COPY_FILE));
            return properties;
        } catch (AccessDeniedException e) {
            return Optional.empty();
        }
    }

    /** Releases up to 0.7.0 write no checksum, and leave the copy outdated after a rollback. */
    private static Optional<String> acceptWithoutChecksum(String text) {
        return text.startsWith("format_version=") ? Optional.of(text) : Optional.empty();
    }

    private static Optional<String> verifyChecksum(String text) {
        String properties = text.substring(text.indexOf('\n') + 1);
        return text.equals(addChecksum(properties)) ? Optional.of(properties) : Optional.empty();
    }

    private static String addChecksum(String properties) {
        CRC32C checksum = new CRC32C();
        checksum.update(properties.getBytes(StandardCharsets.UTF_8));
        return CHECKSUM_PREFIX + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n" + properties;
    }

    /** Returns nothing if the file is missing, or if the disk cannot read it. A lack of permission is no damage. */
    private static Optional<String> readFile(Path file) throws AccessDeniedException {
        try {
            return Optional.of(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
        } catch (AccessDeniedException e) {
            throw e;
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
