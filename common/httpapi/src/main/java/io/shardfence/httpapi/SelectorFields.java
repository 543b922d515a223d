package io.shardfence.httpapi;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The optional fields that select what a command acts on or what it guarantees, and whose absence selects something else or more. */
public final class SelectorFields {
    private static final List<String> NAMES = List.of(
            "hold",
            "stop_id",
            "observed_holds",
            "node",
            "remove",
            "repository",
            "backup",
            "range",
            "grace_ms",
            "volume_snapshots",
            "release_after_ms");
    /** The empty key is a key. */
    private static final List<String> NAMES_WITH_EMPTY_VALUE = List.of("key", "key_base64");

    private SelectorFields() {}

    /** Refuses what an unset variable in a script produces: an empty string or null. */
    public static void requireValues(Map<String, @Nullable Object> fields) {
        requireValues(fields, NAMES);
    }

    /** As {@link #requireValues(Map)}, for the routes of backups, in which nearly every field selects rows or backups. */
    public static void requireAllValues(Map<String, @Nullable Object> fields) {
        requireValues(
                fields,
                fields.keySet().stream()
                        .filter(name -> !name.equals("timeout_ms"))
                        .toList());
    }

    private static void requireValues(Map<String, @Nullable Object> fields, List<String> names) {
        for (String name : names) {
            if (fields.containsKey(name)
                    && (fields.get(name) == null
                            || (RequestFields.isEmptyText(fields.get(name))
                                    && !NAMES_WITH_EMPTY_VALUE.contains(name)))) {
                throw new InvalidInputException(
                        "field '" + name + "' must not be empty or null; give it a value or omit it");
            }
        }
    }
}
