package io.shardfence.cli.support;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Parses the options that take a time. */
public final class Times {
    private Times() {}

    /** Accepts RFC 3339, which allows a space in place of the T. */
    public static Instant parseTime(String option, String text) {
        try {
            return OffsetDateTime.parse(text.toUpperCase(Locale.ROOT).replaceFirst(" ", "T"))
                    .toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    option
                            + " must be a time with its zone, such as 2027-01-10T14:32:00Z or 2027-01-10T15:32:00+01:00, but is '"
                            + text + "'",
                    e);
        }
    }

    public static long parseMicros(String option, String text) {
        Instant time = parseTime(option, text);
        return TimeUnit.SECONDS.toMicros(time.getEpochSecond()) + time.getNano() / 1_000;
    }
}
