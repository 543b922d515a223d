package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogSyncerTest {
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, false", "5, false"})
    void onlyAGroupOfFewerThanThreeVotersRequestsASecondSync(int voterCount, boolean expectsRequest) {
        TestCluster cluster = TestCluster.createFormed(voterCount);
        for (int nodeId = 1; nodeId <= voterCount; nodeId++) {
            int previousCount = cluster.getNode(nodeId).logStore.getSecondSyncRequestCount();

            cluster.commitCommands(1);
            cluster.waitForConvergence(TestCluster.GROUP);

            assertThat(cluster.getNode(nodeId).logStore.getSecondSyncRequestCount() > previousCount)
                    .as("a second sync on node %d", nodeId)
                    .isEqualTo(expectsRequest);
        }
    }
}
