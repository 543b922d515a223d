package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.wire.ShardInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusterFileBuilderTest {
    @Test
    void initialChunksCoverTheSpaceInProportionToTheWeights() {
        Random random = new Random(1);
        for (int run = 0; run < 200; run++) {
            List<Double> weights =
                    random.doubles(1 + random.nextInt(30)).boxed().toList();
            double totalWeight = weights.stream().mapToDouble(weight -> weight).sum();
            int chunkCount = 1 + random.nextInt(1 << (1 + random.nextInt(25)));
            ClusterFile file = createBuilder(3)
                    .setShardCount(weights.size())
                    .setChunkCount(chunkCount)
                    .setInitialWeights(weights)
                    .build();
            int nextChunk = 0;
            for (ShardInfo shard : file.toSpec().getTopology().getShardsList()) {
                assertThat(shard.getInitialChunks().getStart()).isEqualTo(nextChunk);
                double expectedCount = chunkCount * weights.get(shard.getId()) / totalWeight;
                assertThat((double) shard.getInitialChunks().getEnd() - nextChunk)
                        .isBetween(expectedCount - 1, expectedCount + 1);
                nextChunk = shard.getInitialChunks().getEnd();
            }
            assertThat(nextChunk).isEqualTo(chunkCount);
        }
    }

    @Test
    void initialShardCountLeavesTheOtherShardsEmpty() {
        ClusterFile file = createBuilder(3)
                .setShardCount(4)
                .setChunkCount(10)
                .setInitialShardCount(2)
                .build();
        assertThat(file.toSpec().getTopology().getShardsList())
                .extracting(shard -> shard.getInitialChunks().getEnd())
                .containsExactly(5, 10, 10, 10);
    }

    @Test
    void refusesContradictoryOptions() {
        assertThatThrownBy(() -> createBuilder(2).build())
                .hasMessageContaining("replica count (3) exceeds the server count (2)");
        assertThatThrownBy(() -> createBuilder(3).setInitialWeights(List.of(1)).build())
                .hasMessageContaining("each of 9 shards, but got 1");
        assertThatThrownBy(() -> createBuilder(3).setInitialShardCount(10).build())
                .hasMessageContaining("from 1 to 9, but is 10");
        assertThatThrownBy(() -> createBuilder(3)
                        .setShardCount(1)
                        .setInitialWeights(List.of(0))
                        .build())
                .hasMessageContaining("weight above 0");
    }

    private static ClusterFileBuilder createBuilder(int serverCount) {
        ClusterFileBuilder builder =
                new ClusterFileBuilder(Path.of("cluster.yaml")).addNode(NodeEntry.Role.COORDINATOR, "c", "", 1, 2, 0);
        for (int i = 0; i < serverCount; i++) {
            builder.addNode(NodeEntry.Role.SERVER, "s" + i, "", 1, 2, 3);
        }
        return builder;
    }
}
