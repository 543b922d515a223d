package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(600)
class ClientTimeoutTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(new LocalClusterOptions(1, 1, null, layout -> layout.setReplicaCount(1)));

    @Test
    void largestTimeoutDoesNotOverflow() throws Exception {
        byte[] key = {1};
        try (ShardfenceClient client = ShardfenceClient.connect(
                cluster.getLocalCluster().getClusterFile(), Duration.ofMillis(Long.MAX_VALUE))) {
            client.set(key, key).get();

            assertThat(client.exists(key).get()).isTrue();
        }
    }

    @Test
    void cancelledWritesAreNotRetried() throws Exception {
        byte[] key = {1};
        String server = cluster.getFirstServer().name();
        try (ShardfenceClient client =
                ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(5))) {
            cluster.killNode(server);
            assertThat(client.set(key, key).cancel(true)).isTrue();
            assertThat(client.setIfAbsent(key, key).orTimeout(1, TimeUnit.MILLISECONDS))
                    .failsWithin(Duration.ofMinutes(1));
            cluster.getLocalCluster().startNode(server);

            // This write waits for the earlier ones of its key.
            assertThat(client.delete(key).get()).isFalse();
        }
    }
}
