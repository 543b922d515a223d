package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.Directive;
import org.junit.jupiter.api.Test;

class ShardRulesTest {
    @Test
    void fenceRefusesALaterTermThatBeganWithoutTheFencesActions() {
        Directive fence = Directive.newBuilder()
                .setTerm(2)
                .setSequence(9)
                .setActionCount(50)
                .build();
        Directive.Builder later =
                Directive.newBuilder().setTerm(3).setSequence(1).setActionCount(60);

        assertThat(ShardRules.DEFAULT.isAboveFence(
                        later.setInheritedActionCount(49).build(), fence))
                .isFalse();
        assertThat(ShardRules.DEFAULT.isAboveFence(
                        later.setInheritedActionCount(50).build(), fence))
                .isTrue();
    }

    @Test
    void fenceRefusesASecondBeginningOfItsTerm() {
        Directive fence = Directive.newBuilder()
                .setTerm(2)
                .setSequence(1)
                .setInheritedActionCount(50)
                .build();
        Directive.Builder next = fence.toBuilder().setSequence(2);

        assertThat(ShardRules.DEFAULT.isAboveFence(next.build(), fence)).isTrue();
        assertThat(ShardRules.DEFAULT.isAboveFence(
                        next.setInheritedActionCount(10).build(), fence))
                .isFalse();
    }
}
