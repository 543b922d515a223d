package io.shardfence.shard.copy;

import io.shardfence.shard.context.ServerContext;

/** What the copies of one server share. */
public interface CopyContext extends ServerContext {
    CopyScheduler copyScheduler();
}
