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

        assertThat(ObservedHolds.listStopIds(status, "").getStopIdsList()).containsExactly("first");
        assertThat(ObservedHolds.listStopIds(status, "nightly").getStopIdsList())
                .containsExactly("second");
    }
}
