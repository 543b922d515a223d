package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.httpapi.HttpApi;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTimeoutsTest {
    /** An overloaded node has answered 1.65 s after its timer was due. */
    @ParameterizedTest
    @ValueSource(ints = {0, HttpApi.MAX_TIMEOUT_MS, Integer.MAX_VALUE})
    void commandTimeoutLeavesSecondsForALateReply(int requestedMs) {
        assertThat(RequestTimeouts.getTimeoutMs(requestedMs, true)).isLessThan(HttpApi.MAX_TIMEOUT_MS - 2_000);
    }
}
