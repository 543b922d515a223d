package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the parser makes of one command's bytes. */
sealed interface Request {
    /** A well-formed command. The name is argument 0. */
    record Command(List<ByteString> arguments) implements Request {
        private static final int MAX_TEXT_BYTES = 64;

        int getArgumentCount() {
            return arguments.size();
        }

        /** Returns the beginning of an argument, for comparing with keywords and for quoting in errors. */
        String getText(int index) {
            ByteString argument = arguments.get(index);
            return argument.substring(0, Math.min(MAX_TEXT_BYTES, argument.size()))
                    .toString(StandardCharsets.ISO_8859_1);
        }

        String getKeyword(int index) {
            return getText(index).toUpperCase(Locale.ROOT);
        }

        /** Returns the name as errors quote it. */
        String getName() {
            return getText(0).toLowerCase(Locale.ROOT);
        }

        Reply createArityError() {
            return Reply.createError("ERR wrong number of arguments for '" + getName() + "' command");
        }
    }

    /**
     * A command that exceeds a size limit, or for which no memory came. The parser skips the rest of it, so the connection stays usable.
     *
     * @param name in upper case, or null if it was not parsed
     */
    record Refused(@Nullable String name, Reply error) implements Request {}

    /** Input after which the start of the next command is unknown. The connection must close. */
    record Malformed(String reason) implements Request {}
}
