/**
 * A group's normal operation: the leader and the follower, commits, reads, membership changes, commit witnesses, and
 * the application and retention of entries.
 *
 * <p>The logic thread runs it. It may call {@code context} and {@code log}. It reaches recovery, snapshots and
 * elections only through {@code ReplicationGroup}.
 */
package io.shardfence.raft.replication;
