/**
 * Both ends of the copies that bring a chunk's rows from a donor shard to a recipient, and their flow control.
 *
 * <p>The logic thread runs it. It may call {@code context} and {@code state}.
 */
package io.shardfence.shard.copy;
