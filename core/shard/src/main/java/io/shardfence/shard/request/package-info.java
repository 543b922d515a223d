/**
 * Users' reads and writes, from their arrival at a shard's leader to their reply.
 *
 * <p>The logic thread runs it. It may call {@code copy}, for the flow control of writes, and the packages below it.
 */
package io.shardfence.shard.request;
