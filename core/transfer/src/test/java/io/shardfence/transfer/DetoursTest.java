package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class DetoursTest {
    private static final int RECIPIENT = 2;
    private static final int FORWARDER = 3;

    private final Detours detours = new Detours(new Pacer(new FakeScheduler(1)));

    DetoursTest() {
        detours.selectNextForwarder(RECIPIENT, List.of(FORWARDER), 0);
    }

    @Test
    void detourExpiresOneMinuteAfterItsLastReply() {
        detours.recordReply(RECIPIENT, FORWARDER, 50_000);

        detours.removeExpired(109_999);
        assertThat(detours.hasDetour(RECIPIENT)).isTrue();
        detours.removeExpired(110_000);
        assertThat(detours.hasDetour(RECIPIENT)).isFalse();
    }

    @Test
    void forwardedReplyDoesNotDelayTheReplacementOfAFailedForwarder() {
        detours.recordReply(RECIPIENT, FORWARDER, 50_000);
        detours.selectNextForwarder(RECIPIENT, List.of(FORWARDER), 50_001);

        assertThat(detours.hasDetour(RECIPIENT)).isFalse();
    }

    @Test
    void lateForwardedReplyDoesNotRestoreADetourThatADirectReplyHasEnded() {
        detours.recordReply(RECIPIENT, RECIPIENT, 1);
        detours.recordReply(RECIPIENT, FORWARDER, 2);

        assertThat(detours.hasDetour(RECIPIENT)).isFalse();
    }
}
