package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnsafeByteOperations;

/** Formats messages, and decodes those that this product stored itself, for which a failure means corruption. */
public final class Protos {
    private Protos() {}

    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        return parse(parser, bytes, false);
    }

    public static <T> T parse(Parser<T> parser, byte[] bytes) {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }

    /** Returns every field of {@code message} on one line. */
    public static String formatMessage(MessageOrBuilder message) {
        return TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(message)
                .strip();
    }

    /** The message's bytes fields are views of {@code bytes}, so each of them retains all of it. */
    public static <T> T parseAliased(Parser<T> parser, ByteString bytes) {
        return parse(parser, bytes, true);
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes, boolean aliased) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(aliased);
        try {
            T message = parser.parseFrom(input);
            input.checkLastTagWas(0);
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("stored message of " + bytes.size() + " bytes is corrupt", e);
        }
    }
}
