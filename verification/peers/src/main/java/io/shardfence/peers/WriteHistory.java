package io.shardfence.peers;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Decides whether a row's final version lost an acknowledged write. Thread-safe. */
final class WriteHistory {
    final Rows rows;

    private final Map<Integer, Long> acknowledgementsNsByVersion = new ConcurrentHashMap<>();
    private final Map<Integer, Long> lastSendsNsByRow = new ConcurrentHashMap<>();

    WriteHistory(Rows rows) {
        this.rows = rows;
    }

    void recordWrite(int row, int version, long sendNs, long acknowledgementNs) {
        acknowledgementsNsByVersion.put(version, acknowledgementNs);
        lastSendsNsByRow.merge(row, sendNs, Math::max);
    }

    /** Returns whether {@code value} is intact, and was not acknowledged before another write of its row was sent. */
    boolean isCurrent(int row, byte[] value) {
        int version = rows.decodeVersion(row, value);
        Long lastSendNs = lastSendsNsByRow.get(row);
        if (version == Rows.CORRUPT_VERSION || lastSendNs == null) {
            return version == 0;
        }
        return acknowledgementsNsByVersion.getOrDefault(version, Long.MIN_VALUE) >= lastSendNs;
    }
}
