package io.shardfence.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One action of a counterexample. The notes describe effects within the action, such as Freeze. */
public record Step(String action, Map<String, Integer> arguments, List<String> notes) {
    /** Parses text such as {@code Write shard=0 chunk=1}. */
    static Step parse(String text, List<String> notes) {
        List<String> words = List.of(text.split(" "));
        Map<String, Integer> arguments = new LinkedHashMap<>();
        for (String word : words.subList(1, words.size())) {
            String[] nameAndValue = word.split("=", 2);
            arguments.put(nameAndValue[0], Integer.parseInt(nameAndValue[1]));
        }
        return new Step(words.get(0), arguments, notes);
    }

    public int getArgument(String name) {
        return Objects.requireNonNull(arguments.get(name), () -> action + " has no argument " + name);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(action);
        arguments.forEach(
                (name, value) -> text.append(' ').append(name).append('=').append(value));
        notes.forEach(note -> text.append("\n       ").append(note));
        return text.toString();
    }
}
