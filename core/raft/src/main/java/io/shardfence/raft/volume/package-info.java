/**
 * A node's marker of a snapshot window, by which a restored volume snapshot is recognized.
 *
 * <p>The logic thread runs it. It may call {@code host} and the packages below it.
 */
package io.shardfence.raft.volume;
