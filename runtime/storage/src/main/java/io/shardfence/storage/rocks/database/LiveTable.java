package io.shardfence.storage.rocks.database;

import io.shardfence.protocol.env.KeyRange;
import java.nio.file.Path;
import org.rocksdb.LiveFileMetaData;

/** A table file of the database, when it was listed. A compaction may remove it at any moment. */
public record LiveTable(Path path, int level, KeyRange range, long byteCount, long minSequence, long maxSequence) {
    public LiveTable(LiveFileMetaData file) {
        this(
                Path.of(file.path(), file.fileName()),
                file.level(),
                KeyRange.createClosed(file.smallestKey(), file.largestKey()),
                file.size(),
                file.smallestSeqno(),
                file.largestSeqno());
    }

    public boolean isInLastLevel() {
        return level == StateDatabase.LAST_LEVEL;
    }
}
