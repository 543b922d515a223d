/**
 * Pre-votes and votes.
 *
 * <p>The logic thread runs it. It may call {@code recovery} and the packages below it.
 */
package io.shardfence.raft.election;
