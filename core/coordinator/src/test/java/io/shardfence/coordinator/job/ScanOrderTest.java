package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shards 0 to 7 give their one chunk each to shards 8 and 9, through four slots. No scan ends. */
class ScanOrderTest {
    @ParameterizedTest
    @CsvSource({"100, 4, 0", "2000000, 2, 2"})
    void smallCopiesShareARecipientAndLargeOnesDoNot(long chunkBytes, int expectedFirstCount, int expectedSecondCount) {
        CoordinatorCluster cluster = new CoordinatorCluster(
                Specs.createSpec(3, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0).setMaxConcurrentMoves(4));
        IntStream.range(0, 8).forEach(chunk -> cluster.shards.bytesByChunk.put(chunk, chunkBytes));
        cluster.shards.catchesUp = false;
        cluster.scheduler.runFor(2_000);

        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", 8, 9));
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(2_000);

        assertThat(cluster.shards.getList(8).getCopiesCount()).isEqualTo(expectedFirstCount);
        assertThat(cluster.shards.getList(9).getCopiesCount()).isEqualTo(expectedSecondCount);
    }
}
