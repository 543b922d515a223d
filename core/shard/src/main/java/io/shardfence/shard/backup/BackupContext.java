package io.shardfence.shard.backup;

import io.shardfence.shard.context.ServerContext;

/** What the backups of one server share. */
public interface BackupContext extends ServerContext {
    BackupWork backupWork();
}
