package io.shardfence.httpapi;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges a request's path variables, query parameters and JSON body into one tree. */
public final class RequestFields {
    private RequestFields() {}

    /** Throws {@link InvalidInputException} if the body is malformed or a name occurs twice. */
    public static Map<String, @Nullable Object> collectFields(
            Map<String, String> pathVariables, Map<String, List<String>> queryParameters, byte[] body) {
        Map<String, @Nullable Object> fields = body.length == 0 ? new LinkedHashMap<>() : Json.parseObject(body);
        pathVariables.forEach((name, text) -> addField(fields, name, text));
        queryParameters.forEach((name, texts) -> texts.forEach(text -> addField(fields, name, text)));
        return fields;
    }

    /** Returns whether {@code value} is the empty string, in the body or in the URL. */
    public static boolean isEmptyText(@Nullable Object value) {
        return "".equals(value instanceof ProtoBinder.UrlValue url ? url.text() : value);
    }

    /** Throws {@link InvalidInputException} if one of {@code names} is absent, null or empty. */
    public static void requireFields(Map<String, @Nullable Object> fields, List<String> names) {
        for (String name : names) {
            if (fields.get(name) == null || isEmptyText(fields.get(name))) {
                throw new InvalidInputException("field '" + name + "' is required");
            }
        }
    }

    private static void addField(Map<String, @Nullable Object> fields, String name, String text) {
        if (fields.put(name, new ProtoBinder.UrlValue(text)) != null) {
            throw new InvalidInputException("field " + InvalidInputException.quoteInput(name) + " is given twice");
        }
    }
}
