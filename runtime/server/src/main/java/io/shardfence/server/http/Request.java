package io.shardfence.server.http;

import io.shardfence.httpapi.RequestFields;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An authorized request that matched a route. */
@SuppressWarnings("ArrayRecordComponent")
record Request(
        Map<String, String> pathVariables, Map<String, List<String>> queryParameters, byte[] body, HttpCaller caller) {
    /** Returns the path variables, query parameters and JSON body as one mutable tree. */
    Map<String, @Nullable Object> parseFields() {
        return RequestFields.collectFields(pathVariables, queryParameters, body);
    }
}
