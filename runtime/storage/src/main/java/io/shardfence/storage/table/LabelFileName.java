package io.shardfence.storage.table;

import io.shardfence.protocol.env.TableFiles.LabelledTable;
import io.shardfence.protocol.env.TableLabel;
import io.shardfence.protocol.wire.TableFile;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A label is an empty file, whose name holds the table's id, size and checksum, then the label's fields. */
final class LabelFileName {
    private static final String SUFFIX = ".label";
    private static final Pattern PATTERN = Pattern.compile("(?:[0-9a-f]{1,16}-){5}[0-9a-f]{1,16}\\.label");

    private LabelFileName() {}

    static String format(LabelledTable file) {
        TableFile table = file.table();
        TableLabel label = file.label();
        return "%016x-%x-%x-%x-%x-%x%s"
                .formatted(
                        table.getId(),
                        table.getByteCount(),
                        table.getChecksum(),
                        label.group(),
                        label.copyId(),
                        label.logIndex(),
                        SUFFIX);
    }

    /** Returns null if {@code name} is not that of a label. */
    static @Nullable LabelledTable parse(String name) {
        if (!PATTERN.matcher(name).matches()) {
            return null;
        }
        long[] fields = Arrays.stream(name.replace(SUFFIX, "").split("-"))
                .mapToLong(field -> Long.parseUnsignedLong(field, 16))
                .toArray();
        TableFile table = TableFile.newBuilder()
                .setId(fields[0])
                .setByteCount(fields[1])
                .setChecksum(fields[2])
                .build();
        return new LabelledTable(table, new TableLabel((int) fields[3], fields[4], fields[5]));
    }
}
