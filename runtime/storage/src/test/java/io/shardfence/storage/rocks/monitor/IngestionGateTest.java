package io.shardfence.storage.rocks.monitor;

import static io.shardfence.storage.rocks.monitor.IngestionGate.MAX_LEVEL0_FILE_COUNT;
import static io.shardfence.storage.rocks.monitor.IngestionGate.MAX_PAUSE_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.IngestionCapacity;
import org.junit.jupiter.api.Test;

class IngestionGateTest {
    private final IngestionGate gate = new IngestionGate(0);

    @Test
    void filesWaitFromTheStartOfACompactionUntilItsEnd() {
        gate.recordSample(9, false, false, 60_000);
        assertThat(gate.requestCapacity(false, 60_000)).isEqualTo(IngestionCapacity.UNLIMITED);
        assertThat(gate.hasWaitingFile(60_000)).isFalse();

        assertThat(gate.requestCapacity(true, 60_001)).isEqualTo(IngestionCapacity.NONE);
        assertThat(gate.hasWaitingFile(60_250)).isTrue();

        gate.recordSample(3, false, true, 60_250);
        assertThat(gate.requestCapacity(false, 60_251)).isEqualTo(IngestionCapacity.UNLIMITED);
        assertThat(gate.hasWaitingFile(62_000)).isFalse();
    }

    @Test
    void endlessCompactionsAdmitSingleFilesWhileLevel0HasRoom() {
        gate.recordSample(MAX_LEVEL0_FILE_COUNT - 1, true, true, MAX_PAUSE_MS - 1);
        assertThat(gate.requestCapacity(true, MAX_PAUSE_MS - 1)).isEqualTo(IngestionCapacity.NONE);
        assertThat(gate.requestCapacity(true, MAX_PAUSE_MS)).isEqualTo(IngestionCapacity.ONE_FILE);

        gate.recordSample(MAX_LEVEL0_FILE_COUNT, true, true, MAX_PAUSE_MS);
        assertThat(gate.requestCapacity(true, 10 * MAX_PAUSE_MS)).isEqualTo(IngestionCapacity.NONE);
    }

    @Test
    void filesWaitBetweenTwoCompactions() {
        gate.recordSample(2, true, false, 1_000);

        assertThat(gate.requestCapacity(false, 1_000)).isEqualTo(IngestionCapacity.NONE);
    }

    @Test
    void singleFileIsFollowedByAnotherPause() {
        assertThat(gate.requestCapacity(true, MAX_PAUSE_MS)).isEqualTo(IngestionCapacity.ONE_FILE);

        gate.recordIngestion(MAX_PAUSE_MS);

        assertThat(gate.requestCapacity(true, 2 * MAX_PAUSE_MS - 1)).isEqualTo(IngestionCapacity.NONE);
        assertThat(gate.requestCapacity(true, 2 * MAX_PAUSE_MS)).isEqualTo(IngestionCapacity.ONE_FILE);
    }

    @Test
    void copiesStopBeforeUsersAreThrottled() {
        assertThat(new CompactionBacklog(1, MAX_LEVEL0_FILE_COUNT + 1, 0, 0).computePressure())
                .isZero();
    }
}
