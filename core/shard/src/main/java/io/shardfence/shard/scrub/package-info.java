/**
 * The comparison of a shard's replicas by digests, in the periodic scrub and before a new replica votes.
 *
 * <p>The logic thread runs it. It may call {@code context} and {@code state}.
 */
package io.shardfence.shard.scrub;
