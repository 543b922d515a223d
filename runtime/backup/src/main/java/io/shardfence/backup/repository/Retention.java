package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.PruneSpec;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Selects the backups of one history that a prune keeps. Ages count from the newest backup, so a time without backups deletes none. */
final class Retention {
    private Retention() {}

    /** {@code ids} and the result are ascending. */
    static List<String> selectBackups(List<String> ids, PruneSpec spec) {
        if (ids.isEmpty()) {
            return ids;
        }
        Set<String> keptIds =
                new TreeSet<>(ids.subList(Math.max(0, ids.size() - Math.max(1, spec.getKeep())), ids.size()));
        if (spec.getKeepWithinMs() > 0) {
            keptIds.addAll(selectWithin(ids, spec.getKeepWithinMs()));
        }
        keptIds.addAll(selectLastOfPeriods(ids, spec.getKeepDaily(), date -> date));
        keptIds.addAll(selectLastOfPeriods(ids, spec.getKeepMonthly(), date -> date.withDayOfMonth(1)));
        keptIds.addAll(selectLastOfPeriods(ids, spec.getKeepYearly(), date -> date.withDayOfYear(1)));
        return List.copyOf(keptIds);
    }

    /**
     * Returns the backups that began at most {@code durationMs} before the newest, and the one that was the newest at the start of that
     * period. A forward step of the clocks looks like a time without backups, so the latest gap above {@code durationMs} does not count.
     * Nor does a step back.
     */
    private static List<String> selectWithin(List<String> ids, long durationMs) {
        List<String> selectedIds = new ArrayList<>(List.of(ids.get(ids.size() - 1)));
        boolean hasSkippedGap = false;
        long ageMs = 0;
        for (int index = ids.size() - 2; index >= 0 && ageMs < durationMs; index--) {
            selectedIds.add(ids.get(index));
            long gapMs = Duration.between(
                            Catalog.getBeginTime(ids.get(index)), Catalog.getBeginTime(ids.get(index + 1)))
                    .toMillis();
            if (gapMs > durationMs && !hasSkippedGap) {
                hasSkippedGap = true;
            } else {
                ageMs += Math.max(0, gapMs);
            }
        }
        return selectedIds;
    }

    /** Returns the last backup of each of the latest {@code periodCount} periods, in UTC, that have one. */
    private static List<String> selectLastOfPeriods(
            List<String> ids, int periodCount, UnaryOperator<LocalDate> periodStart) {
        NavigableMap<LocalDate, String> lastIdsByPeriod = new TreeMap<>();
        ids.forEach(id -> lastIdsByPeriod.put(
                periodStart.apply(LocalDate.ofInstant(Catalog.getBeginTime(id), ZoneOffset.UTC)), id));
        return lastIdsByPeriod.descendingMap().values().stream()
                .limit(periodCount)
                .toList();
    }
}
