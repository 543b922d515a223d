package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The table files on a {@link FakeDisk}. */
final class TableImage {
    final Map<Long, ByteString> contents = new LinkedHashMap<>();

    /** An ingested file is a hard link, whose bytes count as state. */
    final Set<Long> ingestedIds = new LinkedHashSet<>();

    void copyFrom(TableImage source) {
        contents.putAll(source.contents);
    }

    long getByteCount() {
        ingestedIds.retainAll(contents.keySet());
        return contents.entrySet().stream()
                .filter(file -> !ingestedIds.contains(file.getKey()))
                .mapToLong(file -> file.getValue().size())
                .sum();
    }

    void clear() {
        contents.clear();
        ingestedIds.clear();
    }
}
