package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides the backups into histories. A backup supersedes only the older ones of its own history, because its cluster never
 * had the rows of the others. See journal/bugs/nights-5.md.
 */
public final class BackupHistories {
    static final String DIRECTORY = "histories";

    private final Repository repository;

    public BackupHistories(Repository repository) {
        this.repository = repository;
    }

    /** Separates {@code backupId} and all higher ids from the lower ones. It must precede that backup's manifest. */
    public void beginHistory(String backupId) throws IOException {
        // Only the name counts, so no damage to a file joins two histories.
        repository.store.writeAndReadBack(DIRECTORY + "/" + backupId, ByteString.copyFromUtf8(backupId));
    }

    /** Returns the finished backups of each history that has any, oldest first. */
    static List<List<String>> groupBackups(Catalog.Listing listing) {
        NavigableSet<String> startIds = new TreeSet<>(listing.historyStartIds());
        return List.copyOf(listing.backupIds().stream()
                .collect(Collectors.groupingBy(
                        id -> startIds.headSet(id, true).size(), TreeMap::new, Collectors.toList()))
                .values());
    }

    /** Returns whether a history begins after backup {@code earlierId}, and not after backup {@code laterId}. */
    static boolean areSeparated(Catalog.Listing listing, String earlierId, String laterId) {
        return listing.historyStartIds().stream()
                .anyMatch(id -> id.compareTo(earlierId) > 0 && id.compareTo(laterId) <= 0);
    }

    /** Deletes the starts that no finished or pending backup precedes. */
    void deleteUnneededStarts(Catalog.Listing listing) throws IOException {
        String oldestId = Stream.concat(listing.pendingIds().stream(), listing.backupIds().stream())
                .min(String::compareTo)
                .orElse("");
        for (String id : listing.historyStartIds()) {
            if (id.compareTo(oldestId) <= 0) {
                repository.store.deleteFile(DIRECTORY + "/" + id);
            }
        }
    }
}
