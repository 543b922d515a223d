package io.shardfence.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueLimitTest {
    private static final long MIB = 1 << 20;

    private final QueueLimit limit = new QueueLimit();

    @Test
    void oneRaiseAdmitsTheLeastLoadedRefusedServerButNoMuchBusierOne() {
        assertThat(limit.admitLoad(200 * MIB)).isFalse();
        assertThat(limit.admitLoad(56 * MIB)).isFalse();

        assertThat(limit.raiseLimit()).isTrue();

        assertThat(limit.admitLoad(56 * MIB)).isTrue();
        assertThat(limit.admitLoad(112 * MIB)).isFalse();
    }

    @Test
    void searchEndsIfNoServerWasRefused() {
        assertThat(limit.admitLoad(MIB)).isTrue();

        assertThat(limit.raiseLimit()).isFalse();
    }
}
