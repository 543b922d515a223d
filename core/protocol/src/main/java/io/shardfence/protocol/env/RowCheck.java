package io.shardfence.protocol.env;

import java.nio.ByteBuffer;

/** Inspects the rows of one scan in their order, on any thread. The scan's callback follows the last call. */
public interface RowCheck {
    RowCheck NONE = (key, value) -> true;

    /** Returns whether the row is intact. {@code value} holds it from 0 to its limit. Both are valid only during the call, and must stay unchanged. */
    boolean checkRow(byte[] key, ByteBuffer value);
}
