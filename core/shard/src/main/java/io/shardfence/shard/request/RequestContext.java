package io.shardfence.shard.request;

import io.shardfence.shard.context.ServerContext;

/** What the handlers of clients' requests on one server share. */
public interface RequestContext extends ServerContext {
    ClientReplies replies();
}
