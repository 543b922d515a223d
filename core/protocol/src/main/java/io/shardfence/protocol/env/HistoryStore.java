package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.ClusterHistory;

/** A node's durable record of its history. It lies outside the log and the state store, so it outlives their replacement. */
public interface HistoryStore {
    /** Returns the default instance if none was saved. */
    ClusterHistory loadHistory();

    /** Returns once {@code history} is durable. It blocks the caller, which happens once for each history. */
    void saveHistory(ClusterHistory history);
}
