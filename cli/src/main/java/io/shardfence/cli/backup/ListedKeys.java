package io.shardfence.cli.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ChangeConsumer;
import io.shardfence.api.backup.RowSelection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The keys of a keys file. Spaces, separators and quotes around a key may belong to it, or come from an editor or a spreadsheet, and only
 * the rows show which. So the export reads the trimmed keys too, and fails if it finds a trimmed key but not its listed one.
 */
final class ListedKeys {
    private static final Pattern PADDING = Pattern.compile("^\\h+|[\\h,;]+$");
    private static final Pattern QUOTED = Pattern.compile("[\"'\u201C\u2018](.+)[\"'\u201D\u2019]");

    private final Set<ByteString> keys;
    private final Map<ByteString, ByteString> trimmedKeysByKey = new LinkedHashMap<>();

    ListedKeys(List<ByteString> listedKeys) {
        keys = new LinkedHashSet<>(listedKeys);
        for (ByteString key : keys) {
            String text = PADDING.matcher(key.toStringUtf8()).replaceAll("");
            Matcher quoted = QUOTED.matcher(text);
            ByteString trimmed =
                    ByteString.copyFromUtf8(quoted.matches() ? quoted.group(1).replace("\"\"", "\"") : text);
            if (!trimmed.isEmpty() && !keys.contains(trimmed)) {
                trimmedKeysByKey.put(key, trimmed);
            }
        }
    }

    int getKeyCount() {
        return keys.size();
    }

    RowSelection createSelection() {
        return RowSelection.selectKeys(
                Stream.concat(keys.stream(), trimmedKeysByKey.values().stream()).toList());
    }

    /** Limits {@code source}, which reads {@link #createSelection}, to the listed keys. The result throws if one is mistyped. */
    RowOutput.ChangeSource limitSource(RowOutput.ChangeSource source) {
        return consumer -> {
            Set<ByteString> foundKeys = new LinkedHashSet<>();
            source.readChanges(new ChangeConsumer() {
                @Override
                public void acceptRow(ByteString key, ByteString value) throws InterruptedException {
                    if (recordKey(key, foundKeys)) {
                        consumer.acceptRow(key, value);
                    }
                }

                @Override
                public void acceptDelete(ByteString key) throws InterruptedException {
                    if (recordKey(key, foundKeys)) {
                        consumer.acceptDelete(key);
                    }
                }
            });
            trimmedKeysByKey.forEach((key, trimmed) -> {
                if (foundKeys.contains(trimmed) && !foundKeys.contains(key)) {
                    throw new IllegalArgumentException(
                            "--keys-file lists <" + key.toStringUtf8()
                                    + ">, which selects nothing, although <" + trimmed.toStringUtf8()
                                    + "> would; remove the quotes, separators or spaces around the keys, or export that key with --key");
                }
            });
        };
    }

    /** Returns whether {@code key} is listed. It copies the key, which may share the buffer of a whole page of rows. */
    private boolean recordKey(ByteString key, Set<ByteString> foundKeys) {
        if (trimmedKeysByKey.containsKey(key) || !keys.contains(key)) {
            foundKeys.add(ByteString.copyFrom(key.asReadOnlyByteBuffer()));
        }
        return keys.contains(key);
    }
}
