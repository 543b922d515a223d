package io.shardfence.shard.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BuilderSelectorTest {
    @Test
    void leaderBuildsTheFirstFileAndEveryMemberOneOfThree() {
        int[] members = {4, 7, 10};
        for (int leader : members) {
            assertThat(IntStream.range(0, members.length)
                            .map(turn -> BuilderSelector.selectInTurn(members, leader, turn)))
                    .startsWith(leader)
                    .containsExactlyInAnyOrder(4, 7, 10);
        }
    }
}
