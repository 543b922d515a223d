/**
 * A shard's replicated state machine: rows, chunk ownership, copies, and the records that deduplicate writes. Its
 * result must be the same on every replica, so it depends only on the log entries and the store.
 *
 * <p>The logic thread runs it. It calls no other package of the module, and neither Raft nor the network.
 */
package io.shardfence.shard.state;
