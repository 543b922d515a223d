package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.LinkedHashMap;
import java.util.Map;

/** A complete response, apart from the headers that every response has. */
@SuppressWarnings("ArrayRecordComponent")
record Response(int status, Map<String, String> headers, byte[] body) {
    static Response create(int status, String contentType, byte[] body) {
        return new Response(status, Map.of("Content-Type", contentType), body);
    }

    static Response createJson(int status, Object body) {
        return create(status, "application/json", Json.formatBytes(body));
    }

    static Response createError(OutcomeStatus outcome, String reason) {
        return createError(HttpApi.getHttpStatus(outcome), outcome, reason);
    }

    static Response createError(int status, OutcomeStatus outcome, String reason) {
        return createJson(
                status,
                ErrorReply.newBuilder()
                        .setOutcome(Outcomes.createOutcome(outcome, reason))
                        .build());
    }

    Response withHeader(String name, String value) {
        Map<String, String> newHeaders = new LinkedHashMap<>(headers);
        newHeaders.put(name, value);
        return new Response(status, newHeaders, body);
    }
}
