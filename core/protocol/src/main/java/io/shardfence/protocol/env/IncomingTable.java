package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/** A table file that arrives on the disk. Its bytes are readable as soon as they are appended. */
public interface IncomingTable extends ReadableTable {
    enum Verdict {
        INTACT,
        /** Or deleted. */
        CORRUPT,
        /** The disk is probably full. */
        WRITE_FAILED
    }

    /** Takes ownership of {@code piece}. {@code onDone} runs when the write that the piece causes, if any, has ended. */
    void append(ByteString piece, Runnable onDone);

    /** Reads the complete file back from the disk, and compares it with its size and checksum. */
    void verify(Consumer<Verdict> onVerdict);

    /** Returns how many bytes take space on the disk. Any thread may call it. */
    long getWrittenByteCount();
}
