package io.shardfence.shard.query;

import io.shardfence.shard.backup.BackupContext;
import io.shardfence.shard.request.RequestContext;

/** What the handlers of shard queries on one server share. */
public interface QueryContext extends RequestContext, BackupContext {}
