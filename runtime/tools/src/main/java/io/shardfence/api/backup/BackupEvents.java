package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RecordBackupCommand;

/** Records a backup to files in the coordinator's log. */
public final class BackupEvents {
    private BackupEvents() {}

    /** {@code cutTimeUs} is 0 except for FINISH. */
    public static Outcome recordEvent(AdminClient admin, String backupId, BackupEvent event, long cutTimeUs) {
        return admin.executeCommand(Command.newBuilder()
                        .setId(Repositories.getEventId(backupId, event))
                        .setRecordBackup(RecordBackupCommand.newBuilder()
                                .setBackup(backupId)
                                .setEvent(event)
                                .setTimeUs(cutTimeUs))
                        .build())
                .getOutcome();
    }
}
