package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RowVersioning;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators 1 to 3, servers 4 to 7, and three shards, of which shard 0 begins with every chunk. */
class CoordinatorRecoveryTest {
    private RecoveryScript script =
            new RecoveryScript(1, ClusterShape.createStopped(4, 3, 16, 1, 4), RuleSet.PRODUCTION);
    private SimulatedCluster cluster = script.getCluster();

    /** bootstrap-1. */
    @Test
    void emptyCoordinatorsLearnTheShardsAndServersThatTheirFileLacks() {
        ClusterSpec oldFile = cluster.getClusterFile();
        NodeInfo server = ClusterShape.createNode(8, NodeRole.NODE_ROLE_SERVER);
        script.requireOk(Commands.createNodeChange(
                "add-server",
                ChangeNodeCommand.newBuilder().setNode(server.toBuilder().clearId())));
        cluster.addNode(server).start();
        script.requireOk(Command.newBuilder()
                .setId("add-shard")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                .build());
        script.requireOk(Commands.createStart("start"));
        script.waitUntilRecovered();
        script.reshardAndCheck("reshard", 3);

        cluster.setClusterFile(oldFile);
        loseAndRecover();

        assertThat(script.getView().getChunkCount(3)).isEqualTo(16);
        assertThat(script.getView().getTopology().getNodesList())
                .extracting(NodeInfo::getId)
                .contains(8);
        script.checkOwnersAndRows();
    }

    @Test
    void oneEmptyCoordinatorThatReplacesThreeNamesItsRemedy() {
        List.of(1, 2, 3).forEach(node -> cluster.getNode(node).getProcess().crash());
        ClusterSpec.Builder file = cluster.getClusterFile().toBuilder();
        file.getTopologyBuilder().removeNodes(2).removeNodes(1);
        cluster.setClusterFile(file.build());
        script.restartCoordinators(Map.of(cluster.getNode(1), new FakeDisk(cluster.getScheduler())));
        assertThat(script.recoverCoordinators().getError().getReason()).contains("recover --trust-disks");

        cluster.getNode(1).getRaftHost().trustDisks();

        requireRecovery();
        script.checkOwnersAndRows();
    }

