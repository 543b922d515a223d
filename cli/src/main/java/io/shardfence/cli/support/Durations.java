package io.shardfence.cli.support;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats durations such as {@code 500ms}, {@code 1.5s}, {@code 10m}, {@code 2h} and {@code 1d}. */
public final class Durations implements ITypeConverter<Duration> {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,9})?)(us|ms|s|m|h|d)");
    private static final Map<String, Long> UNIT_US = Map.of(
            "us", 1L, "ms", 1_000L, "s", 1_000_000L, "m", 60_000_000L, "h", 3_600_000_000L, "d", 86_400_000_000L);
    private static final long MAX_DURATION_MS = 365 * 86_400_000L;

    /** For an option that a duration of zero turns off. */
    public static final class AllowingZero implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return text.equals("0") ? Duration.ZERO : parseDuration(text, 0);
        }
    }

    @Override
    public Duration convert(String text) {
        return parseDuration(text, 1);
    }

    /** Returns the milliseconds of {@code text}, with their fraction. */
    static BigDecimal parseMillis(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException(
                    "'" + text + "' is not a duration with a unit (us, ms, s, m, h, d), like 30s");
        }
        return new BigDecimal(matcher.group(1))
                .multiply(BigDecimal.valueOf(UNIT_US.getOrDefault(matcher.group(2), 0L), 3));
    }

    private static Duration parseDuration(String text, long minDurationMs) {
        long durationMs = parseMillis(text).longValue();
        if (durationMs < minDurationMs || durationMs > MAX_DURATION_MS) {
            throw new TypeConversionException(
                    "the duration must be from " + minDurationMs + "ms to 365d, but is " + text);
        }
        return Duration.ofMillis(durationMs);
    }

    /** Returns the two largest units of the duration, such as {@code 3m 20s}. */
    public static String formatMillis(long durationMs) {
        Duration duration = Duration.ofMillis(Math.max(0, durationMs));
        if (duration.toDays() > 0) {
            return duration.toDays() + "d " + duration.toHoursPart() + "h";
        }
        if (duration.toHours() > 0) {
            return duration.toHours() + "h " + duration.toMinutesPart() + "m";
        }
        if (duration.toMinutes() > 0) {
            return duration.toMinutes() + "m " + duration.toSecondsPart() + "s";
        }
        return duration.toSeconds() > 0 ? duration.toSeconds() + "s" : duration.toMillis() + "ms";
    }
}
