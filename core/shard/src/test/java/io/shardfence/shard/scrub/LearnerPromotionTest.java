package io.shardfence.shard.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.shard.node.ScriptedReplica;
import io.shardfence.shard.state.ScriptedShard;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;

class LearnerPromotionTest {
    private static final int LEAVING_VOTER = 3;
    private static final int LEARNER = 4;

    private final ShardState state = ScriptedShard.createStateWithRows(1, new FakeScheduler(1));
    private final ScriptedReplica replica = new ScriptedReplica();
    private final LearnerComparison rule =
            new LearnerComparison(state, replica, new CopyComparison(state, replica, 1), () -> 0);

    /** The leaving voter may be the only one with the right rows of the disputed range. */
    @Test
    void learnerOfAPassIsPromotedOnlyAfterItHasEndedWithoutADispute() {
        replica.voters = List.of(1, 2, LEAVING_VOTER);
        ScrubProgress ended = ScrubProgress.newBuilder().addLearners(LEARNER).build();

        assertThat(allowsPromotion(ended.toBuilder().setCursor(RowCursor.getDefaultInstance())))
                .isFalse();
        assertThat(allowsPromotion(ended.toBuilder().addDisputes(Disputes.createRange(0, 1))))
                .isFalse();
        assertThat(allowsPromotion(ended.toBuilder())).isTrue();
    }

    private boolean allowsPromotion(ScrubProgress.Builder progress) {
        state.setScrub(progress.build());
        return rule.allowsPromotion(LEARNER, List.of(LEAVING_VOTER));
    }
}
