/**
 * The state store on RocksDB. {@code RocksStateStore} is the entry point, and connects the subpackages.
 *
 * <p>The logic thread calls it, and hands every write and every read that may wait for the disk to the threads of
 * {@code StoreThreads}. It may call every subpackage.
 */
package io.shardfence.storage.rocks;
