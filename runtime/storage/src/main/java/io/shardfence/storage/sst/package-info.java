/**
 * Encodes and decodes RocksDB's block-based table format, so that a table file costs one native call for each block instead of several
 * for each row. It uses no other package of this module. An instance belongs to one thread. See journal/decisions/table-encoder.md.
 */
package io.shardfence.storage.sst;
