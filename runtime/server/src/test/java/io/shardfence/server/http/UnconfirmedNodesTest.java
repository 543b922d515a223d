package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.AdminReply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnconfirmedNodesTest {
    private static final long VERSION = 7;
    private static final AdminReply FAILED_POLL = AdminReply.getDefaultInstance();

    private final Queue<AdminReply> replies = new ArrayDeque<>();

    @Test
    void pollsEndOnceEveryNodeHasTheVersion() {
        replies.addAll(List.of(createReply(6, 7), createReply(8, 7), FAILED_POLL));

        assertThat(findNames()).isEmpty();
        assertThat(replies).hasSize(1);
    }

    @Test
    void silentNodeIsNamedAfterTheLastPoll() {
        replies.addAll(List.of(createReply(6, 0), createReply(7, 0), FAILED_POLL));

        assertThat(findNames()).containsExactly("b");
    }

    @Test
    void failedPollsConfirmNoNode() {
        replies.addAll(List.of(FAILED_POLL, FAILED_POLL, FAILED_POLL));

        assertThat(findNames()).containsExactly("a", "b");
    }

    private List<String> findNames() {
        return UnconfirmedNodes.findNames(
                        VERSION, List.of("a", "b"), 3, () -> CompletableFuture.completedFuture(replies.remove()))
                .join();
    }

    private static AdminReply createReply(long firstVersion, long secondVersion) {
        AdminReply.Builder reply = AdminReply.newBuilder();
        reply.getShardsBuilder().addNodesBuilder().setName("a").setTopologyVersion(firstVersion);
        reply.getShardsBuilder().addNodesBuilder().setName("b").setTopologyVersion(secondVersion);
        return reply.build();
    }
}
