package io.shardfence.shard.load;

import io.shardfence.shard.copy.CopyContext;

/** What the loads of one server share. */
public interface LoadContext extends CopyContext {
    TableBuilds tableBuilds();
}
