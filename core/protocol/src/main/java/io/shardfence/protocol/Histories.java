package io.shardfence.protocol;

import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.HistoryStatus;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The rules for history ids. 0 is the id of a node that is empty, or of a client that has had no answer yet. */
public final class Histories {
    /** Of every cluster that data directory 5 or earlier created. */
    public static final long LEGACY_ID = 1;

    /** Bounds each list of ancestors, which every handshake carries. */
    static final int MAX_ANCESTOR_COUNT = 32;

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

    /** Returns the ids of the known ancestors of {@code history}, newest first. */
    public static List<Long> listAncestorIds(ClusterHistory history) {
        return Stream.of(
                        List.of(history.getParentId()),
                        history.getRecoveredAncestorIdsList(),
                        history.getRestoredAncestorIdsList())
                .flatMap(List::stream)
                .filter(id -> id != 0)
                .toList();
    }

    /** Returns whether only recoveries of the coordinators, which discard no row, lead from {@code ancestorId} to {@code history}. */
    public static boolean isRecoveredFrom(ClusterHistory history, long ancestorId) {
        return ancestorId != 0
                && history.getWindowId() == 0
                && (history.getParentId() == ancestorId
                        || history.getRecoveredAncestorIdsList().contains(ancestorId));
    }

    /** Returns {@code child} with the ancestors of its {@code parent}, unless it already names as many. */
    static ClusterHistory addAncestors(ClusterHistory child, ClusterHistory parent) {
        ClusterHistory.Builder extended =
                child.toBuilder().clearRecoveredAncestorIds().clearRestoredAncestorIds();
        for (long id : listAncestorIds(parent)) {
            if (child.getWindowId() == 0 && isRecoveredFrom(parent, id)) {
                if (extended.getRecoveredAncestorIdsCount() < MAX_ANCESTOR_COUNT) {
                    extended.addRecoveredAncestorIds(id);
                }
            } else if (extended.getRestoredAncestorIdsCount() < MAX_ANCESTOR_COUNT) {
                extended.addRestoredAncestorIds(id);
            }
        }
        return hasMoreAncestors(extended.build(), child) ? extended.build() : child;
    }

    static boolean hasMoreAncestors(ClusterHistory first, ClusterHistory second) {
        return listAncestorIds(first).size() > listAncestorIds(second).size();
    }

    /**
     * Returns whether the {@code lost_nodes} of a node in {@code ownStatus} apply to a process of {@code peerHistory}. They do
     * not in a descendant or on another branch, because a restore of volumes can bring a lost node back.
     */
    public static boolean appliesLostNodes(HistoryStatus ownStatus, ClusterHistory peerHistory) {
        ClusterHistory own = ownStatus.getHistory();
        List<Long> ancestorIds = listAncestorIds(own);
        if (areCompatible(own.getId(), peerHistory.getId()) || ancestorIds.contains(peerHistory.getId())) {
            return true;
        }
        // The peer may be of an ancestor that the lists lack, as after two recoveries by release 0.7.0. A wrong notice
        // costs the peer a restart, and a missing one can cost writes.
        return ownStatus.getVerified()
                && own.getParentId() != 0
                && listAncestorIds(peerHistory).stream().noneMatch(id -> id == own.getId() || ancestorIds.contains(id));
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
