package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The mount of the first entry of {@code allowed_repositories} hangs. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungMountTest {
    private final AllowedRepositories allowed = new AllowedRepositories(List.of("/hung", "/working"));
    private final CompletableFuture<Void> recovery = new CompletableFuture<>();
    private final AtomicInteger hungCallCount = new AtomicInteger();

    @AfterEach
    void recoverMount() {
        recovery.complete(null);
    }

    @Test
    void laterEntryIsCheckedWithoutAnAccessToTheHungOne() {
        assertThat(allowed.findRefusal("/working/payments", "", createResolver(Duration.ofDays(1))))
                .isEmpty();
        assertThat(hungCallCount).hasValue(0);
    }

    @Test
    void locationOnTheHungMountFailsAndBlocksOneThread() {
        LinkResolver resolver = createResolver(Duration.ofMillis(10));

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> allowed.findRefusal("/hung/payments", "", resolver))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining("/hung/payments got no answer");
        }

        assertThat(hungCallCount).hasValueLessThanOrEqualTo(1);
    }

    private LinkResolver createResolver(Duration timeout) {
        return new LinkResolver(
                path -> {
                    if (path.startsWith(Path.of("/hung"))) {
                        hungCallCount.incrementAndGet();
                        recovery.join();
                    }
                    return Optional.of(path);
                },
                timeout);
    }
}
