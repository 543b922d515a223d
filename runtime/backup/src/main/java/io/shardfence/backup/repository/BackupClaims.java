package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.ClaimBackup;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps two cuts from uploading under one backup id. Each writes a file of its own before it lists those of all, so of two concurrent
 * claims at most one succeeds, without a conditional write.
 */
public final class BackupClaims {
    /** An interrupted write can leave a temporary file with another name. */
    private static final Pattern CLAIM_NAME = Pattern.compile("[0-9a-f]{16}");

    private BackupClaims() {}

    /** Throws {@link AdminException} with {@code id_conflict} if another cut has claimed the backup. A cut may repeat its claim. */
    public static void claimBackup(Repository repository, ClaimBackup claim) throws IOException {
        String directory = Catalog.getDataDirectory(claim.getBackupId()) + "/claims";
        String name = HexFormat.of().toHexDigits(claim.getCutId());
        repository.store.writeFile(directory + "/" + name, ByteString.copyFromUtf8(name));
        if (repository.store.listDirectories(List.of(directory)).get(0).stream()
                .anyMatch(file -> !file.equals(name) && CLAIM_NAME.matcher(file).matches())) {
            throw new AdminException(Outcomes.createOutcome(
                    OutcomeStatus.OUTCOME_STATUS_ID_CONFLICT,
                    "backup " + claim.getBackupId() + " has uploads of a cut that the coordinators' log has lost"));
        }
    }
}
