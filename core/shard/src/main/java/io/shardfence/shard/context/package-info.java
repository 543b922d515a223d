/**
 * What the shard replicas of one server share, and a leader's pending proposals.
 *
 * <p>The logic thread runs it. It may call {@code state}.
 */
package io.shardfence.shard.context;
