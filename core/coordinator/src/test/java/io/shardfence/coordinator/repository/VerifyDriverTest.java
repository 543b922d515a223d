package io.shardfence.coordinator.repository;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VerifyDriverTest {
    @Test
    void smallBackupOfALargeClusterGetsFewerItems() {
        assertThat(VerifyDriver.countItems(3, 0)).isEqualTo(12);
        assertThat(VerifyDriver.countItems(400, 1L << 30)).isEqualTo(256);
        assertThat(VerifyDriver.countItems(400, 1L << 40)).isEqualTo(1_600);
    }
}
