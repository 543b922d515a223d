package io.shardfence.protocol;

import io.shardfence.protocol.wire.TableFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The 64-bit checksum of a table file: its CRC-32C and its CRC-32, both of which the processor computes. */
public final class TableChecksum {
    private final CRC32C high = new CRC32C();
    private final CRC32 low = new CRC32();
    private long byteCount;

    /** Consumes the remaining bytes of {@code buffer}. */
    public TableChecksum update(ByteBuffer buffer) {
        byteCount += buffer.remaining();
        high.update(buffer.duplicate());
        low.update(buffer);
        return this;
    }

    public long getByteCount() {
        return byteCount;
    }

    public TableFile toTableFile(long id) {
        return TableFile.newBuilder()
                .setId(id)
                .setByteCount(byteCount)
                .setChecksum(high.getValue() << Integer.SIZE | low.getValue())
                .build();
    }
}
