package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.StatusReply;
import org.junit.jupiter.api.Test;

class ObservedHoldsTest {
    @Test
    void holdsOfOtherNamesDoNotEnlargeAStart() {
        StatusReply status = StatusReply.newBuilder()
                .addHolds(Hold.newBuilder().setName(Defaults.HOLD_NAME).setStopId("first"))
                .addHolds(Hold.newBuilder().setName("nightly").setStopId("second"))
                .build();

        assertThat(ObservedHolds.listStopIds(status, "", 0).getStopIdsList()).containsExactly("first");
        assertThat(ObservedHolds.listStopIds(status, "nightly", 0).getStopIdsList())
                .containsExactly("second");
    }

    @Test
    void holdWithoutAnAgeIsJudgedByTheClusterTime() {
        StatusReply status = StatusReply.newBuilder()
                .setTimeUs(100)
                .addHolds(Hold.newBuilder().setName("nightly").setStopId("old").setSinceUs(10))
                .addHolds(Hold.newBuilder().setName("nightly").setStopId("new").setSinceUs(90))
                .build();

        assertThat(ObservedHolds.listStopIds(status, "nightly", 50).getStopIdsList())
                .containsExactly("old");
    }
}
