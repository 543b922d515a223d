package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.shardfence.client.DataResult;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;

/** A reply. The two protocol versions differ only in how they encode a null and a map. */
sealed interface Reply {
    Reply OK = createStatus("OK");
    Reply NULL = new Null('$');
    Reply NULL_ARRAY = new Null('*');

    /** An upper bound on a type byte, a length and two line ends. */
    int FRAMING_BYTES = 16;

    /** What the objects of a part take on the heap, beyond its encoded size. */
    int PART_OVERHEAD_BYTES = 64;

    /** Appends the pieces that are written one after the other, so that no buffer has to hold a whole large reply. */
    void addParts(Protocol protocol, Collection<Part> parts);

    /** Returns the sum over the parts. */
    long getMemoryBytes();

    static boolean isError(Reply reply) {
        return reply instanceof Line line && line.type() == '-';
    }

    static Reply createStatus(String text) {
        return new Line('+', text);
    }

    /** {@code text} may quote a client's bytes, so all that is not printable ASCII, line ends above all, is replaced. */
    static Reply createError(String text) {
        // No regular expression, because under overload most replies are errors.
        byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
        for (int index = 0; index < bytes.length; index++) {
            if (bytes[index] < ' ' || bytes[index] > '~') {
                bytes[index] = '?';
            }
        }
        return new Line('-', new String(bytes, StandardCharsets.ISO_8859_1));
    }

    static Reply createError(DataResult failure) {
        String prefix = failure.status() == DataResult.Status.INVALID
                ? "ERR"
                : failure.status().name();
        return createError(prefix + " " + failure.reason());
    }

    static Reply createInteger(long value) {
        return new Line(':', Long.toString(value));
    }

    static Reply createBulk(String text) {
        return new Bulk(ByteString.copyFromUtf8(text));
    }

    static Reply createArray(List<Reply> elements) {
        return new Aggregate(elements, false);
    }

    static Reply createMap(List<Reply> keysAndValues) {
        return new Aggregate(keysAndValues, true);
    }

    private static void writeLine(ByteBuf output, char type, String text) {
        output.writeByte(type);
        ByteBufUtil.writeAscii(output, text);
        output.writeByte('\r').writeByte('\n');
    }

    /** A reply without elements, or the header of one with elements. */
    sealed interface Part extends Reply {
        void writeTo(ByteBuf output);

        /** Returns an upper bound on the encoded size. */
        int getByteCount();

        @Override
        default void addParts(Protocol protocol, Collection<Part> parts) {
            parts.add(this);
        }

        @Override
        default long getMemoryBytes() {
            return (long) PART_OVERHEAD_BYTES + getByteCount();
        }
    }

    record Line(char type, String text) implements Part {
        @Override
        public void writeTo(ByteBuf output) {
            writeLine(output, type, text);
        }

        @Override
        public int getByteCount() {
            return FRAMING_BYTES + text.length();
        }
    }

    /** A line whose text fits the framing, so that its size is the same in both protocols. */
    record Header(char type, String text) implements Part {
        static final int MEMORY_BYTES = PART_OVERHEAD_BYTES + FRAMING_BYTES;

        @Override
        public void writeTo(ByteBuf output) {
            writeLine(output, type, text);
        }

        @Override
        public int getByteCount() {
            return FRAMING_BYTES;
        }
    }

    /** {@code type} applies in RESP2. */
    record Null(char type) implements Reply {
        @Override
        public void addParts(Protocol protocol, Collection<Part> parts) {
            parts.add(protocol == Protocol.RESP3 ? new Header('_', "") : new Header(type, "-1"));
        }

        @Override
        public long getMemoryBytes() {
            return Header.MEMORY_BYTES;
        }
    }

    /** Runs {@code onSend} when all earlier replies are ready, just before it is written. */
    record Observed(Reply reply, Runnable onSend) implements Reply {
        @Override
        public void addParts(Protocol protocol, Collection<Part> parts) {
            onSend.run();
            reply.addParts(protocol, parts);
        }

        @Override
        public long getMemoryBytes() {
            return reply.getMemoryBytes();
        }
    }

    record Bulk(ByteString bytes) implements Part {
        @Override
        public void writeTo(ByteBuf output) {
            writeLine(output, '$', Integer.toString(bytes.size()));
            ByteBufOutput.writeBytes(bytes, output);
            output.writeByte('\r').writeByte('\n');
        }

        @Override
        public int getByteCount() {
            return FRAMING_BYTES + bytes.size();
        }
    }

    /** If {@code isMap}, the elements are alternately keys and values. */
    record Aggregate(List<Reply> elements, boolean isMap) implements Reply {
        @Override
        public void addParts(Protocol protocol, Collection<Part> parts) {
            parts.add(
                    isMap && protocol == Protocol.RESP3
                            ? new Header('%', Integer.toString(elements.size() / 2))
                            : new Header('*', Integer.toString(elements.size())));
            elements.forEach(element -> element.addParts(protocol, parts));
        }

        @Override
        public long getMemoryBytes() {
            return Header.MEMORY_BYTES
                    + elements.stream().mapToLong(Reply::getMemoryBytes).sum();
        }
    }
}
