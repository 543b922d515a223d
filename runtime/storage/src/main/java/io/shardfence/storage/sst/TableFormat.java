package io.shardfence.storage.sst;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The constants of RocksDB's block-based table format that the encoder and the decoder share. */
final class TableFormat {
    static final long MAGIC = 0x88e241b785f4cff7L;

    /**
     * The first version in which a block's checksum depends on its offset and on the file's <b>checksum context</b>, a random number.
     * Without them, the block of a deleted file that a lost write leaves in place is valid.
     */
    static final int VERSION = 6;

    static final byte CRC32C_CHECKSUM_TYPE = 1;

    /**
     * The checksum type, {@link #EXTENDED_MAGIC}, the footer's checksum, the checksum context, the size of the metaindex that precedes
     * the footer, padding, the version and the magic number.
     */
    static final int FOOTER_BYTES = 53;

    static final int EXTENDED_MAGIC = 0x007a003e;
    static final int FOOTER_CHECKSUM_OFFSET = 5;
    static final int FOOTER_CONTEXT_OFFSET = 9;
    static final int FOOTER_METAINDEX_SIZE_OFFSET = 13;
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

    /** Returns what is added to the checksum of the block or footer at {@code offset}. A file of version 5 has the context 0. */
    static int computeChecksumModifier(int checksumContext, long offset) {
        return checksumContext == 0 ? 0 : checksumContext ^ ((int) offset + (int) (offset >>> Integer.SIZE));
    }

    /** {@code footer} is little-endian, and has version 6 or a later one. */
    static BlockHandle decodeMetaindexHandle(ByteBuffer footer, long footerOffset) throws MalformedTableException {
        int byteCount = footer.getInt(FOOTER_METAINDEX_SIZE_OFFSET);
        if (byteCount < 0 || byteCount > Integer.MAX_VALUE - BLOCK_TRAILER_BYTES) {
            throw new MalformedTableException("the footer states a metaindex of " + byteCount + " bytes");
        }
        return new BlockHandle(footerOffset - BLOCK_TRAILER_BYTES - byteCount, byteCount);
    }
}
