package io.shardfence.storage.rocks.reclaim;

import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.LiveTable;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Keeps the file count of the last level proportional to its bytes. Each small copy and each split leaves small files,
 * which RocksDB merges only if their rows are written. See journal/decisions/shared-table-prefix.md.
 */
public final class SmallFileMerger {
    /**
     * Over the count of full files with the same bytes. Up to this, no ingested file is rewritten. A chunk of the usual size is one
     * file, and compressed JSON makes that about half of a full one.
     */
    private static final double MAX_FILE_COUNT_RATIO = 3;

    /** The ratio that merges restore, once they have begun. */
    private static final double MERGED_FILE_COUNT_RATIO = 1.5;

    /** A minute, so that a short stop does not rewrite a copy that may still be aborted. */
    private static final int MIN_IDLE_ROUND_COUNT = 120;

    private final StateDatabase database;
    private final ManualCompactions compactions;
    private final ArrayDeque<List<LiveTable>> plannedMerges = new ArrayDeque<>();
    private long plannedVersion = -1;
    private long idleRoundCount;

    public SmallFileMerger(StateDatabase database, ManualCompactions compactions) {
        this.database = database;
        this.compactions = compactions;
    }

    /** Writes at most one file. */
    public void runRound() throws RocksDBException {
        idleRoundCount = database.moves.isActive() ? 0 : idleRoundCount + 1;
        if (idleRoundCount < MIN_IDLE_ROUND_COUNT) {
            return;
        }
        long fileBytes = database.sizes.getTableFileBytes();
        long version = database.rocks.getLongProperty("rocksdb.current-super-version-number");
        if (plannedMerges.isEmpty() && version != plannedVersion) {
            plannedVersion = version;
            plannedMerges.addAll(planMerges(
                    database.listTables().stream()
                            .filter(LiveTable::isInLastLevel)
                            .toList(),
                    fileBytes));
        }
        if (!plannedMerges.isEmpty()) {
            compactions.rewriteTables(plannedMerges.remove(), 2 * fileBytes);
        }
    }

    /** Returns the groups of ascending {@code tables} that restore the ratio, with the fewest bytes per file first. */
    public static List<List<LiveTable>> planMerges(List<LiveTable> tables, long fileBytes) {
        if (countExcessFiles(tables, fileBytes, MAX_FILE_COUNT_RATIO) <= 0) {
            return List.of();
        }
        List<List<LiveTable>> groups = groupTables(tables, fileBytes);
        long excessCount = countExcessFiles(tables, fileBytes, MERGED_FILE_COUNT_RATIO);
        groups.removeIf(group -> group.size() < 2);
        groups.sort(Comparator.comparingLong(group -> sumBytes(group) / (group.size() - 1)));
        int mergeCount = 0;
        for (; mergeCount < groups.size() && excessCount > 0; mergeCount++) {
            excessCount -= groups.get(mergeCount).size() - 1;
        }
        return groups.subList(0, mergeCount);
    }

    private static long countExcessFiles(List<LiveTable> tables, long fileBytes, double ratio) {
        return tables.size() - (long) (ratio * sumBytes(tables) / fileBytes) - countPrefixes(tables);
    }

    /** Two adjacent files that stay apart are large enough, on average, for the ratio. */
    private static List<List<LiveTable>> groupTables(List<LiveTable> tables, long fileBytes) {
        List<List<LiveTable>> groups = new ArrayList<>();
        long groupBytes = 0;
        for (int index = 0; index < tables.size(); index++) {
            LiveTable table = tables.get(index);
            groupBytes += table.byteCount();
            if (startsPrefix(tables, index) || groupBytes > 2 * fileBytes / MERGED_FILE_COUNT_RATIO) {
                groups.add(new ArrayList<>());
                groupBytes = table.byteCount();
            }
            groups.get(groups.size() - 1).add(table);
        }
        return groups;
    }

    private static long countPrefixes(List<LiveTable> tables) {
        return IntStream.range(0, tables.size())
                .filter(index -> startsPrefix(tables, index))
                .count();
    }

    private static boolean startsPrefix(List<LiveTable> tables, int index) {
        return index == 0
                || !StoreSnapshot.haveSameTablePrefix(
                        tables.get(index - 1).range().start(),
                        tables.get(index).range().start());
    }

    private static long sumBytes(List<LiveTable> tables) {
        return tables.stream().mapToLong(LiveTable::byteCount).sum();
    }
}
