package io.shardfence.coordinator.job;

import io.shardfence.coordinator.move.TrackedCopy;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The catch-ups of one reshard that hold a slot, by their donors' servers. A server sends the changes of a few copies at a time. Further
 * catch-ups would only queue there, and keep their slots from other moves for as long as the whole backlog takes.
 */
final class CatchUpLoads {
    /** So many may hold slots whatever their size, so that a slow recipient does not leave the server idle. */
    private static final int MIN_COUNT_PER_SERVER = 8;

    /** Twice the largest window of a server's batches. Small catch-ups take round trips and not bytes, so many run at once. */
    private static final long MAX_BYTES_PER_SERVER = 2 << 20;

    private final Map<TrackedCopy, Admission> admissions = new LinkedHashMap<>();
    private final Int2IntLinkedOpenHashMap countsByServer = new Int2IntLinkedOpenHashMap();
    private final Int2LongLinkedOpenHashMap bytesByServer = new Int2LongLinkedOpenHashMap();

    private record Admission(int server, long byteCount) {}

    boolean isSaturated(int server) {
        return countsByServer.get(server) >= MIN_COUNT_PER_SERVER && bytesByServer.get(server) >= MAX_BYTES_PER_SERVER;
    }

    void addCatchUp(TrackedCopy tracked, int server) {
        Admission admission = new Admission(server, tracked.getRemainingByteCount());
        admissions.put(tracked, admission);
        countAdmission(admission, 1);
    }

    /** Returns false if {@code tracked} held no slot. */
    boolean removeCatchUp(TrackedCopy tracked) {
        Admission admission = admissions.remove(tracked);
        if (admission != null) {
            countAdmission(admission, -1);
        }
        return admission != null;
    }

    private void countAdmission(Admission admission, int sign) {
        countsByServer.addTo(admission.server(), sign);
        bytesByServer.addTo(admission.server(), sign * admission.byteCount());
    }
}
