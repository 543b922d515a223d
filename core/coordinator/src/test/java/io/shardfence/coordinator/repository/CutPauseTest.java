package io.shardfence.coordinator.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.BackupSpec;
import org.junit.jupiter.api.Test;

class CutPauseTest {
    private static final BackupSpec DEFAULT_SPEC =
            BackupSpec.newBuilder().setMaxPauseMs(200).setRaisesPause(true).build();

    @Test
    void secondFailureRaisesThePauseToTwiceTheShorterAttempt() {
        CutPause pause = new CutPause(DEFAULT_SPEC, 0);

        assertThat(pause.recordFailure(3_000)).isFalse();
        assertThat(pause.getPauseMs()).isEqualTo(200);
        assertThat(pause.recordFailure(700)).isTrue();
        assertThat(pause.getPauseMs()).isEqualTo(1_400);
    }

    @Test
    void attemptsEndOnlyAfterTenWithTheLongestPause() {
        CutPause pause = new CutPause(DEFAULT_SPEC, 0);
        int maxPauseAttemptCount = 0;
        for (int count = 0; count < 100 && pause.requiresMoreAttempts(); count++) {
            maxPauseAttemptCount += pause.getPauseMs() == Limits.MAX_RAISED_CUT_PAUSE_MS ? 1 : 0;
            pause.recordFailure(10);
        }

        assertThat(maxPauseAttemptCount).isEqualTo(10);
    }

    @Test
    void fastCutsLowerThePauseToTheDefaultAndSlowOnesKeepIt() {
        assertThat(new CutPause(DEFAULT_SPEC, 1_200).computeNextPauseMs(900)).isEqualTo(1_200);
        assertThat(new CutPause(DEFAULT_SPEC, 1_200).computeNextPauseMs(10)).isEqualTo(900);
        assertThat(new CutPause(DEFAULT_SPEC, 150).getPauseMs()).isEqualTo(200);
    }

    @Test
    void pauseOfTheCallerIsNeitherRaisedNorLogged() {
        CutPause pause =
                new CutPause(DEFAULT_SPEC.toBuilder().clearRaisesPause().build(), 2_000);

        assertThat(pause.recordFailure(3_000)).isFalse();
        assertThat(pause.recordFailure(3_000)).isFalse();
        assertThat(pause.getPauseMs()).isEqualTo(200);
        assertThat(pause.requiresMoreAttempts()).isFalse();
        assertThat(pause.computeNextPauseMs(100)).isZero();
    }
}
