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
    static final int MAX_INLINE_BYTES = 64 << 10;
    static final int MAX_UNAUTHENTICATED_BYTES = 4 << 10;
    static final int MAX_UNAUTHENTICATED_ARGUMENT_COUNT = 16;

    /** Lengths have at most 9 digits, so they fit an int. */
    private static final int MAX_LENGTH_DIGITS = 9;

    private static final int LINE_END_BYTES = 2;
    private static final int INCOMPLETE = -1;
    private static final int INVALID = -2;

    /** What an argument takes on the heap beyond its bytes, with its operation and its element of the reply. */
    private static final int ARGUMENT_OVERHEAD_BYTES = 128;
    /** A line that is longer than this, and not yet complete, needs a reservation. */
    private static final int SHORT_LINE_BYTES = 4 << 10;

    /** A command's name, or an inline line, of this length is parsed even if the wait for memory has timed out. */
    private static final int MAX_UNREFUSED_BYTES = 16;

    private final ConnectionMemory memory;
    private List<ByteString> arguments = new ArrayList<>();
    private int missingArgumentCount;
    /** The bytes of the current argument that are still to be read, or INCOMPLETE before its header. */
    private int argumentLength = INCOMPLETE;

    private byte @Nullable [] argument;
    private long commandBytes;
    private boolean skipping;
    private boolean skippingLine;
    private int reservedBytes;
    private boolean awaitingMemory;

    RequestParser(ConnectionMemory memory) {
        this.memory = memory;
    }

    /** Returns whether the last call returned null for lack of memory, and not of input. */
    boolean isAwaitingMemory() {
        return awaitingMemory;
    }

    /** Hands over the reservation for the last request, or for an incomplete one that is abandoned. */
    int takeReservedBytes() {
        int byteCount = reservedBytes;
        reservedBytes = 0;
        argument = null;
        arguments = new ArrayList<>();
        return byteCount;
    }

    boolean isBetweenCommands() {
        return missingArgumentCount == 0 && !skippingLine;
    }

    /** Consumes what it can of {@code input}, and returns the next request or null if more bytes are needed. */
    @Nullable
    Request parseRequest(ByteBuf input, boolean authenticated) {
        awaitingMemory = false;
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
        if (skippingLine) {
            int length = input.bytesBefore((byte) '\n');
            skippingLine = length < 0;
            input.skipBytes(skippingLine ? input.readableBytes() : length + 1);
            return null;
        } else if (missingArgumentCount > 0) {
            return argumentLength == INCOMPLETE ? parseBulkHeader(input, authenticated) : parseBulkBody(input);
        }
        return input.getByte(input.readerIndex()) == '*'
                ? parseArrayHeader(input, authenticated)
                : parseInline(input, authenticated);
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
        int maxBytes = authenticated ? Limits.MAX_PAYLOAD_BYTES : MAX_UNAUTHENTICATED_BYTES;
        if (skipping) {
            return null;
        } else if (length > Limits.MAX_VALUE_BYTES) {
            return refuseCommand("argument of " + length + " bytes exceeds the limit of " + Limits.MAX_VALUE_BYTES);
        }
        return commandBytes > maxBytes ? refuseCommand("command exceeds the limit of " + maxBytes + " bytes") : null;
    }

    private @Nullable Request parseBulkBody(ByteBuf input) {
        if (!skipping && argument == null) {
            boolean isShortName = arguments.isEmpty() && argumentLength <= MAX_UNREFUSED_BYTES;
            if (!reserveBytes(ARGUMENT_OVERHEAD_BYTES + argumentLength, isShortName)) {
                return awaitingMemory ? null : refuseCommand(Reply.createError(ConnectionMemory.WAIT_TIMED_OUT));
            }
            argument = new byte[argumentLength];
        }
        int byteCount = Math.min(argumentLength, input.readableBytes());
        byte[] bytes = argument;
        if (bytes == null) {
            input.skipBytes(byteCount);
        } else {
            input.readBytes(bytes, bytes.length - argumentLength, byteCount);
        }
        argumentLength -= byteCount;
        if (input.readableBytes() < LINE_END_BYTES) {
            return null;
        }
        if (input.readByte() != '\r' || input.readByte() != '\n') {
            return new Request.Malformed("expected CRLF after a bulk string");
        }
        argumentLength = INCOMPLETE;
        missingArgumentCount--;
        if (bytes == null) {
            return null;
        }
        argument = null;
        arguments.add(UnsafeByteOperations.unsafeWrap(bytes));
        return missingArgumentCount == 0 ? new Request.Command(arguments) : null;
    }

    /**
     * After a refusal, {@link #awaitingMemory} is false if the wait has timed out. Bytes for which {@code isRequired} holds are then
     * taken anyway: behind a refused MULTI or EXEC, the client and the router would disagree on which commands are queued.
     */
    private boolean reserveBytes(int byteCount, boolean isRequired) {
        if (!memory.reserveCommandBytes(byteCount)) {
            awaitingMemory = !memory.hasInputWaitTimedOut();
            if (awaitingMemory || !isRequired) {
                return false;
            }
            memory.bytes.addBytes(byteCount);
        }
        reservedBytes += byteCount;
        return true;
    }

    private Request refuseCommand(String reason) {
        return refuseCommand(Reply.createError("ERR " + reason));
    }

    private Request refuseCommand(Reply error) {
        String name = arguments.isEmpty() ? null : new Request.Command(arguments).getKeyword(0);
        skipping = true;
        arguments.clear();
        return new Request.Refused(name, error);
    }

    private Request refuseLine(Reply error) {
        skippingLine = true;
        return new Request.Refused(null, error);
    }

    /** Returns null while a line whose reservation was refused may wait. */
    private @Nullable Request refuseLineAfterTimeout() {
        return awaitingMemory ? null : refuseLine(Reply.createError(ConnectionMemory.WAIT_TIMED_OUT));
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

    private @Nullable Request parseInline(ByteBuf input, boolean authenticated) {
        int maxBytes = authenticated ? MAX_INLINE_BYTES : MAX_UNAUTHENTICATED_BYTES;
        int length = input.bytesBefore(Math.min(maxBytes, input.readableBytes()), (byte) '\n');
        if (length >= 0) {
            return parseLine(
                    input, length + 1, authenticated ? MAX_ARGUMENT_COUNT : MAX_UNAUTHENTICATED_ARGUMENT_COUNT);
        } else if (input.readableBytes() >= maxBytes) {
            String reason = "inline command exceeds the limit of " + maxBytes + " bytes";
            return authenticated ? new Request.Malformed(reason) : refuseLine(Reply.createError("ERR " + reason));
        } else if (input.readableBytes() > SHORT_LINE_BYTES && reservedBytes < MAX_INLINE_BYTES) {
            return reserveBytes(MAX_INLINE_BYTES, false) ? null : refuseLineAfterTimeout();
        }
        return null;
    }

    private @Nullable Request parseLine(ByteBuf input, int lineBytes, int maxArgumentCount) {
        // At most every other byte begins an argument.
        int byteCount = lineBytes + Math.min(maxArgumentCount, lineBytes / 2) * ARGUMENT_OVERHEAD_BYTES;
        if (!reserveBytes(byteCount, lineBytes <= MAX_UNREFUSED_BYTES)) {
            return refuseLineAfterTimeout();
        }
        Request request = InlineCommands.parseLine(input.readSlice(lineBytes), maxArgumentCount);
        if (request == null) {
            // No reply will release the reservation of a blank line.
            memory.bytes.addBytes(-reservedBytes);
            reservedBytes = 0;
        }
        return request;
    }
}
