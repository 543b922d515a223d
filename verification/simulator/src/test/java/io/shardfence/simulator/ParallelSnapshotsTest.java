package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.Row;
import io.shardfence.routing.SnapshotSink;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParallelSnapshotsTest {
    private static final int SHARD_COUNT = 1_000;
    private static final int KEY_COUNT = 4_000;
    private static final int VALUE_BYTES = 32;
    private static final long TIMEOUT_MS = 4_000;

    private final List<Outcome> failures = new ArrayList<>();
    private int completedCount;
    private int rowCount;

    /** The links carry one page of every shard in several times {@link #TIMEOUT_MS}. */
    @Test
    void snapshotsOfAllShardsAtOnceSucceedOverSlowLinks() {
        Simulation simulation = new Simulation(
                1,
                ClusterShape.createStopped(3, SHARD_COUNT, SHARD_COUNT, SHARD_COUNT, 8),
                RuleSet.PRODUCTION,
                KEY_COUNT);
        SimulatedCluster cluster = simulation.getCluster();
        simulation.startCluster();
        writeRows(simulation);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        SimulatedClient reader = cluster.startClient();
        cluster.getAllNodes().stream()
                .filter(node -> !node.isCoordinator())
                .forEach(server -> cluster.getNetwork()
                        .setProfile(server.getId(), reader.address(), LinkProfile.LAN.withBytesPerSecond(6_000)));

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            reader.client().streamSnapshot(shard, TIMEOUT_MS, new CountingSink());
        }
        simulation.waitUntil("all streams have ended", () -> completedCount + failures.size() == SHARD_COUNT);

        assertThat(failures.stream().map(Outcome::getReason).limit(3)).isEmpty();
        assertThat(rowCount).isEqualTo(KEY_COUNT);
    }

    @Test
    void snapshotWaitsUntilTheWitnessShardsHaveAcceptedANewLeader() {
        Simulation simulation =
                new Simulation(1, ClusterShape.createStopped(3, 3, 3, 3, 8), RuleSet.PRODUCTION, KEY_COUNT);
        SimulatedCluster cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        SimulatedClient reader = cluster.startClient();
        cluster.getNetwork()
                .isolateNodes(cluster.getAllNodes().stream()
                        .filter(node -> !node.isCoordinator())
                        .map(SimulatedNode::getId)
                        .toList());
        simulation.getOperator().requestStepDown(TIMEOUT_MS);
        simulation.getScheduler().runFor(1_000);

        reader.client().streamSnapshot(0, 30_000, new CountingSink());
        simulation.getScheduler().runFor(1_000);
        cluster.getNetwork().unblockAllLinks();
        simulation.waitUntil("the stream has ended", () -> completedCount + failures.size() == 1);

        assertThat(failures).isEmpty();
    }

    /** The simulator's own keys share tags, which would make a single page take longer than the timeout. */
    private static void writeRows(Simulation simulation) {
        SimulatedClient writer = simulation.getCluster().startClient();
        ByteString value = ByteString.copyFrom(new byte[VALUE_BYTES]);
        List<DataResult> results = new ArrayList<>();
        for (int index = 0; index < KEY_COUNT; index++) {
            writer.client()
                    .execute(
                            OperationKind.OPERATION_KIND_SET,
                            ByteString.copyFromUtf8("key-" + index),
                            value,
                            30_000,
                            results::add);
        }
        simulation.waitUntil("all writes have returned", () -> results.size() == KEY_COUNT);
        assertThat(results).noneMatch(DataResult::isFailure);
    }

    private final class CountingSink implements SnapshotSink {
        @Override
        public void onOpen(Header header) {}

        @Override
        public void onRows(List<Row> rows, Runnable resume) {
            rowCount += rows.size();
            resume.run();
        }

        @Override
        public void onComplete() {
            completedCount++;
        }

        @Override
        public void onFailure(Outcome outcome) {
            failures.add(outcome);
        }
    }
}
