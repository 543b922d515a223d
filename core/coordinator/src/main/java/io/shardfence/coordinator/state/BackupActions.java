package io.shardfence.coordinator.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.FinishedBackup;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.RowVersioning;
import java.util.Optional;

/** The row version, which every directive carries, and the finished backup with the latest cut. See journal/decisions/row-versions.md. */
public final class BackupActions {
    private final StateContext context;
    private RowVersioning rowVersioning;
    private FinishedBackup lastBackup;

    BackupActions(StateContext context, CoordinatorCheckpoint checkpoint) {
        this.context = context;
        rowVersioning = checkpoint.getRowVersioning();
        lastBackup = checkpoint.getLastBackup();
    }

    public RowVersioning getRowVersioning() {
        return rowVersioning;
    }

    public Optional<FinishedBackup> findLastBackup() {
        return Optional.of(lastBackup).filter(backup -> !backup.getBackup().isEmpty());
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.setRowVersioning(rowVersioning).setLastBackup(lastBackup);
    }

    Outcome recordBackup(RecordBackupCommand command, ByteString newMarker) {
        if (command.getEvent() == BackupEvent.BACKUP_EVENT_BEGIN) {
            rowVersioning = RowVersioning.newBuilder()
                    .setVersion(rowVersioning.getVersion() + 1)
                    .setMarker(rowVersioning.getVersion() == 0 ? newMarker : rowVersioning.getMarker())
                    .build();
            context.listener.onSettingsChanged();
        } else if (command.getEvent() == BackupEvent.BACKUP_EVENT_FINISH) {
            long cutTimeUs = command.getTimeUs() == 0 ? context.timeUs : Math.min(context.timeUs, command.getTimeUs());
            if (cutTimeUs >= lastBackup.getTimeUs()) {
                lastBackup = FinishedBackup.newBuilder()
                        .setBackup(command.getBackup())
                        .setTimeUs(cutTimeUs)
                        .build();
            }
        }
        return Outcomes.createOk().build();
    }
}
