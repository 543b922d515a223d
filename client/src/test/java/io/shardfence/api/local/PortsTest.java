package io.shardfence.api.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void freeRangeIsOutsideTheEphemeralRange() {
        assertThat(Ports.findFreeRange(15, 1_024, 60_999)).isBetween(61_000, 65_521);
        assertThat(Ports.findFreeRange(15, 9_000, 65_535)).isBetween(1_024, 8_985);
        assertThatThrownBy(() -> Ports.findFreeRange(15, 1_024, 65_535)).hasMessageContaining("pass --base-port");
    }
}
