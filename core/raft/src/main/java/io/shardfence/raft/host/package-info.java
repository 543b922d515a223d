/**
 * The entry point. {@code RaftHost} owns the replicas of a process and dispatches their messages, and {@code
 * RaftGroup} connects the components of one replica.
 *
 * <p>The logic thread runs it. It may call every package of the module except {@code volume}.
 */
package io.shardfence.raft.host;
