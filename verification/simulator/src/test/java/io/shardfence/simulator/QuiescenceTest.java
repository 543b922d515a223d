package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuiescenceTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key-0");

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 16, 1, 8), RuleSet.PRODUCTION, 8);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneLeakedRecordIsFoundBesideAScrubCursor(boolean isCursorStored) {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.waitWhile(this::findPendingWork);
        SimulatedNode node = simulation.getCluster().findShardLeader(0).orElseThrow();
        ShardState state = node.getShardViews().get(0).state();
        state.setScrub(state.getScrub().toBuilder()
                .setCursor(RowCursor.newBuilder().setKey(KEY))
                .build());
        if (isCursorStored) {
            state.saveChanges();
        }
        assertThat(findPendingWork()).isEmpty();

        node.getStateStore().put(KEY.toByteArray(), new byte[1]);

        assertThat(findPendingWork()).get().asString().contains("records with a user's key");
    }

    private Optional<String> findPendingWork() {
        return Quiescence.findPendingWork(simulation, List.of());
    }
}
