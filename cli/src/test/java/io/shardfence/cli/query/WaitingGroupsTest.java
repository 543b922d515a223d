package io.shardfence.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.WaitingGroup;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitingGroupsTest {
    @Test
    void remedyIsNotRepeatedForEachReplica() {
        String text = WaitingGroups.describeGroups(List.of(
                createGroup("shard 0", "start b"),
                createGroup("shard 1", "start b"),
                createGroup("shard 2", "start c")));

        assertThat(text.lines())
                .endsWith(
                        "  group 'shard 0' on a: start b",
                        "  group 'shard 1' on a: as above",
                        "  group 'shard 2' on a: start c");
    }

    private static WaitingGroup createGroup(String name, String remedy) {
        return WaitingGroup.newBuilder()
                .setGroup(name)
                .setNode("a")
                .setRemedy(remedy)
                .build();
    }
}
