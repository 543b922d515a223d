package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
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

    @Test
    void initialHoldPrecedesEveryStartUnlessAnOperatorHasUsedItsId() {
        StatusReply.Builder status = StatusReply.newBuilder();
        Hold.Builder hold = status.addHoldsBuilder()
                .setName(Defaults.HOLD_NAME)
                .setStopId(ObservedHolds.INITIAL_STOP_ID)
                .setAgeUs(1);

        assertThat(ObservedHolds.listStopIds(status.build(), "", 50).getStopIdsList())
                .containsExactly(ObservedHolds.INITIAL_STOP_ID);
        hold.setCaller("operator");
        assertThat(ObservedHolds.listStopIds(status.build(), "", 50).getStopIdsList())
                .isEmpty();
    }

    @Test
    void plainStartDoesNotDenyADefaultHoldThatRemains() {
        Outcome outcome = explainRejection(Defaults.HOLD_NAME);

        assertThat(outcome.getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        assertThat(outcome.getReason()).startsWith("no default hold is known to be older than this start");
        assertThat(explainRejection("nightly").getReason()).isEqualTo(ObservedHolds.NO_DEFAULT_HOLD_REASON);
    }

    private static Outcome explainRejection(String remainingHoldName) {
        CommandReply reply = CommandReply.newBuilder()
                .setOutcome(Outcomes.createRejected(ObservedHolds.NO_DEFAULT_HOLD_REASON).toBuilder()
                        .addRemainingHolds(Hold.newBuilder().setName(remainingHoldName)))
                .build();
        return ObservedHolds.rejectIfNoneReleased(reply, "").getOutcome();
    }
}
