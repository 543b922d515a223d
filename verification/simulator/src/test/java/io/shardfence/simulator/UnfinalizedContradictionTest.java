package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link UnownedChunksTest}, at cluster version 8, in which no shard corrects its chunks. */
class UnfinalizedContradictionTest {
    private static final int CHUNK_COUNT = 1_000;

    private final LostNodesScript script = new LostNodesScript(
            1,
            ClusterShape.createStopped(3, 5, CHUNK_COUNT, 5, 4),
            node -> node.installRelease(new VersionRange(8, 8)));

    @Test
    void stopAndHealthNameTheStepsThatEndTheWait() {
        script.cluster.getAllNodes().forEach(node -> node.installRelease(VersionRange.SUPPORTED));
        script.restartNodes(script.cluster.getAllNodes());
        script.waitUntilHealthy();
        List<FakeDisk> oldDisks = script.copyServerDisks();
        sendCommand(Commands.createReshard("reshard", "0%..0.1%", 1));
        sendCommand(Commands.createStart("start"));
        script.simulation.getScheduler().runFor(10_000);
        script.startServersOnDisks(oldDisks);

        assertThat(sendCommand(Commands.createStop("tonight")).toString())
                .contains("OUTCOME_STATUS_RETRYABLE", "has lost moves", "release all holds", "`upgrade finalize`");
        assertThat(script.runRequest(
                                AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()))
                        .getClusterHealth()
                        .getProblemsList())
                .hasSize(2)
                .allMatch(problem -> problem.getReason().contains("`upgrade finalize`"));

        assertThat(finalizeUpgrade("under-the-hold")).isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED);
        sendCommand(Commands.createStart("release"));
        assertThat(finalizeUpgrade("without-a-hold")).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        assertThat(sendCommand(Commands.createStop("later")).getSafeToSnapshot())
                .isTrue();
        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
    }

    /** unclosed-1. The shards from {@code firstInformedShard} on have applied the commit before they lose it. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void stopAndHealthNameLostMovesThatAreNotClosed(int firstInformedShard, boolean restoresLatestDisks) {
        script.cluster.getAllNodes().forEach(node -> node.installRelease(VersionRange.SUPPORTED));
        script.restartNodes(script.cluster.getAllNodes());
        script.waitUntilHealthy();
        List<FakeDisk> oldDisks = script.copyServerDisks();
        List<FakeNetwork.MessageFilter> filters = IntStream.range(0, firstInformedShard)
                .mapToObj(RecoveryScript::createCommitFilter)
                .toList();
        filters.forEach(script.cluster.getNetwork()::addFilter);
        sendCommand(Commands.createReshard("reshard", "0%..0.1%", 1));
        sendCommand(Commands.createStart("start"));
        script.simulation.getScheduler().runFor(10_000);
        NodeFaults.powerOff(script.listServers());
        List<FakeDisk> latestDisks = script.copyServerDisks();
        filters.forEach(script.cluster.getNetwork()::removeFilter);
        script.startServersOnDisks(oldDisks);

        assertThat(script.runRequest(
                                AdminRequest.newBuilder().setClusterHealth(ClusterHealthQuery.getDefaultInstance()))
                        .getClusterHealth()
                        .getProblemsList())
                .anyMatch(problem -> problem.getReason().contains("`upgrade finalize`"));
        assertThat(sendCommand(Commands.createStop("tonight")).toString())
                .contains("OUTCOME_STATUS_RETRYABLE", "has lost moves", "release all holds", "`upgrade finalize`");

        if (restoresLatestDisks) {
            script.startServersOnDisks(latestDisks);
        } else {
            sendCommand(Commands.createStart("release"));
            assertThat(finalizeUpgrade("without-a-hold")).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        }
        assertThat(sendCommand(Commands.createStop("later")).getSafeToSnapshot())
                .isTrue();
        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
    }

    private OutcomeStatus finalizeUpgrade(String id) {
        return sendCommand(Commands.createUpgradeFinalization(id)).getOutcome().getStatus();
    }

    private CommandReply sendCommand(Command command) {
        return script.runRequest(AdminRequest.newBuilder().setCommand(command)).getCommand();
    }
}
