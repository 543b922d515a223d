package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.Command;
import org.junit.jupiter.api.Test;

class BackupActionsTest {
    private final StateScript script = new StateScript(4);

    @Test
    void lastBackupIsTheOneWithTheLatestCut() {
        finishBackup("newer", 200);
        finishBackup("older", 100);
        assertThat(getLastBackupId()).isEqualTo("newer");

        finishBackup("future", Long.MAX_VALUE);
        assertThat(getLastBackupId()).isEqualTo("future");
        finishBackup("present", 0);
        assertThat(getLastBackupId()).isEqualTo("present");
    }

    @Test
    void repositoryInRegularUseIsNeverEvicted() {
        beginBackup("first", "/nightly");
        for (int night = 0; night < 2 * BackupActions.MAX_REPOSITORY_COUNT; night++) {
            beginBackup("once-" + night, "/dated/" + night);
            assertThat(script.state.backups.listRepositories())
                    .filteredOn(known -> known.getLocation().equals("/nightly"))
                    .hasSize(1);
            beginBackup("nightly-" + night, "/nightly");
        }

        assertThat(script.state.backups.listRepositories()).hasSize(BackupActions.MAX_REPOSITORY_COUNT);
    }

    private void beginBackup(String backupId, String location) {
        Command.Builder begin = Command.newBuilder().setId(backupId);
        begin.getRecordBackupBuilder()
                .setBackup(backupId)
                .setEvent(BackupEvent.BACKUP_EVENT_BEGIN)
                .getRepositoryBuilder()
                .setLocation(location)
                .setRepositoryId(backupId);
        assertThat(script.runForStatus(begin.build())).isEqualTo(OUTCOME_STATUS_OK);
    }

    private void finishBackup(String backupId, long cutTimeUs) {
        Command.Builder finish = Command.newBuilder().setId(backupId);
        finish.getRecordBackupBuilder()
                .setBackup(backupId)
                .setEvent(BackupEvent.BACKUP_EVENT_FINISH)
                .setTimeUs(cutTimeUs);
        assertThat(script.runForStatus(finish.build())).isEqualTo(OUTCOME_STATUS_OK);
    }

    private String getLastBackupId() {
        return script.state.backups.findLastBackup().orElseThrow().getBackup();
    }
}
