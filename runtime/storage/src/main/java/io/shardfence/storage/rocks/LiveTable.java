package io.shardfence.storage.rocks;

import io.shardfence.protocol.env.KeyRange;
import java.nio.file.Path;
import org.rocksdb.LiveFileMetaData;

/** A table file of the database, when it was listed. A compaction may remove it at any moment. */
record LiveTable(Path path, int level, KeyRange range, long byteCount, long minSequence, long maxSequence) {
    LiveTable(LiveFileMetaData file) {
        this(
                Path.of(file.path(), file.fileName()),
                file.level(),
                KeyRange.createClosed(file.smallestKey(), file.largestKey()),
                file.size(),
                file.smallestSeqno(),
                file.largestSeqno());
    }

    boolean isInLastLevel() {
        return level == StateDatabase.LAST_LEVEL;
    }
}
