package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.BackupBase;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.RecordBackupCommand;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The row version on which the next backup to each repository builds. See journal/decisions/layer-merges.md. */
final class BackupBases {
    /** A repository that gets no backup for this long no longer keeps deleted keys on the servers' disks. */
    static final long MAX_AGE_US = TimeUnit.DAYS.toMicros(8);

    private final Map<String, BackupBase> basesByRepository = new TreeMap<>();

    BackupBases(CoordinatorCheckpoint checkpoint) {
        checkpoint.getBackupBasesList().forEach(base -> basesByRepository.put(base.getRepositoryId(), base));
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.addAllBackupBases(basesByRepository.values());
    }

    /** Returns the lowest version of all bases, or 0 without any. The backups of 0.6.2 and earlier name no repository. */
    int beginBackup(RecordBackupCommand command, int rowVersion, long timeUs) {
        basesByRepository.values().removeIf(base -> timeUs - base.getTimeUs() > MAX_AGE_US);
        String repositoryId = command.getRepository().getRepositoryId();
        if (!repositoryId.isEmpty()) {
            BackupBase first = BackupBase.newBuilder()
                    .setRepositoryId(repositoryId)
                    .setRowVersion(rowVersion)
                    .setTimeUs(timeUs)
                    .build();
            basesByRepository.put(
                    repositoryId,
                    basesByRepository.getOrDefault(repositoryId, first).toBuilder()
                            .setBackup(command.getBackup())
                            .setBackupRowVersion(rowVersion)
                            .build());
        }
        return basesByRepository.values().stream()
                .mapToInt(BackupBase::getRowVersion)
                .min()
                .orElse(0);
    }

    void finishBackup(String backupId, long timeUs) {
        basesByRepository.replaceAll((repositoryId, base) -> base.getBackup().equals(backupId)
                ? base.toBuilder()
                        .setRowVersion(base.getBackupRowVersion())
                        .setTimeUs(timeUs)
                        .build()
                : base);
    }
}
