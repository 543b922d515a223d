package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** The values that an increment accepts: as in Redis, a 64-bit integer in its shortest decimal form. */
public final class Counters {
    private static final int MAX_LENGTH = Long.toString(Long.MIN_VALUE).length();
    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]*");

    private Counters() {}

    public static OptionalLong parseCounter(ByteString value) {
        if (value.size() > MAX_LENGTH || !INTEGER.matcher(value.toStringUtf8()).matches()) {
            return OptionalLong.empty();
        }
        try {
            return OptionalLong.of(Long.parseLong(value.toStringUtf8()));
        } catch (NumberFormatException outOfRange) {
            return OptionalLong.empty();
        }
    }
}
