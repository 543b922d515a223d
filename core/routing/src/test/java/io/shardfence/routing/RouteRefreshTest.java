package io.shardfence.routing;

import static io.shardfence.protocol.RoutePages.UNCHANGED_OWNER;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.RoutePages;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 0 begins with all of 1.8 million chunks. A page is written as pairs of a length and an owner. */
class RouteRefreshTest {
    private static final int CHUNK_COUNT = 1_800_000;
    private static final int HALF_COUNT = CHUNK_COUNT / 2;
    private static final int LEADER = 2;
    private static final long FIRST_POSITION = 0;
    private static final long LAST_POSITION = -1;

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Environment env =
            new Environment(0, cluster.scheduler, cluster, cluster.scheduler.createRandom(), Tracer.NONE);
    private final AdminRequests admin = new AdminRequests(env, new PeerHealth(cluster.scheduler));
    private final RouteTable routes = createTable(VersionRange.VERSION_9);

    @Test
    void firstMissFetchesTheWholeMap() {
        routes.onNotOwner(FIRST_POSITION, 0, 1, 1);

        RoutePageQuery query = answerQuery(5, CHUNK_COUNT, 1);

        assertThat(query.getIsOpenEnded()).isTrue();
        assertThat(query.hasAfterMapVersion()).isFalse();
        assertThat(routes.getOwner(LAST_POSITION)).isOne();
        assertThat(cluster.adminRequests).isEmpty();
    }

    @Test
    void deltaKeepsUnchangedRoutesAndUndoesAStaleHint() {
        refreshRoutes(5, CHUNK_COUNT, 1);
        routes.onNotOwner(FIRST_POSITION, 1, 0, 1);
        assertThat(listOwners(routes)).containsExactly(0, 1);

        RoutePageQuery query = refreshRoutes(6, HALF_COUNT, UNCHANGED_OWNER, HALF_COUNT, 0);

        assertThat(query.getAfterMapVersion()).isEqualTo(5);
        assertThat(listOwners(routes)).containsExactly(1, 0);
    }

    @Test
    void nextDeltaBeginsAtTheOldestPageOfARefresh() {
        refreshRoutes(5, HALF_COUNT, 1);
        assertThat(answerQuery(7, HALF_COUNT, 1).getChunks().getStart()).isEqualTo(HALF_COUNT);

        assertThat(refreshRoutes(8, CHUNK_COUNT, UNCHANGED_OWNER).getAfterMapVersion())
                .isEqualTo(5);
    }

    @Test
    void pageOfAnOutdatedReplicaIsIgnored() {
        refreshRoutes(5, CHUNK_COUNT, 1);
        refreshRoutes(4, CHUNK_COUNT, 0);

        assertThat(listOwners(routes)).containsOnly(1);
    }

    @Test
    void splitDuringARefreshContinuesItAtTheSamePosition() {
        refreshRoutes(5, HALF_COUNT, 1);
        routes.observeChunkCount(2 * CHUNK_COUNT);
        answerQuery(5, HALF_COUNT, 1);

        assertThat(cluster.takeNext(cluster.adminRequests)
                        .message()
                        .getRoutePage()
                        .getChunks()
                        .getStart())
                .isEqualTo(CHUNK_COUNT);
        assertThat(listOwners(routes)).containsExactly(1, 0);
    }

    @Test
    void impossibleRouteFetchesTheWholeMapAgain() {
        refreshRoutes(5, CHUNK_COUNT, 7);
        routes.onImpossibleRoute();

        assertThat(refreshRoutes(3, CHUNK_COUNT, 1).hasAfterMapVersion()).isFalse();
        assertThat(listOwners(routes)).containsOnly(1);
    }

