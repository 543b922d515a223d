package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.KnownBugs;
import org.junit.jupiter.api.Test;

class OldBackupBaseTest {
    /** A week of backups to another repository at intervals of five minutes. Each raises the row version. */
    private static final int BACKUP_COUNT = 7 * 24 * 12;

    @Test
    void baseInUseOutlastsManyBackupsWithoutADelete() {
        ScriptedShard shard = new ScriptedShard(0);
        shard.minBaseVersion = 1;
        shard.rowVersion = 1;
        shard.applyDirective();
        shard.writeRow(ScriptedShard.createWrite(1, "key", "value"));
        try (PinnedRows rows = new PinnedRows(shard.state)) {
            assertThat(rows.hasChangesFrom(1)).isTrue();
        }

        shard.rowVersion += BACKUP_COUNT;
        shard.applyDirective();

        try (PinnedRows rows = new PinnedRows(shard.state)) {
            KnownBugs.expectFailure(
                    "aging-4", () -> assertThat(rows.hasChangesFrom(1)).isTrue());
        }
    }
}
