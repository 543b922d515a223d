package io.shardfence.coordinator.recovery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Spreads the requests to all servers or shards over several turns, because each reply can take hundreds of kilobytes. */
final class RequestPacer {
    private static final long RETRY_INTERVAL_MS = 500;
    private static final int MAX_REQUESTS_PER_TURN = 64;

    private final Map<Integer, Long> sendTimesMs = new TreeMap<>();

    /** Returns those of {@code targets} that get a request now, the longest neglected first. */
    List<Integer> takeDueTargets(Stream<Integer> targets, long nowMs) {
        List<Integer> due = targets.filter(target -> getSendTimeMs(target) <= nowMs - RETRY_INTERVAL_MS)
                .sorted((first, second) -> Long.compare(getSendTimeMs(first), getSendTimeMs(second)))
                .limit(MAX_REQUESTS_PER_TURN)
                .toList();
        due.forEach(target -> sendTimesMs.put(target, nowMs));
        return due;
    }

    private long getSendTimeMs(int target) {
        return sendTimesMs.getOrDefault(target, Long.MIN_VALUE);
    }
}
