package io.shardfence.cli.support;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats sizes. As a converter it reads a rate such as {@code 50MiB/s}, or {@code unlimited} as 0. */
public final class Sizes implements ITypeConverter<Long> {
    private static final String PREFIXES = "KMGT";
    private static final String SIZE_REGEX = "([0-9]{1,12}(?:\\.[0-9]{1,9})?)(?:([kKMGT])(i)?)?B";
    private static final BigDecimal MAX_BYTE_COUNT = BigDecimal.valueOf(1L << 40);

    @Override
    public Long convert(String text) {
        return parseBytes(text, "rate", "/s");
    }

    /** Reads a size such as {@code 50MiB}, or {@code unlimited} as 0. */
    public static final class ByteCount implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseBytes(text, "size", "");
        }
    }

    private static long parseBytes(String text, String noun, String optionalSuffix) {
        if (text.equals("unlimited")) {
            return 0L;
        }
        Matcher matcher =
                Pattern.compile(SIZE_REGEX + "(?:" + optionalSuffix + ")?").matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException(
                    "'" + text + "' is not 'unlimited' or a " + noun + " with a unit, like 50MiB" + optionalSuffix);
        }
        int exponent =
                matcher.group(2) == null ? 0 : PREFIXES.indexOf(matcher.group(2).toUpperCase(Locale.ROOT)) + 1;
        BigDecimal byteCount = new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(matcher.group(3) == null ? 1_000 : 1_024)
                        .pow(exponent));
        if (byteCount.compareTo(BigDecimal.ONE) < 0 || byteCount.compareTo(MAX_BYTE_COUNT) > 0) {
            throw new TypeConversionException("the " + noun + " must be from 1B" + optionalSuffix + " to 1TiB"
                    + optionalSuffix + " or 'unlimited', but is " + text);
        }
        return byteCount.longValue();
    }

    public static String formatBytes(long byteCount) {
        int exponent = Math.min(PREFIXES.length(), (63 - Long.numberOfLeadingZeros(Math.max(1, byteCount))) / 10);
        if (exponent == 0) {
            return byteCount + " B";
        }
        return String.format(
                Locale.ROOT, "%.1f %ciB", byteCount / Math.pow(1_024, exponent), PREFIXES.charAt(exponent - 1));
    }

    public static String formatRate(long bytesPerSecond) {
        return bytesPerSecond == 0 ? "unlimited" : formatBytes(bytesPerSecond) + "/s";
    }
}
