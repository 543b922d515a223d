package io.shardfence.storage.sst;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The constants of RocksDB's block-based table format that the encoder and the decoder share. */
final class TableFormat {
    static final long MAGIC = 0x88e241b785f4cff7L;

    /** The last version whose block checksums do not depend on the block's offset. */
    static final int VERSION = 5;

    static final byte CRC32C_CHECKSUM_TYPE = 1;

    /** The checksum type, the handles of the metaindex and the index, padding, the version and the magic number. */
    static final int FOOTER_BYTES = 53;

    static final int FOOTER_VERSION_OFFSET = 41;

    /** The compression type and the checksum follow each block. */
    static final int BLOCK_TRAILER_BYTES = 5;

    static final byte NO_COMPRESSION = 0;
    static final byte ZSTD_COMPRESSION = 7;

    /** A key in a data block ends in its sequence number times 256 plus its type, in little-endian order. */
    static final int KEY_TRAILER_BYTES = Long.BYTES;

    static final long DELETION_TYPE = 0;
    static final long VALUE_TYPE = 1;

    /** Every this many entries, a key shares no prefix with the previous one, so that a lookup can begin there. */
    static final int DATA_RESTART_INTERVAL = 16;

    static final int INDEX_RESTART_INTERVAL = 1;
    static final int PARTITIONED_INDEX_TYPE = 2;

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private TableFormat() {}
}
