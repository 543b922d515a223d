package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;

/** How long a node works on a request before it answers {@code retryable}. */
final class RequestTimeouts {
    /** The caller's clock includes the time before the handler runs and after its timer is due, which overload extends to seconds. */
    private static final int REPLY_MARGIN_MS = 3_000;

    private static final int MAX_TIMEOUT_MS = HttpApi.MAX_TIMEOUT_MS - REPLY_MARGIN_MS;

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
