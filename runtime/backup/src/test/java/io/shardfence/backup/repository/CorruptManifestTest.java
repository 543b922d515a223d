package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.PruneSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A prune keeps two of four backups, one of which has a corrupt manifest. The third is an increment on the second. */
class CorruptManifestTest {
    @TempDir
    Path directory;

    private ModelBackups backups;
    private Catalog catalog;
    private List<String> ids;

    @BeforeEach
    void addBackups() throws Exception {
        backups = new ModelBackups(directory);
        catalog = backups.catalog;
        ids = List.of(
                backups.addBackup(true), backups.addBackup(true), backups.addBackup(false), backups.addBackup(true));
    }

    @Test
    void olderBackupToKeepGetsASubstituteAndKeepsItsFiles() throws Exception {
        flipManifestBit(2);
        Pruner pruner = new Pruner(backups.repository, catalog);
        List<String> warnings = new ArrayList<>();

        PruneSummary result = pruner.executePlan(
                pruner.planPrune(PruneSpec.newBuilder().setKeep(2).build(), warnings::add));

        assertThat(result.getKeptList()).isEqualTo(ids.subList(1, 4));
        assertThat(warnings)
                .anyMatch(warning -> warning.endsWith("--delete " + ids.get(2)))
                .anyMatch(warning -> warning.startsWith("warning: keeping backup " + ids.get(1)));
        backups.expectRows(ids.get(1), List.of(ids.get(1)));
        flipManifestBit(2);
        backups.expectRows(ids.get(2), ids.subList(1, 3));
    }

    @Test
    void baseOfABackupWithACorruptManifestKeepsItsFilesAfterItsOwnDeletion() throws Exception {
        catalog.pruneBackups(2, List.of());
        flipManifestBit(2);

        assertThat(catalog.pruneBackups(2, List.of()).getKeptList()).isEqualTo(ids.subList(2, 4));

        flipManifestBit(2);
        backups.expectRows(ids.get(2), ids.subList(1, 3));
    }

    @Test
    void substituteWithACorruptManifestIsReplacedByTheBackupBeforeIt() throws Exception {
        flipManifestBit(1);
        flipManifestBit(2);

        assertThat(catalog.pruneBackups(2, List.of()).getDeletedList()).containsExactly(ids.get(1));
        backups.expectRows(ids.get(0), List.of(ids.get(0)));
    }

    @Test
    void deleteMayNameABackupToKeepOnlyIfItsManifestIsCorrupt() throws Exception {
        List<String> forcedIds = List.of(ids.get(2));
        assertThatThrownBy(() -> catalog.pruneBackups(2, forcedIds)).isInstanceOf(IllegalArgumentException.class);
        flipManifestBit(2);

        assertThat(catalog.pruneBackups(2, forcedIds).getKeptList()).containsExactly(ids.get(1), ids.get(3));
        assertThat(directory.resolve("data").toFile().list()).containsExactlyInAnyOrder(ids.get(1), ids.get(3));
    }

    @Test
    void corruptManifestOfTheNewestBackupBlocksThePrune() throws Exception {
        flipManifestBit(3);

        assertThatThrownBy(() -> catalog.pruneBackups(2, List.of())).hasMessageContaining(ids.get(3) + " is corrupt");
        assertThatThrownBy(() -> catalog.pruneBackups(2, List.of(ids.get(3))))
                .isInstanceOf(IllegalArgumentException.class);
        assertThat(catalog.listBackupIds()).isEqualTo(ids);
    }

    private void flipManifestBit(int backupIndex) throws IOException {
        Path file = directory.resolve(Catalog.MANIFEST_DIRECTORY).resolve(ids.get(backupIndex));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
