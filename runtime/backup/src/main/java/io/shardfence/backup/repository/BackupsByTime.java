package io.shardfence.backup.repository;

import io.shardfence.api.backup.Failures;
import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Selects a backup by {@code --as-of}. */
public final class BackupsByTime {
    private BackupsByTime() {}

    /**
     * Returns the newest backup whose cut is not after {@code time}. A manifest's time follows its cut by at most a round trip and
     * {@code --max-pause}. Throws {@code rejected} if there is none, or if the manifest of a possible choice is damaged.
     */
    public static BackupManifest selectBackup(Catalog catalog, Instant time) throws IOException {
        List<String> ids = catalog.listBackupIds();
        for (int index = ids.size() - 1; index >= 0; index--) {
            if (!Catalog.getBeginTime(ids.get(index)).isAfter(time)) {
                BackupManifest manifest = catalog.readManifest(ids.get(index));
                if (!Instant.EPOCH.plus(manifest.getTimeUs(), ChronoUnit.MICROS).isAfter(time)) {
                    return manifest;
                }
            }
        }
        throw Failures.createRejected(
                "no backup was taken at or before " + time + "; `shardfence backup list` shows their times");
    }
}
