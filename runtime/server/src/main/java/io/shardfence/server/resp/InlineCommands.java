package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Splits a typed command line into arguments, with the quoting rules of redis-cli. */
final class InlineCommands {
    private static final Set<String> HTTP_METHODS =
            Set.of("GET", "HEAD", "POST", "PUT", "DELETE", "CONNECT", "OPTIONS", "TRACE", "PATCH", "PRI");

    private InlineCommands() {}

    /** Returns null for a blank line. {@code line} ends with its line feed. */
    static @Nullable Request parseLine(ByteBuf line, int maxArgumentCount) {
        List<ByteString> arguments = new ArrayList<>();
        while (line.isReadable()) {
            if (isWhitespace(line.getByte(line.readerIndex()))) {
                line.skipBytes(1);
                continue;
            }
            if (arguments.size() == maxArgumentCount) {
                return new Request.Refused(
                        null, Reply.createError("ERR the arguments exceed the limit of " + maxArgumentCount));
            }
            ByteString argument = parseArgument(line);
            if (argument == null) {
                return new Request.Malformed("unbalanced quotes in an inline command");
            }
            arguments.add(argument);
        }
        if (arguments.isEmpty()) {
            return null;
        }
        Request.Command command = new Request.Command(arguments);
        return isHttp(command) ? new Request.Malformed("this port speaks RESP, not HTTP") : command;
    }

    /** A web page can make a browser post to this port, and the lines of its body would then run as commands. */
    private static boolean isHttp(Request.Command command) {
        String name = command.getKeyword(0);
        return name.equals("HOST:")
                || (HTTP_METHODS.contains(name)
                        && command.getArgumentCount() == 3
                        && command.getKeyword(2).startsWith("HTTP/"));
    }

    private static @Nullable ByteString parseArgument(ByteBuf line) {
        ByteString.Output argument = ByteString.newOutput();
        byte quote = 0;
        while (line.isReadable()) {
            byte next = line.readByte();
            if (quote == 0 && isWhitespace(next)) {
                break;
            } else if (quote == 0 && (next == '"' || next == '\'')) {
                quote = next;
            } else if (quote != 0 && next == quote) {
                quote = 0;
            } else {
                argument.write(quote != 0 && next == '\\' ? parseEscape(line, quote) : next);
            }
        }
        return quote == 0 ? argument.toByteString() : null;
    }

    private static int parseEscape(ByteBuf line, byte quote) {
        int index = line.readerIndex();
        if (quote == '\'') {
            return line.getByte(index) == '\'' ? line.readByte() : '\\';
        }
        byte escape = line.readByte();
        if (escape == 'x'
                && HexFormat.isHexDigit(line.getByte(index + 1))
                && HexFormat.isHexDigit(line.getByte(index + 2))) {
            return HexFormat.fromHexDigit(line.readByte()) << 4 | HexFormat.fromHexDigit(line.readByte());
        }
        return switch (escape) {
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'b' -> '\b';
            case 'a' -> 7;
            default -> escape;
        };
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }
}
