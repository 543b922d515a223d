package io.shardfence.shard.state;

/** One row's share of its chunk's byte count and checksum. */
record RowDigest(int byteCount, long checksum) {
    static final RowDigest NO_ROW = new RowDigest(0, 0);
}
