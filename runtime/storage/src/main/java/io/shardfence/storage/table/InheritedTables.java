package io.shardfence.storage.table;

import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.wire.TableFile;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Data directory 3 marked each table file that its log might need with an empty file, whose name holds the fields. */
final class InheritedTables {
    private static final String SUFFIX = ".label";
    private static final Pattern PATTERN = Pattern.compile("(?:[0-9a-f]{1,16}-){5}[0-9a-f]{1,16}\\.label");

    private InheritedTables() {}

    /** Returns null if {@code name} is not that of a label. */
    static @Nullable InheritedTable parseLabel(String name) {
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
        return new InheritedTable(table, (int) fields[3], fields[4], fields[5]);
    }
}
