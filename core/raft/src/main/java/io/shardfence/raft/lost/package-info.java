/**
 * Runs {@code recover --lost-nodes} on the logic thread of any node: it surveys the survivors, decides how each group goes on, and
 * orders that. It may call {@code RaftHost}.
 */
@NullMarked
package io.shardfence.raft.lost;

import org.jspecify.annotations.NullMarked;
