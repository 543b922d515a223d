package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostGroup;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loses random nodes under writes, chunk moves and replica moves, perhaps beside a lagging survivor or in a power cut, and interrupts
 * the first request. The verdict must be true, and the cluster must become healthy again.
 */
class LostNodesSeedsTest {
    private static final Set<DataLoss> HARMLESS_VERDICTS =
            EnumSet.of(DataLoss.DATA_LOSS_NONE, DataLoss.DATA_LOSS_NONE_IF_DISKS_ARE_CURRENT);

    /** Without the correction of ownership, seeds 8 and 20 left chunks without an owner, and 118 and 138 lost later writes. In 52,000,485 the orders of every round prevented an election. */
    static LongStream listSeeds() {
        return LongStream.concat(
                LongStream.rangeClosed(1, Long.getLong("shardfence.lostNodeSeeds", 24)),
                LongStream.of(118, 138, 52_000_485));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void verdictIsTrueAndTheClusterHeals(long seed) {
        Random random = new Random(seed * 7_919);
        LostNodesScript script =
                new LostNodesScript(seed, ClusterShape.createStopped(3 + random.nextInt(5), 4, 512, 1, 2));
        FakeScheduler scheduler = script.simulation.getScheduler();
        AtomicBoolean isWriting = new AtomicBoolean(true);
        scheduler.repeat(5, () -> {
            if (isWriting.get()) {
                script.writeKey(random.nextInt(), 1_000);
            }
        });
        List<SimulatedNode> servers = new ArrayList<>(script.listServers());
        Collections.shuffle(servers, random);
        List<SimulatedNode> lostNodes = new ArrayList<>(servers.subList(0, 2));
        if (random.nextInt(3) == 0) {
            lostNodes.addAll(List.of(script.cluster.getNode(2), script.cluster.getNode(3)));
        }
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        if (servers.size() > 4 && random.nextBoolean()) {
            script.runRequest(AdminRequest.newBuilder()
                    .setCommand(Commands.createNodeChange(
                            "remove",
                            ChangeNodeCommand.newBuilder()
                                    .setRemove(servers.get(2 + random.nextInt(2))
                                            .getInfo()
                                            .getName()))));
        }
        scheduler.runFor(random.nextInt(1_500));
        if (random.nextBoolean()) {
            script.cluster
                    .getNetwork()
                    .isolateNodes(
                            List.of(random.nextInt(3) == 0 ? 1 : servers.get(2).getId()));
            scheduler.runFor(random.nextInt(1_500));
        }
        NodeFaults.powerOff(lostNodes);
        isWriting.set(false);
        script.cluster.getNetwork().unblockAllLinks();
        List<SimulatedNode> survivors = script.cluster.getMembers().stream()
                .filter(SimulatedNode::isRunning)
                .toList();
        script.restartNodes(random.nextInt(3) == 0 ? survivors : List.of());

        List<LostGroup> groups = new ArrayList<>(script.planRecovery(lostNodes).getGroupsList());
        script.sendRequest(lostNodes, false, result -> {});
        scheduler.runFor(2_000 + random.nextInt(2_000));
        script.restartNodes(List.of(survivors.get(random.nextInt(survivors.size()))));
        LostNodesReply reply = script.recoverNodes(lostNodes);
        groups.addAll(reply.getGroupsList());
        if (reply.hasProblem() || script.simulation.readStatus().getRolledBack()) {
            AdminRequest.Builder request =
                    AdminRequest.newBuilder().setRecoverCoordinators(RecoverCoordinatorsRequest.getDefaultInstance());
            script.runRequest(request);
            assertThat(script.runRequest(request).getError().getReason()).isEmpty();
            reply = script.recoverNodes(lostNodes);
            assertThat(reply.getProblem()).isEmpty();
        }
        script.assertMissingRowsAreNamed(reply);

        if (script.countLostWrites() > 0) {
            assertThat(groups)
                    .anyMatch(group ->
                            group.getGroup().startsWith("shard") && !HARMLESS_VERDICTS.contains(group.getDataLoss()));
        }
        assertThat(script.countKeysNotFound()).isZero();
        script.writeAllKeys();
        if (reply.getIncompleteRangesCount() > 0) {
            assertThat(script.acceptLoss("accept", reply.getIncompleteRangesList())
                            .getStatus())
                    .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        }
        lostNodes.forEach(script::replaceNode);
        script.waitUntilHealthy();
        assertThat(script.countLostWrites()).isZero();
        assertThat(script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")))
                        .getCommand()
                        .getSafeToSnapshot())
                .isTrue();
        assertThat(script.countOwnedChunks()).isEqualTo(512);
    }
}
