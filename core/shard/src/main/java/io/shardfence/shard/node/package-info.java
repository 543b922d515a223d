/**
 * The entry point. {@code ServerNode} dispatches a server's messages, and {@code ShardReplica} connects the
 * components of one replica. The reports to the coordinator are also here.
 *
 * <p>The logic thread runs it. It may call every package of the module.
 */
package io.shardfence.shard.node;
