package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Node 1 leads, and node 2 exports. */
class ConfirmerSelectorTest {
    private static final List<MemberHealth> MEMBERS = Stream.of(1, 2, 3)
            .map(node -> MemberHealth.newBuilder()
                    .setNode(node)
                    .setState(ReplicaState.REPLICA_STATE_USABLE)
                    .build())
            .toList();

    private final ConfirmerSelector selector = new ConfirmerSelector(1, () -> 0);

    @Test
    void leaderConfirmsOnlyInsteadOfASlowFollower() {
        assertThat(selector.selectNode(2, MEMBERS)).isEqualTo(3);
        recordConfirmation(1, 100);
        recordConfirmation(3, 100);
        assertThat(selector.selectNode(2, MEMBERS)).isEqualTo(3);

        recordConfirmation(3, 2_000);

        assertThat(selector.selectNode(2, MEMBERS)).isEqualTo(1);
    }

    @Test
    void independentOriginCountsMoreThanSpeed() {
        recordConfirmation(1, 100);
        recordConfirmation(3, 2_000);
        selector.recordOrigin(1, 2);
        selector.recordOrigin(2, 2);

        assertThat(selector.selectNode(2, MEMBERS)).isEqualTo(3);
    }

    private void recordConfirmation(int node, long durationMs) {
        selector.costs.recordStart(node);
        selector.costs.recordEnd(node, durationMs);
    }
}
