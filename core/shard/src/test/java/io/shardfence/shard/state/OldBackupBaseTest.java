package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.OperationKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The next backup to one repository builds on row version 1, while many go to another. */
class OldBackupBaseTest {
    /** A week of backups at intervals of five minutes. Each raises the row version. */
    private static final int BACKUP_COUNT = 7 * 24 * 12;

    private final ScriptedShard shard = new ScriptedShard(0);
    private long sequence;

    @BeforeEach
    void takeBase() {
        shard.clusterVersion = VersionRange.VERSION_9;
        shard.minBaseVersion = 1;
        raiseRowVersion(1);
    }

    @Test
    void baseInUseOutlastsManyBackupsWithoutADelete() {
        raiseRowVersion(4);
        writeAndDelete();

        raiseRowVersion(BACKUP_COUNT);

        try (PinnedRows rows = new PinnedRows(shard.state)) {
            assertThat(rows.hasChangesFrom(1)).isTrue();
            assertThat(rows.listDeleteVersions(1))
                    .hasSize(1 + DeleteRecords.MAX_VERSION_COUNT)
                    .startsWith(5)
                    .endsWith(shard.rowVersion);
            assertThat(rows.listDeleteVersions(6)).hasSize(DeleteRecords.MAX_VERSION_COUNT);
        }
        assertThat(shard.state.countDeleteRecordsBlocking()).isOne();
    }

    @Test
    void baseInUseOutlastsManyBackupsWithDeletes() {
        for (int count = 0; count < BACKUP_COUNT; count++) {
            writeAndDelete();
            raiseRowVersion(1);
        }

        assertThat(shard.state.deleteRecords.listVersions()).hasSize(DeleteRecords.MAX_VERSION_COUNT);
        try (PinnedRows rows = new PinnedRows(shard.state)) {
            assertThat(rows.hasChangesFrom(shard.rowVersion - DeleteRecords.MAX_VERSION_COUNT))
                    .isTrue();
            KnownBugs.expectFailure(
                    "aging-4", () -> assertThat(rows.hasChangesFrom(1)).isTrue());
        }
    }

    private void raiseRowVersion(int increment) {
        shard.rowVersion += increment;
        shard.applyDirective();
    }

    private void writeAndDelete() {
        shard.writeRow(ScriptedShard.createWrite(++sequence, "key", "value"));
        shard.writeRow(ScriptedShard.createWrite(++sequence, "key", "").setKind(OperationKind.OPERATION_KIND_DELETE));
    }
}
