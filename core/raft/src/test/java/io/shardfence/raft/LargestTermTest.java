package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A term shares a word with a random number in each leadership id, and years of frequent elections reach its high bits. */
class LargestTermTest {
    private static final List<Integer> NODES = List.of(1, 2, 3);

    @ParameterizedTest
    @ValueSource(longs = {(1L << 23) - 2, (1L << 24) - 2, Integer.MAX_VALUE - 100})
    void groupCommitsAcrossRestarts(long firstTerm) {
        TestCluster cluster = TestCluster.createFormed(NODES.size());
        for (int node : NODES) {
            cluster.getReplica(node).getHardState().term = firstTerm;
            cluster.getReplica(node).saveState();
            cluster.sealNode(node);
        }

        for (int round = 0; round < 4; round++) {
            NODES.forEach(cluster::restartNode);
            cluster.waitForLeader();
            cluster.commitCommands(10);
            cluster.waitForConvergence(GROUP);
        }

        assertThat(cluster.getReplica(1).getTerm()).isGreaterThanOrEqualTo(firstTerm + 4);
    }
}
