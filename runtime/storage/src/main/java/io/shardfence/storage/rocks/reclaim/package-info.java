/**
 * The release of the disk space of deleted rows, and the merging of small files.
 *
 * <p>The reclaim and compaction threads run it. It may call {@code write} and the packages below it.
 */
package io.shardfence.storage.rocks.reclaim;
