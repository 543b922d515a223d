/**
 * The reads that concern a whole shard: its chunks, key scans, snapshot pages and salvage.
 *
 * <p>The logic thread runs it. It may call {@code backup} and the packages below it.
 */
package io.shardfence.shard.query;
