package io.shardfence.cli.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.KeyListFile;
import io.shardfence.api.backup.RowSelection;
import io.shardfence.coordinator.state.PositionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the options that select the rows of an export. */
final class RowSelectionOptions {
    @Option(names = "--key", paramLabel = "KEY", description = "Only this row.")
    private @Nullable String textKey;

    @Option(names = "--key-base64", paramLabel = "KEY", description = "As --key, for a key that is not text.")
    private @Nullable String base64Key;

    @Option(
            names = "--keys-file",
            paramLabel = "FILE",
            description = "Only the keys in this text file, one on each line.")
    private @Nullable Path keysFile;

    @Option(
            names = "--prefix",
            paramLabel = "P",
            description = "Only the keys that begin with P. Unless P has a whole {tag}, all keys are read.")
    private @Nullable String prefix;

    @Option(
            names = "--range",
            paramLabel = "A..B",
            description = "Only these positions, as percentages or 16 hex digits.")
    private @Nullable String range;

    private @Nullable ListedKeys listedKeys;

    /** Returns the keys that {@link #createSelection} has read from {@code --keys-file}. */
    Optional<ListedKeys> findListedKeys() {
        return Optional.ofNullable(listedKeys);
    }

    RowSelection createSelection() throws IOException {
        if (Stream.<Object>of(textKey, base64Key, keysFile, prefix, range)
                        .filter(Objects::nonNull)
                        .count()
                > 1) {
            throw new IllegalArgumentException(
                    "give at most one of --key, --key-base64, --keys-file, --prefix and --range");
        } else if (textKey != null) {
            return RowSelection.selectKeys(List.of(ByteString.copyFromUtf8(textKey)));
        } else if (base64Key != null) {
            return RowSelection.selectKeys(List.of(decodeKey(base64Key)));
        } else if (keysFile != null) {
            listedKeys = new ListedKeys(KeyListFile.readKeys(keysFile));
            return listedKeys.createSelection();
        } else if (prefix != null) {
            if (prefix.isEmpty()) {
                // An unset shell variable would otherwise select every row.
                throw new IllegalArgumentException("--prefix must not be empty");
            }
            return RowSelection.selectPrefix(ByteString.copyFromUtf8(prefix));
        }
        return PositionRange.parse(range == null ? "0%..100%" : range)
                .filter(parsed -> parsed.getFirstPosition().compareTo(parsed.getLastPosition()) <= 0)
                .map(parsed -> RowSelection.selectPositions(
                        parsed.getFirstPosition().longValue(),
                        parsed.getLastPosition().longValue()))
                .orElseThrow(() -> new IllegalArgumentException(
                        "--range must be " + PositionRange.SYNTAX + ", but is '" + range + "'"));
    }

    private static ByteString decodeKey(String base64) {
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(base64));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--key-base64 must be Base64, but is '" + base64 + "'", e);
        }
    }
}
