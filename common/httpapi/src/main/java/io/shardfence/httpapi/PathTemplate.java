package io.shardfence.httpapi;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A path such as {@code /v1/jobs/{job}/abort}, in which each variable stands for one segment. */
public record PathTemplate(String template) {
    /** Returns the decoded variables, or null if {@code rawPath} does not match. */
    public @Nullable Map<String, String> matchPath(String rawPath) {
        String[] expected = template.split("/", -1);
        String[] actual = rawPath.split("/", -1);
        if (expected.length != actual.length) {
            return null;
        }
        Map<String, String> variables = new LinkedHashMap<>();
        for (int index = 0; index < expected.length; index++) {
            if (expected[index].startsWith("{") && !actual[index].isEmpty()) {
                variables.put(getVariableName(expected[index]), actual[index]);
            } else if (!expected[index].equals(actual[index])) {
                return null;
            }
        }
        variables.replaceAll((name, segment) -> decodeSegment(segment));
        return variables;
    }

    /** Returns the path, and removes from {@code fields} the variables that it used. */
    String expandPath(Map<String, @Nullable Object> fields) {
        String[] segments = template.split("/", -1);
        for (int index = 0; index < segments.length; index++) {
            if (segments[index].startsWith("{")) {
                String name = getVariableName(segments[index]);
                segments[index] = encodeComponent(fields.remove(name));
                if (segments[index].isEmpty()) {
                    throw new InvalidInputException("field '" + name + "' must not be empty");
                }
            }
        }
        return String.join("/", segments);
    }

    static String encodeComponent(@Nullable Object value) {
        return URLEncoder.encode(String.valueOf(value), StandardCharsets.UTF_8).replace("+", "%20");
    }

    private static String decodeSegment(String segment) {
        try {
            return URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(
                    "malformed percent-encoding in " + InvalidInputException.quoteInput(segment));
        }
    }

    private static String getVariableName(String segment) {
        return segment.substring(1, segment.length() - 1);
    }
}
