/**
 * The RocksDB instance: its options, table files, manifest checks and errors, and the store's thread pools.
 *
 * <p>Any of the store's threads may use it, unless a class says otherwise. It calls no other package of the store.
 */
package io.shardfence.storage.rocks.database;