    @Test
    void otherTableTakesADeltaOnlyIfItHasItsBase() {
        RouteTable earlyTable = createTable(VersionRange.VERSION_9);
        RouteTable lateTable = createTable(VersionRange.VERSION_9);
        routes.shareFetches(() -> 2, earlyTable::installPage);
        refreshRoutes(5, CHUNK_COUNT, 1);
        routes.shareFetches(() -> 3, (query, page) -> {
            earlyTable.installPage(query, page);
            lateTable.installPage(query, page);
        });

        refreshRoutes(6, HALF_COUNT, UNCHANGED_OWNER, HALF_COUNT, 0);

        assertThat(listOwners(earlyTable)).containsExactly(1, 0);
        earlyTable.onOwnerUnavailable(0);
        assertThat(cluster.adminRequests).isEmpty();
        lateTable.onOwnerUnavailable(0);
        assertThat(answerQuery(6, CHUNK_COUNT, 1).hasAfterMapVersion()).isFalse();
    }

    @Test
    void missesOfTenSecondsCostFiftyRequestsAndSpareTheLeader() {
        refreshRoutes(5, CHUNK_COUNT, 1);
        int requestCount = 0;
        for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs++) {
            cluster.scheduler.runFor(1);
            routes.onOwnerUnavailable(0);
            if (!cluster.adminRequests.isEmpty()) {
                assertThat(cluster.adminRequests.get(0).node()).isNotEqualTo(LEADER);
                answerQuery(5, CHUNK_COUNT, UNCHANGED_OWNER);
                requestCount++;
            }
        }

        assertThat(requestCount).isEqualTo(50);
    }

    /** A coordinator of release 0.7.0 refuses a field that it does not know. */
    @Test
    void earlierClusterVersionGetsOnlyItsOwnFields() {
        RouteTable table = createTable(VersionRange.VERSION_9 - 1);
        for (int refresh = 0; refresh < 2; refresh++) {
            cluster.scheduler.runFor(1_000);
            table.onOwnerUnavailable(0);
            for (int start = 0; start < CHUNK_COUNT; start += RoutePages.MAX_CHUNK_COUNT) {
                int end = Math.min(CHUNK_COUNT, start + RoutePages.MAX_CHUNK_COUNT);
                assertThat(answerQuery(5, end - start, 1))
                        .isEqualTo(RoutePageQuery.newBuilder()
                                .setChunks(ChunkSpace.createRange(start, end))
                                .setChunkCount(CHUNK_COUNT)
                                .build());
            }
        }

        assertThat(listOwners(table)).containsOnly(1);
    }

    private RouteTable createTable(int clusterVersion) {
        Topology.Builder topology = ScriptedCluster.createTopology(1, ScriptedCluster.REPLICAS).toBuilder()
                .setChunkCount(CHUNK_COUNT)
                .setClusterVersion(clusterVersion);
        topology.getShardsBuilder(0).setInitialChunks(ChunkSpace.createRange(0, CHUNK_COUNT));
        return new RouteTable(env, new TopologyCache(env, admin, topology.build()), admin);
    }

    private static List<Integer> listOwners(RouteTable table) {
        return List.of(table.getOwner(FIRST_POSITION), table.getOwner(LAST_POSITION));
    }

    private RoutePageQuery refreshRoutes(long mapVersion, int... runs) {
        cluster.scheduler.runFor(1_000);
        routes.onOwnerUnavailable(0);
        return answerQuery(mapVersion, runs);
    }

    private RoutePageQuery answerQuery(long mapVersion, int... runs) {
        Sent<AdminRequest> sent = cluster.takeNext(cluster.adminRequests);
        RoutePage.Builder page =
                RoutePage.newBuilder().setChunkCount(CHUNK_COUNT).setMapVersion(mapVersion);
        for (int index = 0; index < runs.length; index += 2) {
            page.addRunLengths(runs[index]).addOwners(runs[index + 1]);
        }
        admin.onReply(AdminReply.newBuilder()
                .setRequestId(sent.message().getRequestId())
                .setLeaderNode(LEADER)
                .setRoutePage(page)
                .build());
        return sent.message().getRoutePage();
    }
}
