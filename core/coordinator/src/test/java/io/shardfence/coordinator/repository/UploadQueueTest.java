package io.shardfence.coordinator.repository;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
    private final Map<Integer, Integer> serversByShard = new TreeMap<>();
    private final Queue<Integer> shardsOfFastServers = new ArrayDeque<>();
    private final UploadQueue queue = new UploadQueue((shard, server) -> {
        assertThat(serversByShard.put(shard, server)).isNull();
        if (server != 1) {
            shardsOfFastServers.add(shard);
        }
    });

    @Test
    void followersUploadTheShardsThatASlowLeaderHasNotBegun() {
        for (int shard = 0; shard < 20; shard++) {
            queue.addShard(shard, List.of(1, 2, 3));
        }
        queue.startIdleServers();
        assertThat(serversByShard.values()).containsExactlyInAnyOrder(1, 1, 2, 2, 3, 3);

        while (!shardsOfFastServers.isEmpty()) {
            queue.finishShard(shardsOfFastServers.remove());
        }

        assertThat(serversByShard).hasSize(20);
        assertThat(serversByShard.values()).filteredOn(server -> server == 1).hasSize(2);
    }
}
