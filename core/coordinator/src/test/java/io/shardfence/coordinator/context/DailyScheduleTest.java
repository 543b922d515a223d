package io.shardfence.coordinator.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.DailyWindows;
import org.junit.jupiter.api.Test;

class DailyScheduleTest {
    @Test
    void timeZoneThatThisJdkLacksClosesTheWindowsAndIsNamed() {
        DailyWindows schedule = DailyWindows.newBuilder()
                .addWindows("00:00-12:00")
                .addWindows("12:00-00:00")
                .setTimeZone("America/Future")
                .build();

        assertThat(DailySchedule.isOpen(schedule, 0)).isFalse();
        assertThat(DailySchedule.describeUnknownTimeZone(schedule).orElseThrow())
                .contains("America/Future");
        assertThat(DailySchedule.isOpen(schedule.toBuilder().clearWindows().build(), 0))
                .isTrue();
    }
}
