package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeMessagesTest {
    @Test
    void equalTextsAppearOnce() {
        assertThat(NodeMessages.joinMessages(
                        List.of("a: no mount: /x", "b is down", "c: no mount: /x", "d: no mount: /y")))
                .isEqualTo("a, c: no mount: /x; b is down; d: no mount: /y");
    }
}
