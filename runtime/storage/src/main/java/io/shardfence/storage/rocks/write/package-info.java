/**
 * The application of committed batches and ingestions to RocksDB, in order, and the flushes that make them durable.
 *
 * <p>The writer thread runs it. It may call {@code view} and {@code monitor}, and the packages below them.
 */
package io.shardfence.storage.rocks.write;
