/**
 * The rebuild of a replica from a peer's table files, when the log no longer has the entries that it lacks or its
 * state is damaged. The state store and the transfer module move the bytes on their own threads.
 *
 * <p>The logic thread runs it. It may call {@code recovery} and the packages below it.
 */
package io.shardfence.raft.snapshot;
