package io.shardfence.httpapi;

import java.util.List;
import java.util.Locale;

/** The routes that run a backup command on the node that receives the request. A field is named after its option. */
public enum BackupOperation {
    BACKUP("/v1/backups", "repository", "full hold max_pause_ms new_repository unencrypted"),
    BACKUP_LIST("/v1/backups/list", "repository", ""),
    BACKUP_MERGE("/v1/backups/merge", "repository", "all"),
    BACKUP_PRUNE("/v1/backups/prune", "repository", "keep keep_within_ms keep_daily keep_monthly keep_yearly"),
    BACKUP_SCHEDULE(
            "/v1/backups/schedule",
            "",
            "repository every_ms off hold max_pause_ms new_repository unencrypted keep keep_within_ms keep_daily keep_monthly keep_yearly"),
    VERIFY("/v1/backups/verify", "repository", "backup quick new"),
    RESTORE("/v1/restore", "repository", "backup as_of unpinned"),
    RESTORE_DISCARD("/v1/restore/discard", "", "repository"),

    EXPORT("/v1/export", "file", "repository backup as_of since_backup key key_base64 keys_file prefix range"),
    IMPORT("/v1/import", "file", "overwrite");

    private final String path;
    private final String requiredFields;
    private final String optionalFields;

    BackupOperation(String path, String requiredFields, String optionalFields) {
        this.path = path;
        this.requiredFields = "id " + requiredFields;
        this.optionalFields = "timeout_ms " + optionalFields;
    }

    /** Returns whether the command takes an id, under which any node can repeat it without a second effect. */
    public boolean isJob() {
        return this == BACKUP
                || this == BACKUP_MERGE
                || this == BACKUP_PRUNE
                || this == BACKUP_SCHEDULE
                || this == VERIFY;
    }

    /** Returns whether the command itself moves rows, so that it must end when its node leaves the cluster. */
    public boolean movesRows() {
        return !isJob() && this != BACKUP_LIST;
    }

    public PathTemplate getPath() {
        return new PathTemplate(path);
    }

    public String getOperationId() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the command, and the subcommand or option that selects the operation. */
    public List<String> getCommand() {
        return List.of(getOperationId().replace("restore_", "restore_--").split("_"));
    }

    public List<String> getRequiredFields() {
        return List.of(requiredFields.split(" "));
    }

    public List<String> getFields() {
        return List.of((requiredFields + " " + optionalFields).split(" +"));
    }
}
