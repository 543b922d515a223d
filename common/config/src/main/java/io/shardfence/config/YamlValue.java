package io.shardfence.config;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** A scalar, list or mapping with its key and line, so that every error can name both. */
final class YamlValue {
    private static final int MAX_DEPTH = 8;

    private final String key;
    private final int line;
    private @Nullable String text;
    private @Nullable List<YamlValue> elements;
    private @Nullable Map<String, YamlValue> fields;

    private YamlValue(String key, Event event) {
        this.key = key;
        this.line = event.getStartMark().orElseThrow().getLine() + 1;
    }

    /** Reads the only document of {@code events}. */
    static YamlValue readDocument(Iterator<Event> events) {
        events.next();
        if (events.next().getEventId() == Event.ID.StreamEnd) {
            throw new LineException(1, "the file is empty");
        }
        YamlValue root = readValue("the file", events.next(), events, 0);
        events.next();
        Event next = events.next();
        if (next.getEventId() != Event.ID.StreamEnd) {
            throw new YamlValue("", next).createError("the file must hold one YAML document");
        }
        return root;
    }

    private static YamlValue readValue(String key, Event event, Iterator<Event> events, int depth) {
        YamlValue value = new YamlValue(key, event);
        if (depth > MAX_DEPTH) {
            throw value.createError("values are nested more than " + MAX_DEPTH + " levels deep");
        }
        switch (event.getEventId()) {
            case Scalar -> value.text = ((ScalarEvent) event).getValue();
            case SequenceStart -> value.elements = readElements(key, events, depth + 1);
            case MappingStart -> value.fields = readFields(events, depth + 1);
            default -> throw value.createError("YAML aliases are not supported; write the value of " + key + " out");
        }
        return value;
    }

    private static List<YamlValue> readElements(String key, Iterator<Event> events, int depth) {
        List<YamlValue> elements = new ArrayList<>();
        String elementKey = "an element of " + key;
        for (Event event = events.next(); event.getEventId() != Event.ID.SequenceEnd; event = events.next()) {
            elements.add(readValue(elementKey, event, events, depth));
        }
        return elements;
    }

    private static Map<String, YamlValue> readFields(Iterator<Event> events, int depth) {
        Map<String, YamlValue> fields = new LinkedHashMap<>();
        for (Event event = events.next(); event.getEventId() != Event.ID.MappingEnd; event = events.next()) {
            YamlValue keyValue = readValue("a key", event, events, depth);
            String key = keyValue.getText();
            if (fields.put(key, readValue(key, events.next(), events, depth)) != null) {
                throw keyValue.createError("key " + Checks.quoteValue(key) + " appears twice");
            }
        }
        return fields;
    }

    void checkKeys(List<String> knownKeys) {
        for (YamlValue field : getFields().values()) {
            if (!knownKeys.contains(field.key)) {
                throw field.createError("unknown key " + Checks.quoteValue(field.key) + "; the keys here are "
                        + String.join(", ", knownKeys));
            }
        }
    }

    boolean hasField(String name) {
        return getFields().containsKey(name);
    }

    YamlValue getField(String name) {
        YamlValue field = getFields().get(name);
        if (field == null) {
            throw createError(key + " lacks the key " + name);
        }
        return field;
    }

    List<YamlValue> getElements() {
        if (elements == null) {
            throw createError(key + " must be a list");
        }
        return elements;
    }

    String getText() {
        if (text == null) {
            throw createError(key + " must be a single value");
        }
        return text;
    }

    int getInt(int minimum, int maximum) {
        try {
            int value = Integer.parseInt(getText());
            Checks.checkRange(key, value, minimum, maximum);
            return value;
        } catch (NumberFormatException | ConfigException e) {
            throw createTypeError("an integer from " + minimum + " to " + maximum);
        }
    }

    double getDouble() {
        try {
            return new BigDecimal(getText()).doubleValue();
        } catch (NumberFormatException e) {
            throw createTypeError("a number");
        }
    }

    /** Returns the element of {@code choices} whose {@code toString} equals the text, ignoring case. */
    <T> T getChoice(T[] choices) {
        for (T choice : choices) {
            if (choice.toString().equalsIgnoreCase(getText())) {
                return choice;
            }
        }
        throw createTypeError("one of " + Arrays.toString(choices));
    }

    LineException createError(String message) {
        return new LineException(line, message);
    }

    private LineException createTypeError(String expected) {
        return createError(key + " must be " + expected + ", but is " + Checks.quoteValue(getText()));
    }

    private Map<String, YamlValue> getFields() {
        if (fields == null) {
            throw createError(key + " must be a mapping of keys to values");
        }
        return fields;
    }

    /** An error whose message begins with its line number. */
    static final class LineException extends RuntimeException {
        private static final long serialVersionUID = 1;

        LineException(int line, String message) {
            super("line " + line + ": " + message);
        }
    }
}
