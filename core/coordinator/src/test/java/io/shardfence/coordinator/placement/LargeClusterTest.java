package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.FullClusters;
import io.shardfence.fakes.Commands;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
    private static final int SERVER_COUNT = 999;

    @Test
    void stopIsAnsweredWhileAPlanForALostZoneIsComputed() {
        CoordinatorCluster cluster = FullClusters.createCluster(SERVER_COUNT, SERVER_COUNT, 3, 0.76);
        IntStream.range(0, SERVER_COUNT / 3).forEach(index -> cluster.shards.deadServers.add(FIRST_SERVER + 3 * index));
        cluster.scheduler.setComputationDurationMs(60_000);
        cluster.scheduler.runFor(FullClusters.REPAIR_TIMEOUT_MS + 2_500);

        cluster.runSuccessfully(Commands.createStop("stop"));

        assertThat(cluster.getStatus().getPendingReplicaWorkList())
                .contains("the placement of replicas is being planned");
    }
}
