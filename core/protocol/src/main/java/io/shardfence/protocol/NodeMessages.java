package io.shardfence.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Combines the failures of many nodes, which often have one cause. */
public final class NodeMessages {
    private NodeMessages() {}

    /** Joins {@code messages} of the form "NAME: TEXT" or "NAME TEXT". Each text appears once, after the names of all its nodes. */
    public static String joinMessages(List<String> messages) {
        Map<String, List<String>> namesByText = new LinkedHashMap<>();
        for (String message : messages) {
            String name = message.split("[: ]", 2)[0];
            namesByText
                    .computeIfAbsent(message.substring(name.length()), unused -> new ArrayList<>())
                    .add(name);
        }
        return namesByText.entrySet().stream()
                .map(entry -> String.join(", ", entry.getValue()) + entry.getKey())
                .collect(Collectors.joining("; "));
    }
}
