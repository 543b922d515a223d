package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.RaftRelay;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecoveryRelayTest {
    private static final long OBSERVATION_MS = 20_000;

    private final List<RaftRelay> relays = new ArrayList<>();

    @Test
    void allRecoverBesideACutLinkAndThenRelayNothing() {
        TestCluster cluster = restartBesideCutLink();

        cluster.commitCommands(1);
        cluster.waitUntil(() -> cluster.nodes.values().stream().allMatch(TestNode::isRecovered));
        cluster.scheduler.runFor(1_000);
        relays.clear();
        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(relays).isEmpty();
    }

    @Test
    void refusedSourceNeitherGetsNorGivesAnAnswer() {
        TestCluster cluster = restartBesideCutLink();
        cluster.getNode(1).enableRelay(source -> source != 2);

        cluster.scheduler.runFor(OBSERVATION_MS);

        assertThat(relays).isNotEmpty();
        assertThat(cluster.getReplica(1).recovery.getMissingNodes()).containsExactly(2);
        assertThat(cluster.getReplica(2).recovery.getMissingNodes()).containsExactly(1);
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("raft.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryCommitUnderRandomFaults(long seed) {
        RandomFaultRun run = new RandomFaultRun(seed, TestCluster.TINY_OPTIONS);
        run.hasRestartFaults = seed % 2 == 0;
        enableRelays(run.cluster);

        run.run();

        assertThat(relays).isNotEmpty();
    }

    /** Restarts the three voters while the link between nodes 1 and 2 is cut. */
    private TestCluster restartBesideCutLink() {
        TestCluster cluster = TestCluster.createFormed(3);
        enableRelays(cluster);
        cluster.network.blockLink(1, 2);
        cluster.network.blockLink(2, 1);
        List.of(1, 2, 3).forEach(cluster::crashNode);
        List.of(1, 2, 3).forEach(cluster::restartNode);
        return cluster;
    }

    private void enableRelays(TestCluster cluster) {
        cluster.relaysRecoveries = true;
        cluster.nodes.values().forEach(node -> node.enableRelay(source -> true));
        cluster.network.addFilter((sender, receiver, lane, envelope) -> {
            relays.addAll(envelope.getRaft().getRelaysList());
            return true;
        });
    }
}
