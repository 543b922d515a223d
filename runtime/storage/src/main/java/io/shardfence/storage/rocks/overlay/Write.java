package io.shardfence.storage.rocks.overlay;

import io.shardfence.protocol.env.KeyRange;
import java.util.Arrays;
import net.openhft.hashing.LongHashFunction;
import org.jspecify.annotations.Nullable;

/** A write that the database may not have yet. */
public sealed interface Write permits Write.Point, Write.RangeDeletion, Ingestion {
    /** Orders the writes of a process. It is unrelated to RocksDB's sequence numbers. */
    long index();

    /** Its order and equality are those of its key. A deletion has no value. The checksum
     * dates from its creation, for {@link WriteBatchCheck}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Point(long index, byte[] key, byte @Nullable [] value, int checksum) implements Write, Comparable<Point> {
        public Point(long index, byte[] key, byte @Nullable [] value) {
            this(index, key, value, WriteBatchCheck.computeChecksum(key, value));
        }

        public int getByteCount() {
            return key.length + (value == null ? 0 : value.length);
        }

        @Override
        public int compareTo(Point other) {
            return Arrays.compareUnsigned(key, other.key);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Point point && Arrays.equals(key, point.key);
        }

        @Override
        public int hashCode() {
            return (int) LongHashFunction.xx3().hashBytes(key);
        }
    }

    record RangeDeletion(long index, KeyRange range) implements Write {}
}
