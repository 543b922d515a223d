package io.shardfence.shard.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.CopyBatchOrBuilder;
import io.shardfence.protocol.wire.Row;
import net.openhft.hashing.LongHashFunction;

/** The checksum of the rows that a copy batch carries in the log. A table file has its own. */
final class BatchChecksum {
    private static final LongHashFunction HASH = LongHashFunction.xx();

    private BatchChecksum() {}

    static long computeChecksum(CopyBatchOrBuilder batch) {
        long checksum = 0;
        for (Row row : batch.getRowsList()) {
            checksum += HASH.hashLong(Long.rotateLeft(hashBytes(row.getKey()), 1) ^ hashBytes(row.getValue()));
        }
        for (ByteString key : batch.getDeletedKeysList()) {
            checksum += hashBytes(key);
        }
        for (ByteString record : batch.getDeleteRecordsList()) {
            checksum += hashBytes(record);
        }
        return checksum + batch.getRowVersion() + ((long) batch.getMinDeleteVersion() << Integer.SIZE);
    }

    private static long hashBytes(ByteString bytes) {
        return HASH.hashBytes(bytes.toByteArray());
    }
}
