package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;

/** How long a node works on a request before it answers {@code retryable}. */
final class RequestTimeouts {
    /** Below the promised bound, so that the reply also arrives within it. */
    private static final int MAX_TIMEOUT_MS = HttpApi.MAX_TIMEOUT_MS - 250;

    private static final int DEFAULT_QUERY_TIMEOUT_MS = 5_000;

    private RequestTimeouts() {}

    /** {@code requestedMs} is the request's {@code timeout_ms}, or 0 without one. */
    static int getTimeoutMs(int requestedMs, boolean isCommand) {
        if (requestedMs == 0) {
            return isCommand ? MAX_TIMEOUT_MS : DEFAULT_QUERY_TIMEOUT_MS;
        }
        return Math.min(requestedMs, MAX_TIMEOUT_MS);
    }
}
