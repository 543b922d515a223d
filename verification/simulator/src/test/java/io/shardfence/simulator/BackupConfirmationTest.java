package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterCut;
import io.shardfence.routing.SnapshotSink.Header;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup reads its cut from a replica of shard 0, while a row is missing or outdated on one. */
class BackupConfirmationTest extends WrongRowScenario {
    @BeforeEach
    void startCluster() {
        startCluster(
                1, new ClusterShape(3, 3, 1, 3, 8, 1, 4, true, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION);
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING", "OUTDATED"})
    void replicaWithTheWrongRowIsRefusedAndRebuilt(Fault fault) {
        SimulatedNode wrong = getFollowers().get(0);
        List<String> expected = readRows(wrong, 0);
        injectFault(wrong, fault, 17);
        ShardCut cut = takeCut();

        assertThat(readCut(wrong, cut)).isEmpty();

        assertThat(readCut(getLeader(), cut)).hasSize(KEY_COUNT);
        simulation.startCluster();
        assertThat(readRows(wrong, 0)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void wrongConfirmerFailsNoBackup(int follower) {
        injectFault(getFollowers().get(follower), Fault.MISSING, 17);

        assertThat(readCut(getLeader(), takeCut())).hasSize(KEY_COUNT);
    }

    @Test
    void replicaThatWasRebuiltFromTheReaderDoesNotConfirmIt() {
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasRequestsPass());
        injectFault(getLeader(), Fault.MISSING, 17);
        rebuildFrom(getFollowers().get(0), getLeader());

        assertThat(readCut(getLeader(), takeCut())).isEmpty();

        waitUntilUndecided();
    }

    @Test
    void pageIsRefusedWhileTheOnlyLiveConfirmerIsSilent() {
        ShardCut cut = takeCut();
        SimulatedNode leader = getLeader();
        getFollowers().get(0).getProcess().crash();
        cluster.getNetwork()
                .addFilter(
                        (sender, receiver, lane, message) -> !message.getScrub().hasCutPage());

        assertThat(readCut(leader, cut)).isEmpty();
    }

    @Test
    void deadConfirmersFailNoBackup() {
        ShardCut cut = takeCut();
        SimulatedNode leader = getLeader();
        getFollowers().forEach(follower -> follower.getProcess().crash());

        assertThat(readCut(leader, cut)).hasSize(KEY_COUNT);
    }

    private ShardCut takeCut() {
        ClusterCut cut = simulation.awaitResult(done -> getClient()
                .takeCut(
                        TakeCut.newBuilder().setBackupId("backup").setAttempt(1).build(), List.of(), 1, 30_000, done));
        // The followers apply the cut later.
        simulation.getScheduler().runFor(1_000);
        return cut.shards().get(0);
    }

    private List<Row> readCut(SimulatedNode node, ShardCut cut) {
        BackupQuery query = BackupQuery.newBuilder()
                .setBackupId("backup")
                .setCutIndex(cut.getIndex())
                .build();
        Header header = new Header("", 0, 1, 0, List.of("backup"), 0, 0, cut.getChunksList(), 0, 0, List.of(0L));
        return collectRows(sink -> getClient().streamCut(node.getId(), query, header, 30_000, sink));
    }
}
