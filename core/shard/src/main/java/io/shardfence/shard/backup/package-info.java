/**
 * A replica's part in a backup: the cut, the storage snapshots that it pins, and their upload.
 *
 * <p>The logic thread runs it. It may call {@code request}, to pause writes, and the packages below it.
 */
package io.shardfence.shard.backup;
