package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Writes rows under a restore's fence, and proves that no shard has lost those writes. See journal/bugs/rollback-during-restore.md. */
final class FencedWrites {
    private FencedWrites() {}

    interface Writer {
        /** Every write must be made through {@code client}. */
        void writeRows(ShardfenceClient client) throws IOException, InterruptedException;
    }

    /** Returns the token with which the restore may be ended. Throws {@code retryable} if a shard has lost a write. */
    static long writeAndConfirm(AdminClient admin, ShardfenceClient client, long token, Writer writer)
            throws IOException, InterruptedException {
        try (ShardfenceClient fencedClient = client.connectForRestore(token)) {
            EntryCheck entryCheck = new EntryCheck(fencedClient);
            writer.writeRows(fencedClient);
            long finalToken;
            try {
                // No copy of the disks from before the last write has this token, so a rollback to one after the check
                // makes the end of the restore fail.
                finalToken = replaceToken(
                        admin, admin.getStatus().getRestore(), token, RestoreStage.RESTORE_STAGE_UNSPECIFIED);
            } catch (AdminException e) {
                throw Failures.createRestoreInterruption(e.getOutcome());
            }
            entryCheck.run();
            return finalToken;
        }
    }

    /** Returns the new token, once every shard refuses the earlier ones. Throws {@code rejected} unless the current one is {@code expectedToken}. */
    static long replaceToken(AdminClient admin, RestoreRecord latest, long expectedToken, RestoreStage stage) {
        int skippedVersionCount = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
        Command.Builder begin = Command.newBuilder().setId("restore-token-" + UUID.randomUUID());
        begin.getBeginRestoreBuilder()
                .setBackup(latest.getBackup())
                .setSource(latest.getSource())
                .setRestoreId(latest.getRestoreId())
                .setExpectedVersion(expectedToken)
                .setSkippedVersionCount(skippedVersionCount);
        if (stage != RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
            begin.getBeginRestoreBuilder().setStage(stage);
        }
        Failures.requireOk(admin.executeCommand(begin.build()).getOutcome());
        return expectedToken + 1 + skippedVersionCount;
    }
}
