package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.wire.ClaimBackup;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupClaimsTest {
    @Test
    void onlyTheFirstCutOfABackupMayUpload(@TempDir Path directory) throws IOException {
        ModelBackups backups = new ModelBackups(directory);
        ClaimBackup first = ClaimBackup.newBuilder()
                .setBackupId(backups.catalog.createBackupId(0))
                .setCutId(-1)
                .build();

        BackupClaims.claimBackup(backups.repository, first);
        BackupClaims.claimBackup(backups.repository, first);

        assertThatThrownBy(() -> BackupClaims.claimBackup(
                        backups.repository, first.toBuilder().setCutId(2).build()))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        e -> assertThat(e.getOutcome().getStatus())
                                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT));
    }
}
