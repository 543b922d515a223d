package io.shardfence.coordinator.placement;

import static io.shardfence.coordinator.fixture.FullClusters.FIRST_SERVER;
import static io.shardfence.coordinator.fixture.FullClusters.SHARD_BYTES;
import static io.shardfence.coordinator.fixture.FullClusters.createCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeRemovalTest {
    private static final long REBUILD_DURATION_MS = 20_000;

    @Test
    void removalIsAJobWithProgressThatSurvivesALeaderChange() {
        CoordinatorCluster cluster = beginSlowRemoval();
        cluster.stepDown();

        Job running = cluster.getStatus().getActiveJobs(0);
        assertThat(running.getKind()).isEqualTo("remove_node");
        assertThat(running.getNode()).isEqualTo("node-4");
        assertThat(running.getProgress().getReplicasTotal()).isEqualTo(3);
        assertThat(running.getForecast().getBytesRemaining()).isEqualTo(3 * SHARD_BYTES);

        cluster.waitUntilCommitted("remove");
        assertThat(cluster.getJob("remove").getProgress().getBytesDone()).isEqualTo(3 * SHARD_BYTES);
        assertThat(cluster.getView().getTopology().getNodesList()).noneMatch(node -> node.getId() == FIRST_SERVER);
    }

    @Test
    void stopPausesARemovalAndStartResumesIt() {
        CoordinatorCluster cluster = beginSlowRemoval();

        cluster.runSuccessfully(Commands.createStop("stop"));

        assertServerIsKept(cluster, JobState.JOB_STATE_PAUSED);
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.waitUntilCommitted("remove");
    }

    @Test
    void pausedRemovalStaysPausedBesideAnAbsentMemberUntilThatIsLost() {
        CoordinatorCluster cluster = createPausedRemoval();
        ShardInfo paused = listPausedShards(cluster).get(0);
        int member = Topologies.getPreviousReplicas(paused).stream()
                .filter(server -> server != FIRST_SERVER)
                .findFirst()
                .orElseThrow();
        long expectedVersion = cluster.getStatus().getMembershipVersion();

        cluster.shards.deadServers.add(member);
        cluster.scheduler.runFor(2 * REBUILD_DURATION_MS);

        assertThat(cluster.getStatus().getMembershipVersion()).isEqualTo(expectedVersion);
        assertThat(cluster.getView().getTopology().getShards(paused.getId()).getChangePaused())
                .isTrue();
        cluster.waitUntil(() -> cluster.getStatus().getMembershipVersion() > expectedVersion);
    }

    @Test
    void pausedRemovalSurvivesARestartOfItsNewReplica() {
        CoordinatorCluster cluster = createPausedRemoval();
        ShardInfo paused = listPausedShards(cluster).get(0);

        cluster.shards.deadServers.add(paused.getReplicas(paused.getReplicasCount() - 1));
        cluster.scheduler.runFor(10_000);

        assertThat(cluster.getView().getTopology().getShards(paused.getId()).getReplicasList())
                .isEqualTo(paused.getReplicasList());
    }

    @Test
    void stopPausesAChangeThatWaitsForAPreviousMember() {
        CoordinatorCluster cluster = beginSlowRemoval();
        cluster.scheduler.runFor(REBUILD_DURATION_MS / 4);
        ShardInfo changing = cluster.getView().getTopology().getShardsList().stream()
                .filter(Topologies::isChangingReplicas)
                .findFirst()
                .orElseThrow();
        int learner = Topologies.getPreviousReplicas(changing).stream()
                .filter(server -> server != FIRST_SERVER)
                .findFirst()
                .orElseThrow();
        List<Integer> voters = changing.getReplicasList().stream()
                .filter(server -> server != learner)
                .toList();
        cluster.shards.votersByShard.put(changing.getId(), voters);
        cluster.scheduler.runFor(2_000);

        cluster.runSuccessfully(Commands.createStop("stop", "default", true));

        ShardInfo paused = cluster.getView().getTopology().getShards(changing.getId());
        assertThat(paused.getChangePaused()).isTrue();
        assertThat(Topologies.getPreviousReplicas(paused)).isEqualTo(voters);
    }

    @Test
    void pausedChangeDropsTheLearnerThatItNoLongerTargets() {
        CoordinatorCluster cluster = createCluster(5, 1, 1, 0.1);
        cluster.shards.rebuildDurationMs = 10 * REBUILD_DURATION_MS;
        cluster.runSuccessfully(Commands.createNodeChange("remove", createRemoval()));
        cluster.waitUntil(() -> cluster.shards.getRebuiltBytes() > 0);
        int learner = cluster.getView().getTopology().getShards(0).getReplicas(3);
        cluster.runSuccessfully(Commands.createNodeChange(
                "remove-learner", ChangeNodeCommand.newBuilder().setRemove("node-" + learner)));
        cluster.waitUntil(() -> cluster.getView().getTopology().getShards(0).getReplicasCount() == 5);
        cluster.scheduler.runFor(REBUILD_DURATION_MS / 4);

        cluster.runSuccessfully(Commands.createStop("stop", "default", true));

        ShardInfo paused = cluster.getView().getTopology().getShards(0);
        assertThat(paused.getChangePaused()).isTrue();
        assertThat(paused.getReplicasList()).hasSize(4).doesNotContain(learner);
    }

    @Test
    void pausedMovesLeaveTheirServerFreeForARepair() {
        CoordinatorCluster cluster = createCluster(12, 16, 1, 0.1);
        cluster.shards.rebuildDurationMs = REBUILD_DURATION_MS;
        cluster.runSuccessfully(Commands.createNodeChange(
                "replace", createRemoval().setNode(Specs.createNode(16, NodeRole.NODE_ROLE_SERVER))));
        cluster.waitUntil(() -> cluster.shards.getRebuiltBytes() > 0);
        cluster.scheduler.runFor(REBUILD_DURATION_MS / 4);
        cluster.runSuccessfully(Commands.createStop("stop", "default", true));
        List<ShardInfo> pausedShards = listPausedShards(cluster);
        assertThat(pausedShards).hasSizeGreaterThanOrEqualTo(4);
        int deadServer = IntStream.range(FIRST_SERVER, 16)
                .filter(server -> pausedShards.stream()
                        .noneMatch(shard -> shard.getReplicasList().contains(server)))
                .findFirst()
                .orElseThrow();

        cluster.shards.deadServers.add(deadServer);

        cluster.waitUntil(() -> cluster.countReplicas(deadServer) == 0);
    }

    private static CoordinatorCluster createPausedRemoval() {
        CoordinatorCluster cluster = beginSlowRemoval();
        cluster.runSuccessfully(Commands.createSettingsUpdate(
                "long-timeout", Settings.newBuilder().setRepairTimeoutMs(3 * REBUILD_DURATION_MS)));
        cluster.scheduler.runFor(REBUILD_DURATION_MS / 4);
        cluster.runSuccessfully(Commands.createStop("stop", "default", true));
        return cluster;
    }

    private static List<ShardInfo> listPausedShards(CoordinatorCluster cluster) {
        return cluster.getView().getTopology().getShardsList().stream()
                .filter(ShardInfo::getChangePaused)
                .toList();
    }

    @Test
    void abortKeepsTheServerEvenIfAnotherJobRemovesItToo() {
        CoordinatorCluster cluster = beginSlowRemoval();
        cluster.runSuccessfully(Commands.createNodeChange("again", createRemoval()));

        cluster.runSuccessfully(Commands.createAbort("abort", "again"));
        cluster.stepDown();

        assertServerIsKept(cluster, JobState.JOB_STATE_ABORTED);
        cluster.waitUntilBalanced();
    }

    @Test
    void abortKeepsAServerWhoseFormerAddressItsReplacementHasTaken() {
        CoordinatorCluster cluster = createCluster(4, 4, 1, 0.3);
        cluster.runSuccessfully(Commands.createStop("stop"));
        NodeInfo.Builder successor =
                Specs.createNode(8, NodeRole.NODE_ROLE_SERVER).toBuilder().setHost("host-4");
        cluster.runSuccessfully(
                Commands.createNodeChange("remove", createRemoval().setNode(successor)));

        cluster.runSuccessfully(Commands.createAbort("abort", "remove"));

        assertServerIsKept(cluster, JobState.JOB_STATE_ABORTED);
    }

    @Test
    void secondSpellingOfAHostOrZoneIsRejected() {
        CoordinatorCluster cluster = createCluster(5, 4, 3, 0.3);
        NodeInfo node = Specs.createNode(9, NodeRole.NODE_ROLE_SERVER).toBuilder()
                .setZone("zone-1")
                .build();

        for (NodeInfo.Builder added :
                List.of(node.toBuilder().setZone("Zone-1"), node.toBuilder().setHost("host-4."))) {
            assertThat(cluster.runCommand(Commands.createNodeChange(
                                    added.getZone(),
                                    ChangeNodeCommand.newBuilder().setNode(added)))
                            .getOutcome()
                            .getReason())
                    .contains("only in case or a final dot");
        }
        cluster.runSuccessfully(
                Commands.createNodeChange("add", ChangeNodeCommand.newBuilder().setNode(node)));
    }

    @Test
    void abortThatOvertakesTheCommandBarsIt() {
        CoordinatorCluster cluster = createCluster(4, 4, 1, 0.3);
        cluster.runCommand(Commands.createAbort("abort", "remove"));

        assertThat(getRefusal(cluster)).isEqualTo("job remove was aborted before it began");
    }

    @Test
    void deadServerIsRemovedUnderAHold() {
        CoordinatorCluster cluster = beginSlowRemoval();
        cluster.runSuccessfully(Commands.createStop("stop"));
        assertServerIsKept(cluster, JobState.JOB_STATE_PAUSED);

        cluster.shards.deadServers.add(FIRST_SERVER);

        cluster.waitUntilCommitted("remove");
    }

    @Test
    void removalOfAZonesOnlyServerNeedsForce() {
        CoordinatorCluster cluster = createCluster(5, 4, 3, 0.3);
        ChangeNodeCommand.Builder removal = createRemoval().setRemove("node-6");
        String expected = "without node-6, shard 0 would have its majority in zone zone-.*--force";

        assertThat(cluster.runRequest(AdminRequest.newBuilder().setNodePlan(removal))
                        .getError()
                        .getReason())
                .matches(expected);
        assertThat(cluster.runCommand(Commands.createNodeChange("remove", removal))
                        .getOutcome()
                        .getReason())
                .matches(expected);
        assertThat(cluster.getStatus().getPlacementWarningsList()).isEmpty();

        cluster.runSuccessfully(Commands.createNodeChange("forced", removal.setForce(true)));
        cluster.waitUntilCommitted("forced");
        assertThat(cluster.getStatus().getPlacementWarningsList())
                .singleElement()
                .asString()
                .endsWith("4 shards depend on one zone");
    }

    @Test
    void removalWaitsWhileTheOtherServerOfItsZoneIsDown() {
        CoordinatorCluster cluster = createCluster(4, 4, 3, 0.3);
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.runSuccessfully(Commands.createNodeChange("remove", createRemoval()));
        cluster.runSuccessfully(Commands.createMaintenance("maintenance", "node-7", 3_600_000));
        cluster.shards.deadServers.add(7);
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.scheduler.runFor(REBUILD_DURATION_MS);

        assertThat(cluster.shards.getRebuiltBytes()).isZero();
        assertThat(cluster.getJob("remove").getWaitingFor()).startsWith("a server that can take its replicas");
    }

    @Test
    void removalMakesRoomForItsReplicasOrIsRejectedWithTheNumbers() {
        assertThat(getRefusal(createCluster(4, 4, 1, 0.8)))
                .contains("node-4 stores about 4800.0 MiB", "have room for 2700.0 MiB");

        CoordinatorCluster cluster = createCluster(12, 12, 1, 0.76);
        cluster.runSuccessfully(Commands.createNodeChange("remove", createRemoval()));
        cluster.waitUntilCommitted("remove");
    }

    private static CoordinatorCluster beginSlowRemoval() {
        CoordinatorCluster cluster = createCluster(4, 4, 1, 0.3);
        cluster.shards.rebuildDurationMs = REBUILD_DURATION_MS;
        cluster.runSuccessfully(Commands.createNodeChange("remove", createRemoval()));
        cluster.waitUntil(() -> cluster.shards.getRebuiltBytes() > 0);
        return cluster;
    }

    @Test
    void replacementWaitsForItsNewServerAndCopiesEachReplicaOnce() {
        CoordinatorCluster cluster = createCluster(5, 10, 1, 0.1);
        cluster.shards.rebuildDurationMs = REBUILD_DURATION_MS;
        int successor = FIRST_SERVER + 5;
        cluster.shards.deadServers.add(successor);
        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", createRemoval().setNode(Specs.createNode(successor, NodeRole.NODE_ROLE_SERVER))));
        cluster.stepDown();

        cluster.scheduler.runFor(10 * REBUILD_DURATION_MS);
        assertThat(cluster.shards.getRebuiltBytes()).isZero();
        assertThat(cluster.getJob("remove").getWaitingFor()).contains("a server that can take its replicas");

        cluster.shards.deadServers.remove(successor);
        cluster.waitUntil(() -> cluster.countReplicas(successor) > 0);
        cluster.scheduler.runFor(3 * REBUILD_DURATION_MS);
        cluster.waitUntilCommitted("remove");
        cluster.waitUntilBalanced();
        assertThat(cluster.countReplicas(successor)).isEqualTo(6);
        assertThat(cluster.shards.getRebuiltBytes()).isEqualTo(6 * SHARD_BYTES);
    }

    @Test
    void replacementOfADeadServerDoesNotWaitForItsNewServer() {
        CoordinatorCluster cluster = createCluster(5, 10, 1, 0.1);
        cluster.shards.deadServers.addAll(List.of(FIRST_SERVER, FIRST_SERVER + 5));

        cluster.runSuccessfully(Commands.createNodeChange(
                "remove", createRemoval().setNode(Specs.createNode(FIRST_SERVER + 5, NodeRole.NODE_ROLE_SERVER))));

        cluster.waitUntilCommitted("remove");
    }

    @Test
    void oneJobRemovesSeveralServersAndGivesThemNoReplica() {
        CoordinatorCluster cluster = createCluster(6, 8, 1, 0.1);
        cluster.shards.rebuildDurationMs = REBUILD_DURATION_MS / 10;

        cluster.runSuccessfully(
                Commands.createNodeChange("remove", createRemoval().addMoreRemoved("node-5")));

        assertThat(cluster.getJob("remove").getProgress().getReplicasTotal()).isEqualTo(8);
        cluster.waitUntil(() -> {
            long leavingCount = cluster.getView().getTopology().getNodesList().stream()
                    .filter(NodeInfo::getLeaving)
                    .count();
            assertThat(leavingCount).isIn(0L, 2L);
            assertThat(List.of(FIRST_SERVER, FIRST_SERVER + 1)).allMatch(server -> cluster.countReplicas(server) <= 4);
            return leavingCount == 0;
        });
        cluster.waitUntilCommitted("remove");
    }

    @Test
    void abortKeepsAllServersOfAJob() {
        CoordinatorCluster cluster = createCluster(6, 8, 1, 0.1);
        cluster.shards.rebuildDurationMs = REBUILD_DURATION_MS;
        cluster.runSuccessfully(
                Commands.createNodeChange("both", createRemoval().addMoreRemoved("node-5")));
        assertThat(getRefusal(cluster)).isEqualTo("job both removes node-4 together with other servers");

        cluster.runSuccessfully(Commands.createAbort("abort", "both"));

        assertThat(cluster.getView().getTopology().getNodesList()).hasSize(9).noneMatch(NodeInfo::getLeaving);
    }

    @ParameterizedTest
    @CsvSource({
        "node-4, named twice",
        "node-1, is a coordinator",
        "node-99, does not exist",
        "node-5, only 2 servers would remain"
    })
    void removalOfSeveralServersIsRefusedAsAWhole(String secondName, String expectedReason) {
        CoordinatorCluster cluster = createCluster(4, 4, 1, 0.3);

        assertThat(cluster.runCommand(Commands.createNodeChange(
                                "remove", createRemoval().addMoreRemoved(secondName)))
                        .getOutcome()
                        .getReason())
                .contains(expectedReason);
        assertThat(cluster.getView().getTopology().getNodesList()).noneMatch(NodeInfo::getLeaving);
    }

    @Test
    void oneCommandAddsSeveralServersOrNone() {
        CoordinatorCluster cluster = createCluster(4, 4, 1, 0.3);
        NodeInfo first = Specs.createNode(8, NodeRole.NODE_ROLE_SERVER);
        ChangeNodeCommand.Builder change = ChangeNodeCommand.newBuilder().setNode(first);
        assertThat(cluster.runCommand(Commands.createNodeChange(
                                "twice", change.clone().addMoreNodes(first)))
                        .getOutcome()
                        .getReason())
                .isEqualTo("node name node-8 is in use");

        cluster.runSuccessfully(
                Commands.createNodeChange("add", change.addMoreNodes(Specs.createNode(9, NodeRole.NODE_ROLE_SERVER))));

        assertThat(cluster.getView().getTopology().getNodesList())
                .hasSize(9)
                .allMatch(node -> node.getName().equals("node-" + node.getId()));
        assertThat(cluster.getView().getTopology().getJoinIdsMap()).containsKeys(8, 9);
    }

    private static void assertServerIsKept(CoordinatorCluster cluster, JobState expectedState) {
        cluster.scheduler.runFor(2 * REBUILD_DURATION_MS);
        assertThat(cluster.countReplicas(FIRST_SERVER)).isEqualTo(3);
        assertThat(cluster.getView().getTopology().getShardsList()).noneMatch(Topologies::isChangingReplicas);
        assertThat(cluster.getJob("remove").getState()).isEqualTo(expectedState);
    }

    private static String getRefusal(CoordinatorCluster cluster) {
        return cluster.runCommand(Commands.createNodeChange("remove", createRemoval()))
                .getOutcome()
                .getReason();
    }

    private static ChangeNodeCommand.Builder createRemoval() {
        return ChangeNodeCommand.newBuilder().setRemove("node-4");
    }
}
