/**
 * Samples of the database and the disk, from which flushes, compactions and the deletion of files are paced.
 *
 * <p>The monitor thread runs it. It may call {@code database}.
 */
package io.shardfence.storage.rocks.monitor;
