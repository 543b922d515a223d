package io.shardfence.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimeoutStoreTest {
    @Test
    void hungCallFailsAndSoDoTheNextOnesAtItsLocation() throws IOException {
        CompletableFuture<List<String>> answer = new CompletableFuture<>();
        // As a hung mount, join ignores interrupts.
        ObjectStore hung = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (proxy, method, arguments) -> answer.join());
        try {
            assertThatThrownBy(() -> new TimeoutStore(hung, "/hung", Duration.ofMillis(10)).listChildren("data"))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("/hung/data got no answer");
            assertThatThrownBy(() -> new TimeoutStore(hung, "/hung", Duration.ofDays(1)).listChildren("backups"))
                    .hasMessageContaining("/hung/data got no answer");
        } finally {
            answer.complete(List.of("name"));
        }
        assertThat(new TimeoutStore(hung, "/other", Duration.ofDays(1)).listChildren("data"))
                .containsExactly("name");
    }

    @Test
    void deletionOfADirectoryFailsOnceItStopsAdvancing() {
        CompletableFuture<Void> end = new CompletableFuture<>();
        ObjectStore hung = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    ((Runnable) arguments[1]).run();
                    return end.join();
                });
        try {
            assertThatThrownBy(() -> new TimeoutStore(hung, "/deleting", Duration.ofMillis(10)).deleteDirectory("data"))
                    .hasMessageContaining("/deleting/data got no answer");
        } finally {
            end.complete(null);
        }
    }
}
