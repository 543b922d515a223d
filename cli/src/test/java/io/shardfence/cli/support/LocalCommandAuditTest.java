package io.shardfence.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalCommandAuditTest {
    @ParameterizedTest
    @CsvSource({", PT2S", "PT0.1S, PT2S", "PT7S, PT7S", "PT1H, PT10S"})
    void timeoutFollowsTheOptionWithinItsBounds(Duration timeoutOption, Duration expectedTimeout) {
        LocalCommandAudit audit = new LocalCommandAudit(
                () -> {
                    throw new AssertionError("getTimeout must not load the cluster file");
                },
                notice -> {},
                timeoutOption);

        assertThat(audit.getTimeout()).isEqualTo(expectedTimeout);
    }
}
