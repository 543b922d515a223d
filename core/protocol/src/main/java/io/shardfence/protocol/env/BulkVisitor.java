package io.shardfence.protocol.env;

import java.nio.ByteBuffer;

/** Receives the rows of {@link StoreSnapshot#scanRows}, on a background thread. */
public interface BulkVisitor {
    /**
     * Returns false to end the scan before this row. The row's key begins at {@code keyOffset} of {@code key}, which the
     * visitor may keep. {@code value} lies between position 0 and its limit, and is valid only during the call.
     */
    boolean visitRow(byte[] key, int keyOffset, ByteBuffer value);
}
