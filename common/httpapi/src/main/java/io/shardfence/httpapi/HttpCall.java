package io.shardfence.httpapi;

import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** An encoded request. {@code target} is the path with its query string, and {@code body} is empty for a GET. */
public record HttpCall(String method, String target, String body) {
    /** Consumes {@code fields}: those that are not path variables become the query of a GET or the body of a POST. */
    public static HttpCall encodeFields(String method, PathTemplate path, Map<String, @Nullable Object> fields) {
        String expandedPath = path.expandPath(fields);
        if (method.equals("POST")) {
            return new HttpCall(method, expandedPath, Json.formatText(fields));
        }
        StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
        for (Map.Entry<String, @Nullable Object> field : fields.entrySet()) {
            query.add(field.getKey() + "=" + PathTemplate.encodeComponent(field.getValue()));
        }
        return new HttpCall(method, expandedPath + query, "");
    }
}
