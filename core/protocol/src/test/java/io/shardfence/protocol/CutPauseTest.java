package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.BackupSpec;
import org.junit.jupiter.api.Test;

class CutPauseTest {
    private static final BackupSpec DEFAULT_SPEC =
            BackupSpec.newBuilder().setMaxPauseMs(200).setRaisesPause(true).build();

    @Test
    void secondFailureRaisesThePauseToTwiceTheShorterAttempt() {
        CutPause pause = new CutPause(DEFAULT_SPEC, 0, 9);

        assertThat(pause.recordFailure(3_000)).isFalse();
        assertThat(pause.getPauseMs()).isEqualTo(200);
        assertThat(pause.recordFailure(700)).isTrue();
        assertThat(pause.getPauseMs()).isEqualTo(1_400);
    }

    @Test
    void attemptsEndOnlyAfterTenWithTheLongestPause() {
        CutPause pause = new CutPause(DEFAULT_SPEC, 0, 9);
        int maxPauseAttemptCount = 0;
        for (int count = 0; count < 100 && pause.requiresMoreAttempts(); count++) {
            maxPauseAttemptCount += pause.getPauseMs() == Limits.MAX_RAISED_CUT_PAUSE_MS ? 1 : 0;
            pause.recordFailure(10);
        }

        assertThat(maxPauseAttemptCount).isEqualTo(10);
    }

    @Test
    void fastCutsLowerThePauseToTheDefaultAndSlowOnesKeepIt() {
        assertThat(new CutPause(DEFAULT_SPEC, 1_200, 9).computeNextPauseMs(900)).isEqualTo(1_200);
        assertThat(new CutPause(DEFAULT_SPEC, 1_200, 9).computeNextPauseMs(10)).isEqualTo(900);
        assertThat(new CutPause(DEFAULT_SPEC, 150, 9).getPauseMs()).isEqualTo(200);
    }

    @Test
    void firstPauseGrowsWithTheShardCountUnlessTheCallerHasSetIt() {
        assertThat(new CutPause(DEFAULT_SPEC, 0, 1_000).getPauseMs()).isEqualTo(200);
        assertThat(new CutPause(DEFAULT_SPEC, 0, 4_000).getPauseMs()).isEqualTo(600);
        assertThat(new CutPause(DEFAULT_SPEC, 0, Limits.MAX_SHARD_COUNT).getPauseMs())
                .isEqualTo(Limits.MAX_RAISED_CUT_PAUSE_MS);
        assertThat(new CutPause(DEFAULT_SPEC.toBuilder().clearRaisesPause().build(), 0, 4_000).getPauseMs())
                .isEqualTo(200);
    }

    @Test
    void pauseOfTheCallerIsNeitherRaisedNorLogged() {
        CutPause pause =
                new CutPause(DEFAULT_SPEC.toBuilder().clearRaisesPause().build(), 2_000, 9);

        assertThat(pause.recordFailure(3_000)).isFalse();
        assertThat(pause.recordFailure(3_000)).isFalse();
        assertThat(pause.getPauseMs()).isEqualTo(200);
        assertThat(pause.requiresMoreAttempts()).isFalse();
        assertThat(pause.computeNextPauseMs(100)).isZero();
    }
}
