/**
 * The loads of restores and imports: a shard's leader has table files built from a repository, and stages them as a
 * copy.
 *
 * <p>The logic thread runs it. It may call {@code copy} and the packages below it.
 */
package io.shardfence.shard.load;
