package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.RecordBackupCommand;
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

    @Test
    void oldestBaseCountsUntilItsRepositoryHasANewerOneOrItIsTooOld() {
        BackupBases bases = new BackupBases(CoordinatorCheckpoint.getDefaultInstance());
        assertThat(bases.beginBackup(createBegin("nightly", "first"), 1, 0)).isEqualTo(1);
        bases.finishBackup("first", 0);
        assertThat(bases.beginBackup(createBegin("frequent", "second"), 2, 1)).isEqualTo(1);
        bases.finishBackup("second", 1);
        assertThat(bases.beginBackup(createBegin("nightly", "failed"), 3, 2)).isEqualTo(1);
        assertThat(bases.beginBackup(createBegin("nightly", "third"), 4, 2)).isEqualTo(1);
        bases.finishBackup("third", 2);

        assertThat(bases.beginBackup(createBegin("nightly", "fourth"), 5, 3)).isEqualTo(2);
        assertThat(bases.beginBackup(createBegin("nightly", "fifth"), 6, BackupBases.MAX_AGE_US + 2))
                .isEqualTo(4);
    }

    private static RecordBackupCommand createBegin(String repositoryId, String backupId) {
        return RecordBackupCommand.newBuilder()
                .setBackup(backupId)
                .setRepository(KnownRepository.newBuilder().setRepositoryId(repositoryId))
                .build();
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
