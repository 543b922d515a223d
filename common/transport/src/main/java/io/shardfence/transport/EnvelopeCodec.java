package io.shardfence.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.shardfence.protocol.wire.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Converts between messages and frames. An instance belongs to one thread. */
final class EnvelopeCodec {
    /** Protobuf encodes many small fields fastest into an array. Larger messages skip that extra copy. */
    private final byte[] scratch = new byte[64 << 10];

    /** Returns a direct buffer that holds the length prefix and the message. */
    ByteBuf encodeFrame(Envelope message) {
        int size = message.getSerializedSize();
        ByteBuf frame = Sockets.getAllocator().directBuffer(FrameDecoder.PREFIX_BYTES + size);
        frame.writeInt(size);
        try {
            if (size <= scratch.length) {
                message.writeTo(CodedOutputStream.newInstance(scratch));
                return frame.writeBytes(scratch, 0, size);
            }
            message.writeTo(CodedOutputStream.newInstance(frame.nioBuffer(frame.writerIndex(), size)));
            return frame.writerIndex(frame.writerIndex() + size);
        } catch (IOException e) {
            throw new UncheckedIOException("message does not fit its computed size of " + size + " bytes", e);
        }
    }

    /** The message's bytes fields alias {@code frame}. */
    static Envelope decodeMessage(ByteString frame) throws IOException {
        CodedInputStream input = frame.newCodedInput();
        input.enableAliasing(true);
        return Envelope.parseFrom(input);
    }
}
