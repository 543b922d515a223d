package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreEndRecordsTest {
    private static final String BACKUP_ID = "00000001-20270110T000000Z-00000001";

    @Test
    void recordReplacesOnlyAnExistingPinOfItsOwnHistory(@TempDir Path directory) throws IOException {
        try (Repository repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster")) {
            RestorePin pin = new RestorePin(BACKUP_ID, 1, "cluster", 7);
            RestorePin pinOfClone = new RestorePin(BACKUP_ID, 2, "cluster", 7);
            pin.writeFile(repository, BackupManifest.getDefaultInstance());
            pinOfClone.writeFile(repository, BackupManifest.getDefaultInstance());

            pin.replaceWithEndRecord(repository);
            assertThat(new Catalog(repository).listPins()).containsExactly(pinOfClone);
            assertThat(RestoreEndRecords.hasRecord(repository, BACKUP_ID, 7)).isTrue();

            RestoreEndRecords.deleteRecord(repository, BACKUP_ID, 7);
            pin.replaceWithEndRecord(repository);
            assertThat(RestoreEndRecords.hasRecord(repository, BACKUP_ID, 7)).isFalse();
        }
    }
}
