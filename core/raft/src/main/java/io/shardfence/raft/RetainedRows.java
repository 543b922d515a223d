package io.shardfence.raft;

import io.shardfence.protocol.env.KeyValueStore;

/** The state at {@code appliedIndex} of a replica whose log has gone on without it. {@code store} must not be written. */
public record RetainedRows(KeyValueStore store, long appliedIndex) {}
