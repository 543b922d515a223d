package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Limits;
import java.time.Duration;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

@Timeout(300)
class LargeDeleteTest {
    /** Each value takes two regions of the heap, so together they exceed a node's 2 GiB. */
    private static final int ROW_COUNT = 1_500;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1)));

    @Test
    void oneCommandDeletesMoreBytesThanTheHeapHolds() {
        String[] keys =
                IntStream.range(0, ROW_COUNT).mapToObj(index -> "key" + index).toArray(String[]::new);
        String value = "v".repeat(Limits.MAX_VALUE_BYTES);
        NodeEntry server = cluster.getFirstServer();
        try (Jedis client = new Jedis(server.host(), server.respPort(), 0)) {
            for (String key : keys) {
                // A slow disk makes the server refuse writes for a while.
                Awaitility.await()
                        .forever()
                        .pollInSameThread()
                        .pollDelay(Duration.ZERO)
                        .ignoreException(JedisDataException.class)
                        .until(() -> client.set(key, value).equals("OK"));
            }

            assertThat(client.del(keys)).isEqualTo(ROW_COUNT);
            assertThat(client.exists(keys)).isZero();
        }
    }
}
