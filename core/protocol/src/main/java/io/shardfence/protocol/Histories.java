package io.shardfence.protocol;

import io.shardfence.protocol.wire.HistoryStatus;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** The rules for history ids. 0 is the id of a node that is empty, or of a client that has had no answer yet. */
public final class Histories {
    /** Of every cluster that data directory 5 or earlier created. */
    public static final long LEGACY_ID = 1;

    private Histories() {}

    public static long drawId(RandomGenerator random) {
        long id;
        do {
            id = random.nextLong();
        } while (id == 0 || id == LEGACY_ID);
        return id;
    }

    /** Returns whether processes with these ids may exchange messages. */
    public static boolean areCompatible(long firstId, long secondId) {
        return firstId == 0 || secondId == 0 || firstId == secondId;
    }

    public static boolean areCompatible(HistoryStatus first, HistoryStatus second) {
        return areCompatible(first.getHistory().getId(), second.getHistory().getId());
    }

    /** Returns the form that users see: 16 hexadecimal digits. */
    public static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /**
     * Reads the form of {@link #formatId}.
     *
     * @throws IllegalArgumentException unless {@code text} has at most 16 hexadecimal digits
     */
    public static long parseId(String text) {
        return HexFormat.fromHexDigitsToLong(text);
    }
}
