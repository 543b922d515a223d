package io.shardfence.server;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.MarkerStore;
import io.shardfence.protocol.wire.VolumeMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file {@code volume-snapshot} of a data directory: one line with the CRC-32C of a {@link VolumeMarker}, and that message in Base64. */
record MarkerFile(Path directory, Executor ioExecutor, Executor logicExecutor) implements MarkerStore {
    private static final Logger LOG = LoggerFactory.getLogger(MarkerFile.class);
    private static final String FILE_NAME = "volume-snapshot";

    @Override
    public @Nullable VolumeMarker loadMarker() {
        try {
            String text = Files.readString(getPath(), StandardCharsets.ISO_8859_1);
            byte[] bytes = Base64.getDecoder()
                    .decode(text.substring(text.indexOf(' ') + 1).strip());
            if (!text.equals(formatLine(bytes))) {
                throw new IOException("its checksum does not match");
            }
            return VolumeMarker.parseFrom(bytes);
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("cannot read {}, so this disk counts as an old one: {}", getPath(), e.getMessage());
            return VolumeMarker.newBuilder().setOutdated(true).build();
        }
    }

    @Override
    public void saveMarker(@Nullable VolumeMarker marker, Consumer<Boolean> callback) {
        ioExecutor.execute(() -> {
            boolean isDurable = writeFile(marker);
            logicExecutor.execute(() -> callback.accept(isDurable));
        });
    }

    private boolean writeFile(@Nullable VolumeMarker marker) {
        try {
            if (marker == null) {
                Files.deleteIfExists(getPath());
                DurableFiles.syncDirectory(directory);
            } else {
                DurableFiles.replaceFile(getPath(), formatLine(marker.toByteArray()));
            }
            return true;
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("cannot update {}: {}", getPath(), e.getMessage());
            return false;
        }
    }

    private static String formatLine(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return Long.toHexString(checksum.getValue()) + " " + Base64.getEncoder().encodeToString(bytes) + "\n";
    }

    private Path getPath() {
        return directory.resolve(FILE_NAME);
    }
}
