/**
 * The writes that RocksDB does not have yet, and the row cache. A read consults them first, so that a write need not
 * wait for RocksDB.
 *
 * <p>The logic thread changes it, and hands committed batches to the writer thread. It may call {@code database}.
 */
package io.shardfence.storage.rocks.overlay;
