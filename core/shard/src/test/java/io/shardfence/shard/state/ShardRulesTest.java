package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.Directive;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardRulesTest {
    private final Directive fence = Directive.newBuilder()
            .setTerm(2)
            .setLeadershipId(20)
            .setSequence(9)
            .addDecisions(createDecision(20, 50))
            .addDecisions(createDecision(10, 30))
            .build();

    @Test
    void fenceRefusesALaterTermThatLacksTheFencesDecision() {
        assertThat(acceptsLaterTerm(createDecision(30, 60), createDecision(20, 49)))
                .isFalse();
        assertThat(acceptsLaterTerm(createDecision(21, 60), createDecision(10, 30)))
                .isFalse();
        assertThat(acceptsLaterTerm()).isFalse();
        assertThat(acceptsLaterTerm(createDecision(30, 60), createDecision(20, 50)))
                .isTrue();
    }

    @Test
    void fenceRefusesASecondBeginningOfItsTerm() {
        Directive.Builder next = fence.toBuilder().setSequence(10);

        assertThat(ShardRules.DEFAULT.isAboveFence(next.build(), fence)).isTrue();
        assertThat(ShardRules.DEFAULT.isAboveFence(next.setLeadershipId(21).build(), fence))
                .isFalse();
    }

    @Test
    void fenceOfDataDirectory5AcceptsOnlyALaterTermThatIncludesItsActions() {
        Directive legacyFence = Directive.newBuilder()
                .setTerm(1)
                .setSequence(70)
                .setActionCount(40)
                .build();
        Directive.Builder replayed =
                Directive.newBuilder().setTerm(2).setSequence(1).setActionCount(50);

        for (long actionCount : List.of(39L, 40L)) {
            for (Directive.Builder directive : List.of(
                    fence.toBuilder().addDecisions(Decisions.createLegacy(actionCount)),
                    replayed.setInheritedActionCount(actionCount))) {
                assertThat(ShardRules.DEFAULT.isAboveFence(directive.build(), legacyFence))
                        .isEqualTo(actionCount == 40);
            }
        }
        assertThat(ShardRules.DEFAULT.isAboveFence(
                        fence, legacyFence.toBuilder().clearActionCount().build()))
                .isTrue();
    }

    private boolean acceptsLaterTerm(Decision... decisions) {
        return ShardRules.DEFAULT.isAboveFence(
                Directive.newBuilder()
                        .setTerm(3)
                        .setLeadershipId(30)
                        .setSequence(1)
                        .addAllDecisions(List.of(decisions))
                        .build(),
                fence);
    }

    private static Decision createDecision(long leadershipId, long index) {
        return Decision.newBuilder()
                .setLeadershipId(leadershipId)
                .setIndex(index)
                .build();
    }
}
