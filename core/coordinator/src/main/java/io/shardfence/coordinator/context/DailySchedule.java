package io.shardfence.coordinator.context;

import io.shardfence.protocol.wire.DailyWindows;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Optional;
import java.util.regex.Pattern;

/** The daily windows in which the balancer may open moves. */
public final class DailySchedule {
    public static final String WINDOW_SYNTAX = "HH:MM-HH:MM, with two different times";
    private static final String TIME = "((?:[01]\\d|2[0-3]):[0-5]\\d)";
    private static final Pattern WINDOW = Pattern.compile(TIME + "-(?!\\1)" + TIME);

    private DailySchedule() {}

    public static boolean isValidWindow(String window) {
        return WINDOW.matcher(window).matches();
    }

    public static boolean isValidTimeZone(String timeZone) {
        try {
            return !ZoneId.of(timeZone).getId().isEmpty();
        } catch (DateTimeException e) {
            return false;
        }
    }

    /** Another coordinator, whose JDK has newer time zone data, may have accepted the zone. */
    public static Optional<String> describeUnknownTimeZone(DailyWindows schedule) {
        return schedule.getWindowsCount() == 0 || isValidTimeZone(schedule.getTimeZone())
                ? Optional.empty()
                : Optional.of("the daily windows stay closed, because the leader's JDK does not know the time zone "
                        + schedule.getTimeZone() + "; update that JDK, or set another time zone");
    }

    public static boolean isOpen(DailyWindows schedule, long wallTimeUs) {
        if (schedule.getWindowsCount() == 0) {
            return true;
        } else if (!isValidTimeZone(schedule.getTimeZone())) {
            return false;
        }
        LocalTime now = LocalTime.ofInstant(Instant.ofEpochMilli(wallTimeUs / 1000), ZoneId.of(schedule.getTimeZone()));
        return schedule.getWindowsList().stream().anyMatch(window -> contains(window, now));
    }

    private static boolean contains(String window, LocalTime time) {
        int separator = window.indexOf('-');
        LocalTime start = LocalTime.parse(window.substring(0, separator));
        LocalTime end = LocalTime.parse(window.substring(separator + 1));
        boolean started = !time.isBefore(start);
        return start.isBefore(end) ? started && time.isBefore(end) : started || time.isBefore(end);
    }
}
