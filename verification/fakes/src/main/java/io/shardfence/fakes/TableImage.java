package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.TableFiles.LabelledTable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The table files on a {@link FakeDisk}. */
final class TableImage {
    final Map<Long, ByteString> contents = new LinkedHashMap<>();
    final Map<Long, LabelledTable> labels = new LinkedHashMap<>();
    /** Labelled files that were deleted since the directory was last synced. */
    final Map<LabelledTable, ByteString> unsyncedDeletions = new LinkedHashMap<>();

    /** An ingested file is a hard link, whose bytes count as state. */
    final Set<Long> ingestedIds = new LinkedHashSet<>();

    void copyFrom(TableImage source) {
        contents.putAll(source.contents);
        labels.putAll(source.labels);
        unsyncedDeletions.putAll(source.unsyncedDeletions);
    }

    long getByteCount() {
        ingestedIds.retainAll(contents.keySet());
        return contents.entrySet().stream()
                .filter(file -> !ingestedIds.contains(file.getKey()))
                .mapToLong(file -> file.getValue().size())
                .sum();
    }

    /** Undoes some unsynced deletions, and drops the files that are temporary or have the wrong size. */
    void recover(RandomGenerator random) {
        unsyncedDeletions.forEach((file, bytes) -> {
            if (random.nextBoolean()) {
                labels.put(file.table().getId(), file);
                contents.put(file.table().getId(), bytes);
            }
        });
        unsyncedDeletions.clear();
        ingestedIds.clear();
        labels.values()
                .removeIf(file -> file.table().getByteCount()
                        != contents.getOrDefault(file.table().getId(), ByteString.EMPTY)
                                .size());
        contents.keySet().retainAll(labels.keySet());
    }
}
