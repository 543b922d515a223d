package io.shardfence.backup.repository;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;

/** A message that is ready for any offset of any file. A blob's own checksum would not reveal damage during its compression. */
final class CompressedMessage {
    final byte[] frame;
    final long frameHash;
    final int messageBytes;
    final long messageHash;

    /** Decompresses the frame once, and throws an exception that names {@code file} if the result differs. */
    CompressedMessage(MessageLite message, String file) {
        byte[] bytes = message.toByteArray();
        messageBytes = bytes.length;
        messageHash = FileBuffer.computeHash(bytes);
        frame = ZstdFrames.compressMessage(bytes);
        frameHash = FileBuffer.computeHash(frame);
        if (FileBuffer.computeHash(ZstdFrames.decompressFrame(ByteBuffer.wrap(frame), messageBytes)) != messageHash) {
            throw FileBuffer.createMemoryDamage(file);
        }
    }
}
