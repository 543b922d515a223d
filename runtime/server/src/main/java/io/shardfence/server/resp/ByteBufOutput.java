package io.shardfence.server.resp;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Copies a {@link ByteString} to a buffer once. Netty would copy its read-only {@link ByteBuffer} through a temporary buffer. */
final class ByteBufOutput extends ByteOutput {
    private final ByteBuf output;

    private ByteBufOutput(ByteBuf output) {
        this.output = output;
    }

    static void writeBytes(ByteString bytes, ByteBuf output) {
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, new ByteBufOutput(output));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void write(byte value) {
        output.writeByte(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        output.writeBytes(bytes, offset, length);
    }

    @Override
    public void write(ByteBuffer buffer) {
        output.writeBytes(buffer);
    }

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
        write(bytes, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {
        write(buffer);
    }
}
