package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.ReplicaPlacement.Donors;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacementTest {
    @ParameterizedTest
    @CsvSource({
        "3, 9, 1",
        "4, 24, 1",
        "16, 400, 1",
        "400, 400, 1",
        "6, 60, 3",
        "30, 100, 3",
        "400, 4000, 1",
        "399, 3990, 3",
        "25, 250, 1",
        "1000, 10000, 1"
    })
    void initialPlacementIsEvenAndNeedsNoRebalancing(int serverCount, int shardCount, int zoneCount) {
        List<Integer> servers = listIds(serverCount);
        List<NodeInfo> nodes = createNodes(serverCount, zoneCount);
        ReplicaPlacement placement = new ReplicaPlacement(nodes, List.of());
        List<List<Integer>> shards = placement.placeShards(shardCount, 3, servers);
        for (int server : servers) {
            assertThat(shards.stream()
                            .filter(replicas -> replicas.contains(server))
                            .count())
                    .isBetween(3L * shardCount / serverCount, 3L * shardCount / serverCount + 1);
        }
        for (List<Integer> replicas : shards) {
            assertThat(replicas.stream().map(server -> server % zoneCount).distinct())
                    .hasSize(zoneCount);
            assertThat(placement.rebalanceReplicas(
                            replicas, placement.selectCandidates(servers, 3), server -> true, Donors.ALL))
                    .isEmpty();
            assertThat(placement.rebalanceLeader(replicas, 0)).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"12, 36, 1, 9", "12, 36, 3, 7", "399, 1197, 3, 13", "399, 3990, 3, 50"})
    void shardsOfAServerHaveManyDifferentPeers(int serverCount, int shardCount, int zoneCount, int minMeanPeerCount) {
        List<Integer> servers = listIds(serverCount);
        ReplicaPlacement placement = new ReplicaPlacement(createNodes(serverCount, zoneCount), List.of());
        Map<Integer, Set<Integer>> membersByServer = new TreeMap<>();

        for (List<Integer> replicas : placement.placeAddedShards(shardCount, 3, servers, false)) {
            replicas.forEach(server -> membersByServer
                    .computeIfAbsent(server, id -> new TreeSet<>())
                    .addAll(replicas));
        }

        assertThat(membersByServer.values().stream()
                        .mapToInt(members -> members.size() - 1)
                        .average()
                        .orElseThrow())
                .isGreaterThanOrEqualTo(minMeanPeerCount);
    }

    @ParameterizedTest
    @CsvSource({"400, 1", "400, 3", "400, 5", "1000, 3", "50, 3", "24, 1"})
    void tenShardsForEachServerShareAboutTenCopysets(int serverCount, int zoneCount) {
        List<Integer> servers = listIds(serverCount);
        List<List<Integer>> shards = new ReplicaPlacement(createNodes(serverCount, zoneCount), List.of())
                .placeShards(10 * serverCount, 3, servers);

        List<List<Integer>> copysets =
                shards.stream().map(Copysets::toCopyset).distinct().toList();
        assertThat(copysets).hasSizeLessThanOrEqualTo(10 * serverCount / 3);
        for (int server : servers) {
            List<List<Integer>> ownCopysets = copysets.stream()
                    .filter(copyset -> copyset.contains(server))
                    .toList();
            assertThat(ownCopysets).hasSizeLessThanOrEqualTo(12);
            assertThat(ownCopysets.stream().flatMap(List::stream).distinct()).hasSizeGreaterThanOrEqualTo(9);
        }
    }

    /** The expected values are the results of version 0.6.2, whose log entries must apply alike. */
    @ParameterizedTest
    @CsvSource({"12, 60, 3, -383251827", "100, 1000, 1, -1469466677", "50, 600, 4, 202026247"})
    void addedShardsOfOldLogEntriesKeepTheirServers(int serverCount, int shardCount, int zoneCount, int expectedHash) {
        assertThat(new ReplicaPlacement(createNodes(serverCount, zoneCount), List.of())
                        .placeAddedShards(shardCount, 3, listIds(serverCount), false)
                        .hashCode())
                .isEqualTo(expectedHash);
    }

    @Test
    void mostShardsOfADenseServerShareAFewPeers() {
        List<List<Integer>> placements =
                new ReplicaPlacement(createNodes(16, 1), List.of()).placeShards(400, 3, listIds(16));

        for (int server : listIds(16)) {
            Map<Integer, Long> sharedCounts = placements.stream()
                    .filter(replicas -> replicas.contains(server))
                    .flatMap(List::stream)
                    .filter(peer -> peer != server)
                    .collect(Collectors.groupingBy(peer -> peer, Collectors.counting()));
            assertThat(placements.stream()
                            .limit(100)
                            .filter(replicas -> replicas.contains(server))
                            .flatMap(List::stream)
                            .distinct())
                    .hasSizeLessThanOrEqualTo(5);
            assertThat(sharedCounts).hasSizeGreaterThanOrEqualTo(10);
            assertThat(sharedCounts.values()).filteredOn(count -> count > 4).hasSizeLessThanOrEqualTo(4);
        }
    }

    @Test
    void replicasAvoidSharedHosts() {
        List<NodeInfo> nodes = listIds(6).stream()
                .map(id -> NodeInfo.newBuilder()
                        .setId(id)
                        .setHost("host-" + id / 2)
                        .build())
                .toList();
        assertThat(new ReplicaPlacement(nodes, List.of()).placeShards(1, 3, listIds(6)))
                .containsExactly(List.of(0, 2, 4));
    }

    @Test
    void replacementKeepsZoneEvenOnBusierServer() {
        ReplicaPlacement placement =
                new ReplicaPlacement(createNodes(6, 3), List.of(createShard(0, 1, 2), createShard(3, 1, 2)));
        assertThat(placement.chooseReplacement(List.of(0, 1, 2), 0, List.of(1, 2, 4, 5, 3)))
                .contains(3);
        assertThat(placement.chooseReplacement(List.of(3, 1, 2), 3, List.of(1, 2)))
                .isEmpty();
    }

    @Test
    void rebalancingRestoresLostZone() {
        ReplicaPlacement placement = new ReplicaPlacement(createNodes(4, 3), List.of(createShard(0, 1, 3)));
        assertThat(placement.rebalanceReplicas(
                        List.of(0, 1, 3), placement.selectCandidates(listIds(4), 3), server -> true, Donors.ALL))
                .contains(List.of(1, 3, 2));
    }

    @Test
    void tooFewServersAreRefused() {
        assertThatThrownBy(() -> new ReplicaPlacement(createNodes(2, 1), List.of()).placeShards(1, 3, listIds(2)))
                .hasMessage("3 replicas need as many servers, but there are 2");
    }

    private static List<Integer> listIds(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static List<NodeInfo> createNodes(int count, int zoneCount) {
        return listIds(count).stream()
                .map(id -> NodeInfo.newBuilder()
                        .setId(id)
                        .setHost("host-" + id)
                        .setZone("zone-" + id % zoneCount)
                        .build())
                .toList();
    }

    private static ShardInfo createShard(Integer... replicas) {
        return ShardInfo.newBuilder().addAllTargetReplicas(List.of(replicas)).build();
    }
}
