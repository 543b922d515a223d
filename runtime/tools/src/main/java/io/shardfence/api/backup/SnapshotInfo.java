package io.shardfence.api.backup;

import io.shardfence.routing.SnapshotSink;
import java.nio.file.Path;

/** A complete snapshot file. {@code byteCount} sums its keys and values, and {@code checksum} covers the whole file. */
public record SnapshotInfo(Path path, SnapshotSink.Header header, long rowCount, long byteCount, int checksum) {}
