package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryGateTest {
    private static final Response OK = Response.create(200, "text/plain", new byte[0]);

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<CompletableFuture<Response>> started = new ArrayList<>();
    private boolean hasRoom = true;
    private final QueryGate gate = new QueryGate(channel.eventLoop(), Runnable::run, 2, () -> hasRoom);

    QueryGateTest() {
        channel.freezeTime();
    }

    @Test
    void queryStartsWhenAnotherEndsOrFailsAndIsRefusedAfterHalfOfItsTimeout() {
        List<CompletableFuture<Response>> responses =
                Stream.generate(this::submitQuery).limit(5).toList();
        assertThat(started).hasSize(2);

        started.get(0).complete(OK);
        started.get(1).completeExceptionally(new IllegalStateException("handler failure"));
        advanceTime(0);
        advanceTime(500);

        assertThat(started).hasSize(4);
        assertThat(responses.get(0)).isCompletedWithValue(OK);
        assertThat(responses.get(1)).isCompletedExceptionally();
        assertThat(responses.get(3)).isNotDone();
        assertThat(responses.get(4)).isCompletedWithValueMatching(response -> response.status() == 503);
    }

    @Test
    void queryWaitsForMemory() {
        hasRoom = false;
        CompletableFuture<Response> response = submitQuery();
        advanceTime(100);
        assertThat(started).isEmpty();

        hasRoom = true;
        advanceTime(100);

        assertThat(started).hasSize(1);
        assertThat(response).isNotDone();
    }

    private CompletableFuture<Response> submitQuery() {
        return gate.submitQuery(1_000, (timeoutMs, encoder) -> {
            started.add(new CompletableFuture<>());
            return started.get(started.size() - 1);
        });
    }

    private void advanceTime(long durationMs) {
        channel.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
    }
}
