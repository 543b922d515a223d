/**
 * Consistent views of a key range: a RocksDB snapshot with the changes and deleted ranges that apply on top of it.
 *
 * <p>The writer thread opens and changes views, and the reader and export threads iterate over them. It may call
 * {@code overlay} and {@code database}.
 */
package io.shardfence.storage.rocks.view;
