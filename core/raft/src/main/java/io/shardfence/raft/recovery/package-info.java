/**
 * What makes a start with an old, empty or damaged disk safe: a replica neither votes nor counts until its peers'
 * answers bound what it may have acknowledged before. It also detects logs that have diverged after a rollback of
 * disks.
 *
 * <p>The logic thread runs it. It may call {@code replication} and the packages below it. It reaches snapshots and
 * elections only through {@code RecoveryGroup}.
 */
package io.shardfence.raft.recovery;
