package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.PendingBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repository has backups at 100 s and 200 s, and those of a second history at 300 s and 400 s. */
class BackupsByTimeTest {
    @TempDir
    Path directory;

    private Repository repository;
    private Catalog catalog;
    private String firstId;
    private String discardedId;
    private String restoredId;
    private String newestId;

    @BeforeEach
    void addBackups() throws IOException {
        repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster");
        catalog = new Catalog(repository);
        firstId = addManifest(100);
        discardedId = addManifest(200);
        restoredId = addManifest(300);
        new BackupHistories(repository).beginHistory(restoredId);
        newestId = addManifest(400);
    }

    @Test
    void timeBetweenTwoHistoriesSelectsNoBackup() {
        assertThatThrownBy(() -> selectBackupId(250))
                .hasMessageContainingAll("--backup " + discardedId, "--backup " + restoredId);
    }

    @Test
    void prunedFirstBackupStillSeparatesTheHistories() throws IOException {
        repository.store.deleteFile(Catalog.MANIFEST_DIRECTORY + "/" + restoredId);

        assertThatThrownBy(() -> selectBackupId(350))
                .hasMessageContainingAll("--backup " + discardedId, "--backup " + newestId);
    }

    @Test
    void timeWithinAHistorySelectsItsBackup() throws IOException {
        assertThat(selectBackupId(150)).isEqualTo(firstId);
        assertThat(selectBackupId(350)).isEqualTo(restoredId);
        assertThat(selectBackupId(450)).isEqualTo(newestId);
    }

    @Test
    void restoreOfAnEarlierBackupDiscardsTheNewestOneUntilTheNextBackup() throws IOException {
        BackupsByTime.recordRestore(repository, newestId);
        assertThat(selectBackupId(450)).isEqualTo(newestId);

        BackupsByTime.recordRestore(repository, restoredId);

        assertThatThrownBy(() -> selectBackupId(450)).hasMessageContaining("--backup " + newestId);
        assertThat(selectBackupId(350)).isEqualTo(restoredId);
        String nextId = addManifest(500);
        assertThat(selectBackupId(550)).isEqualTo(nextId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreDiscardsABackupThatIsPublishedAfterIt(boolean restoresNewest) throws IOException {
        String pendingId = addManifest(500);
        BackupManifest manifest = catalog.readManifest(pendingId);
        catalog.writePending(PendingBackup.newBuilder().setManifest(manifest).build());
        repository.store.deleteFile(Catalog.MANIFEST_DIRECTORY + "/" + pendingId);

        BackupsByTime.recordRestore(repository, restoresNewest ? newestId : restoredId);
        repository.writeRecord(Catalog.MANIFEST_DIRECTORY + "/" + pendingId, manifest);
        catalog.deletePending(pendingId);

        assertThatThrownBy(() -> selectBackupId(550)).hasMessageContaining("--backup " + pendingId);
    }

    @Test
    void baseOfAnotherHistoryIsRefusedInBothDirections() throws IOException {
        BackupsByTime.requireSameHistory(catalog, firstId, discardedId);
        BackupsByTime.requireSameHistory(catalog, newestId, restoredId);

        assertThatThrownBy(() -> BackupsByTime.requireSameHistory(catalog, firstId, restoredId))
                .hasMessageContaining("two histories");
        assertThatThrownBy(() -> BackupsByTime.requireSameHistory(catalog, newestId, discardedId))
                .hasMessageContaining("two histories");
    }

    private String selectBackupId(long timeSeconds) throws IOException {
        return BackupsByTime.selectBackup(catalog, Instant.ofEpochSecond(timeSeconds))
                .getBackupId();
    }

    private String addManifest(long timeSeconds) throws IOException {
        long timeUs = timeSeconds * 1_000_000;
        String id = catalog.createBackupId(timeUs);
        repository.writeRecord(
                Catalog.MANIFEST_DIRECTORY + "/" + id,
                BackupManifest.newBuilder()
                        .setBackupId(id)
                        .setTimeUs(timeUs)
                        .setRepositoryId(repository.getAccess().getRepositoryId())
                        .build());
        return id;
    }
}
