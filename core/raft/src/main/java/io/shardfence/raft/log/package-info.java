/**
 * One replica's log and hard state, and their stored forms. It sends no message and has no timer.
 *
 * <p>The logic thread runs it. It may call only {@code raft}, and reaches its process through {@code LogHost}.
 */
package io.shardfence.raft.log;