    /** bootstrap-2. */
    @Test
    void serverThatIsEmptiedAfterTheRecoveryCatchesUp() {
        loseAndRecover();
        SimulatedNode server = cluster.getNode(4);

        server.replaceDisk(new FakeDisk(cluster.getScheduler()));
        server.start();

        script.waitUntilRecovered();
        assertThat(server.getShardViews()).isNotEmpty();
        script.checkOwnersAndRows();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void moveThatOnlyOneShardHasAppliedIsCompleted(int ignorantShard) {
        FakeNetwork.MessageFilter filter = withholdCommits(ignorantShard);
        commitReshard(1 - ignorantShard);
        script.restartCoordinators(script.createEmptyDisks());
        cluster.getNetwork().removeFilter(filter);

        assertThat(requireRecovery().getMovesCompleted()).isOne();

        assertThat(script.getView().getChunkCount(1)).isEqualTo(16);
        script.checkOwnersAndRows();
    }

    @Test
    void mapVersionPassesACommitThatNoShardHasAppliedSinceTheLastRecovery() {
        RecoverCoordinatorsReply first = loseAndRecover();
        List.of(0, 1, 2).forEach(this::withholdCommits);
        script.requireOk(Commands.createReshard("job", "0%..100%", 1));
        script.requireOk(Commands.createStartByStopId("start", first.getStopId()));
        script.getSimulation().waitUntil("a commit", () -> script.getView().getMapVersion() > first.getMapVersion());
        long lostVersion = script.getView().getMapVersion();

        assertThat(loseAndRecover().getMapVersion()).isGreaterThan(lostVersion);
    }

    @Test
    void rolledBackCoordinatorsRefuseStopsAndKeepTheirAuditLogAndSettings() {
        script.requireOk(
                Commands.createSettingsUpdate("set", Settings.newBuilder().setMaxConcurrentMoves(7)));
        script.requireOk(Commands.createDrain("drain", 0));
        cluster.getScheduler().runFor(1_000);
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        script.requireOk(Commands.createAbort("abort", "drain"));
        script.restartCoordinators(oldDisks);
        cluster.getScheduler().runFor(10_000);
        assertThat(script.readStatus().getIdleReason()).contains("recover --coordinators");
        assertThat(script.runCommand(Commands.createStop("refused"))).isEqualTo(OUTCOME_STATUS_REJECTED);

        RecoverCoordinatorsReply reply = requireRecovery();

        assertThat(script.readStatus().getSettings().getMaxConcurrentMoves()).isEqualTo(7);
        assertThat(script.getView().findCommand("set")).isNotNull();
        assertThat(script.getView().findCommand(reply.getStopId()).getCommand().getCaller())
                .isEqualTo("operator");
        assertThat(script.getView().findJob("drain").getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        assertThat(script.readStatus().getHoldsList())
                .extracting(Hold::getStopId)
                .containsExactly(reply.getStopId());
        assertThat(script.runCommand(Commands.createStop("night"))).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(requireRecovery()).isEqualTo(reply);
    }

    @Test
    void repairOfALostServerIsProposedOnlyAfterTheRecovery() {
        script.requireOk(
                Commands.createSettingsUpdate("set", Settings.newBuilder().setRepairTimeoutMs(5_000)));
        cluster.getScheduler().runFor(1_000);
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        script.requireOk(Commands.createStop("lost"));
        script.restartCoordinators(oldDisks);
        cluster.getNode(4).getProcess().crash();
        cluster.getScheduler().runFor(30_000);
        assertThat(cluster.getProbeCounts()).doesNotContainKey(CoordinatorProbe.REPLICA_REPLACED);

        requireRecovery();

        script.getSimulation()
                .waitUntil(
                        "the repair has ended",
                        () -> script.getView().getTopology().getShardsList().stream()
                                .noneMatch(shard -> shard.getReplicasList().contains(4)));
    }

    @Test
    void unfinishedRestoreAndRowVersionSurvive() {
        script.requireOk(Command.newBuilder()
                .setId("backup")
                .setRecordBackup(
                        RecordBackupCommand.newBuilder().setBackup("b").setEvent(BackupEvent.BACKUP_EVENT_BEGIN))
                .build());
        script.requireOk(Commands.createRestoreBegin("begin", "backup-1", 0));
        RestoreRecord restore = script.readStatus().getRestore();
        RowVersioning versioning = ((ClusterState) script.getView()).backups.getRowVersioning();

        assertThat(loseAndRecover().getRestoreUnfinished()).isTrue();

        assertThat(script.readStatus().getRestore()).isEqualTo(restore);
        assertThat(((ClusterState) script.getView()).backups.getRowVersioning()).isEqualTo(versioning);
        script.requireOk(Commands.createRestoreFinish("finish", restore.getVersion()));
        script.checkOwnersAndRows();
    }

    @Test
    void splitThatOnlyOneShardHasAppliedIsCompleted() {
        SplittingRules rules = new SplittingRules();
        script = new RecoveryScript(1, ClusterShape.createStopped(4, 3, 16, 3, 4), rules);
        cluster = script.getCluster();
        script.requireOk(Commands.createStart("start"));
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> !TopologyDeltas.carriesTopology(message.getCoordinatorHeartbeat())
                        && message.getDirective().getShard() == 0;
        cluster.getNetwork().addFilter(filter);
        rules.isDue = true;
        script.getSimulation()
                .waitUntil(
                        "shard 0 has split",
                        () -> cluster.findShardLeader(0)
                                        .orElseThrow()
                                        .findShardState(0)
                                        .getSpace()
                                        .chunkCount()
                                == 32);
        rules.isDue = false;
        script.restartCoordinators(script.createEmptyDisks());
        cluster.getNetwork().removeFilter(filter);
        assertThat(cluster.getNode(4).getTopology().getChunkCount()).isEqualTo(16);

        requireRecovery();

        assertThat(script.getView().getTopology().getChunkCount()).isEqualTo(32);
        script.checkOwnersAndRows();
    }

    @Test
    void mapOfSeveralLogEntriesIsComplete() {
        script = new RecoveryScript(1, ClusterShape.createStopped(4, 3, 200_001, 3, 4), RuleSet.PRODUCTION);
        cluster = script.getCluster();
        script.requireOk(Commands.createReshard("job", "30%..70%", 0));
        script.requireOk(Commands.createStart("start"));
        script.waitForJobs();

        loseAndRecover();
        script.restartCoordinators(script.copyCoordinatorDisks());

        script.checkOwnersAndRows();
        assertThat(script.getView().getOwner(100_000)).isZero();
    }

    @Test
    void shardWithoutAQuorumBlocksTheRecoveryBeforeAnyChange() {
        List<SimulatedNode> servers = cluster.getTopology().getShards(1).getReplicasList().subList(0, 2).stream()
                .map(cluster::getNode)
                .toList();
        long historyId = servers.get(0).getHistory().getId();
        servers.forEach(server -> server.getProcess().crash());
        script.restartCoordinators(script.createEmptyDisks());

        AdminReply reply = script.recoverCoordinators();

        assertThat(reply.getError().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(reply.getError().getReason()).contains("waiting for a leader of the shards", "No answer from");
        assertThat(script.listServers()).allMatch(server -> server.getHistory().getId() == historyId);
        servers.forEach(SimulatedNode::start);
        requireRecovery();
        script.checkOwnersAndRows();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryEndsAnOpenSnapshotWindow(boolean losesDisks) {
        script.requireOk(Commands.createVolumeStop("snapshots"));
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        // With their markers they would wait for a restore of volumes.
        oldDisks.values().forEach(disk -> disk.setMarker(null));
        script.requireOk(Commands.createStop("lost"));
        script.restartCoordinators(losesDisks ? script.createEmptyDisks() : oldDisks);
        SimulatedNode server = cluster.getNode(4);
        server.getProcess().crash();
        assertThat(script.listServers()).allMatch(node -> node.getDisk().getMarker() != null);

        requireRecovery();
        server.start();

        script.getSimulation()
                .waitUntil(
                        "every marker is deleted",
                        () -> cluster.getAllNodes().stream()
                                .allMatch(node -> node.getDisk().getMarker() == null));
        script.waitUntilRecovered();
        script.checkOwnersAndRows();
    }

    @Test
    void currentCoordinatorsAreNotRecovered() {
        long historyId = cluster.getNode(1).getHistory().getId();

        assertThat(script.recoverCoordinators().getError().getStatus()).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(cluster.getAllNodes()).allMatch(node -> node.getHistory().getId() == historyId);
    }

    /** Every shard accepts the coordinators, and only the servers' heartbeats show the lost replica change. */
    @Test
    void requestBeforeTheFirstHeartbeatsStillRecovers() {
        script.requireOk(Commands.createStart("start"));
        cluster.getScheduler().runFor(20_000);
        FakeNetwork.MessageFilter dropDirectives = (sender, receiver, lane, message) -> !message.hasDirective();
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        cluster.getNetwork().addFilter(dropDirectives);
        script.requireOk(Commands.createNodeChange(
                "remove",
                ChangeNodeCommand.newBuilder()
                        .setRemove(cluster.getNode(7).getInfo().getName())));
        cluster.getScheduler().runFor(3_000);
        long firstHeartbeatMs = cluster.getScheduler().getNowMs() + 1_500;
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> sender <= 3
                        || !message.hasServerHeartbeat()
                        || cluster.getScheduler().getNowMs() >= firstHeartbeatMs);
        script.restartCoordinators(oldDisks);
        cluster.getNetwork().removeFilter(dropDirectives);

        assertThat(requireRecovery().getHeld()).isTrue();
    }

    @Test
    void oldCoordinatorsThatReturnChangeNothing() {
        script.requireOk(Commands.createReshard("job", "0%..100%", 1));
        Map<SimulatedNode, FakeDisk> oldDisks = script.copyCoordinatorDisks();
        RecoverCoordinatorsReply reply = loseAndRecover();
        Map<SimulatedNode, FakeDisk> newDisks = script.copyCoordinatorDisks();

        script.restartCoordinators(oldDisks);
        cluster.getScheduler().runFor(30_000);
        script.restartCoordinators(newDisks);

        assertThat(requireRecovery()).isEqualTo(reply);
        assertThat(script.getView().getChunkCount(0)).isEqualTo(16);
        script.checkOwnersAndRows();
    }

    @Test
    void coordinatorsThatAreRolledBackIntoTheirRecoveryBeginAgain() {
        script.restartCoordinators(script.createEmptyDisks());
        script.sendRecovery(reply -> {});
        script.getSimulation().waitUntil("the recovery has begun", script::isRecovering);
        cluster.getScheduler().runFor(20);
        Map<SimulatedNode, FakeDisk> unfinishedDisks = script.copyCoordinatorDisks();
        RecoverCoordinatorsReply first = requireRecovery();
        script.requireOk(Commands.createStartByStopId("start", first.getStopId()));
        script.reshardAndCheck("job", 2);

        script.restartCoordinators(unfinishedDisks);

        assertThat(requireRecovery().getHistoryId()).isNotEqualTo(first.getHistoryId());
        assertThat(script.getView().getChunkCount(2)).isEqualTo(16);
        script.checkOwnersAndRows();
    }

    private RecoverCoordinatorsReply loseAndRecover() {
        script.restartCoordinators(script.createEmptyDisks());
        return requireRecovery();
    }

    private RecoverCoordinatorsReply requireRecovery() {
        AdminReply reply = script.recoverCoordinators();
        assertThat(reply.hasRecoverCoordinators()).as("%s", reply).isTrue();
        return reply.getRecoverCoordinators();
    }

    private FakeNetwork.MessageFilter withholdCommits(int shard) {
        FakeNetwork.MessageFilter filter = RecoveryScript.createCommitFilter(shard);
        cluster.getNetwork().addFilter(filter);
        return filter;
    }

    private void commitReshard(int informedShard) {
        script.requireOk(Commands.createReshard("job", "0%..100%", 1));
        script.requireOk(Commands.createStart("start"));
        script.waitForCommitOn(informedShard);
    }
}
