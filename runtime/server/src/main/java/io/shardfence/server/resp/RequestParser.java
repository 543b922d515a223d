package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.shardfence.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses commands incrementally: arrays of bulk strings, and inline lines. It checks each limit on the header that
 * announces the size, before the bytes arrive.
 */
final class RequestParser {
    static final int MAX_ARGUMENT_COUNT = 1 << 16;
    static final int MAX_COMMAND_BYTES = 4 << 20;
    static final int MAX_INLINE_BYTES = 64 << 10;
    static final int MAX_UNAUTHENTICATED_BYTES = 4 << 10;
    static final int MAX_UNAUTHENTICATED_ARGUMENT_COUNT = 16;

    /** Lengths have at most 9 digits, so they fit an int. */
    private static final int MAX_LENGTH_DIGITS = 9;

    private static final int LINE_END_BYTES = 2;
    private static final int INCOMPLETE = -1;
    private static final int INVALID = -2;

    private List<ByteString> arguments = new ArrayList<>();
    private int missingArgumentCount;
    /** The bytes of the current argument that are still to be read, or INCOMPLETE before its header. */
    private int argumentLength = INCOMPLETE;

    private long commandBytes;
    private boolean skipping;

    boolean isBetweenCommands() {
        return missingArgumentCount == 0;
    }

    /** Consumes what it can of {@code input}, and returns the next request or null if more bytes are needed. */
    @Nullable
    Request parseRequest(ByteBuf input, boolean authenticated) {
        while (input.isReadable()) {
            int startIndex = input.readerIndex();
            Request request = parseElement(input, authenticated);
            if (request != null || input.readerIndex() == startIndex) {
                return request;
            }
        }
        return null;
    }

    private @Nullable Request parseElement(ByteBuf input, boolean authenticated) {
        if (missingArgumentCount > 0) {
            return argumentLength == INCOMPLETE ? parseBulkHeader(input, authenticated) : parseBulkBody(input);
        }
        return input.getByte(input.readerIndex()) == '*' ? parseArrayHeader(input, authenticated) : parseInline(input);
    }

    private @Nullable Request parseArrayHeader(ByteBuf input, boolean authenticated) {
        int count = parseLength(input);
        if (count < 0) {
            return count == INCOMPLETE ? null : new Request.Malformed("invalid multibulk length");
        }
        int maxCount = authenticated ? MAX_ARGUMENT_COUNT : MAX_UNAUTHENTICATED_ARGUMENT_COUNT;
        missingArgumentCount = count;
        commandBytes = 0;
        skipping = false;
        arguments = new ArrayList<>();
        return count > maxCount ? refuseCommand(count + " arguments exceed the limit of " + maxCount) : null;
    }

    private @Nullable Request parseBulkHeader(ByteBuf input, boolean authenticated) {
        byte type = input.getByte(input.readerIndex());
        if (type != '$') {
            return new Request.Malformed("expected '$', got '" + (char) (type & 0xff) + "'");
        }
        int length = parseLength(input);
        if (length < 0) {
            return length == INCOMPLETE ? null : new Request.Malformed("invalid bulk length");
        }
        argumentLength = length;
        commandBytes += length;
        int maxBytes = authenticated ? MAX_COMMAND_BYTES : MAX_UNAUTHENTICATED_BYTES;
        if (skipping) {
            return null;
        } else if (length > Limits.MAX_VALUE_BYTES) {
            return refuseCommand("argument of " + length + " bytes exceeds the limit of " + Limits.MAX_VALUE_BYTES);
        }
        return commandBytes > maxBytes ? refuseCommand("command exceeds the limit of " + maxBytes + " bytes") : null;
    }

    private @Nullable Request parseBulkBody(ByteBuf input) {
        if (skipping) {
            int skippedBytes = Math.min(argumentLength, input.readableBytes());
            input.skipBytes(skippedBytes);
            argumentLength -= skippedBytes;
        }
        if (input.readableBytes() < argumentLength + LINE_END_BYTES) {
            return null;
        }
        byte[] argument = new byte[argumentLength];
        input.readBytes(argument);
        if (input.readByte() != '\r' || input.readByte() != '\n') {
            return new Request.Malformed("expected CRLF after a bulk string");
        }
        argumentLength = INCOMPLETE;
        missingArgumentCount--;
        if (skipping) {
            return null;
        }
        arguments.add(UnsafeByteOperations.unsafeWrap(argument));
        return missingArgumentCount == 0 ? new Request.Command(arguments) : null;
    }

    private Request refuseCommand(String reason) {
        skipping = true;
        arguments.clear();
        return new Request.Oversized(reason);
    }

    /** Reads a type byte, digits and CRLF. Returns the number, or INCOMPLETE or INVALID without consuming input. */
    private static int parseLength(ByteBuf input) {
        int firstDigitIndex = input.readerIndex() + 1;
        int length = 0;
        for (int index = firstDigitIndex; index < input.writerIndex(); index++) {
            byte next = input.getByte(index);
            if (next == '\r' && index > firstDigitIndex) {
                if (index + 1 == input.writerIndex()) {
                    return INCOMPLETE;
                } else if (input.getByte(index + 1) != '\n') {
                    return INVALID;
                }
                input.readerIndex(index + LINE_END_BYTES);
                return length;
            } else if (next < '0' || next > '9' || index - firstDigitIndex == MAX_LENGTH_DIGITS) {
                return INVALID;
            }
            length = length * 10 + (next - '0');
        }
        return INCOMPLETE;
    }

    private static @Nullable Request parseInline(ByteBuf input) {
        int length = input.bytesBefore(Math.min(MAX_INLINE_BYTES, input.readableBytes()), (byte) '\n');
        if (length >= 0) {
            return InlineCommands.parseLine(input.readSlice(length + 1));
        }
        return input.readableBytes() < MAX_INLINE_BYTES
                ? null
                : new Request.Malformed("inline command exceeds the limit of " + MAX_INLINE_BYTES + " bytes");
    }
}
