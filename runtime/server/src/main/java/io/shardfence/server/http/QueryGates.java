package io.shardfence.server.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Small and large queries wait and are encoded apart, so that a status never waits for pages. Commands pass neither. */
record QueryGates(QueryGate small, QueryGate large) {
    private static final int MAX_RUNNING_SMALL_COUNT = 64;

    /** One is encoded while the coordinator builds the next. */
    private static final int MAX_RUNNING_LARGE_COUNT = 2;

    static QueryGates create(EventExecutor eventLoop, Supplier<Executor> encoders, HttpConnections connections) {
        return new QueryGates(
                new QueryGate(eventLoop, encoders.get(), MAX_RUNNING_SMALL_COUNT, () -> true),
                new QueryGate(eventLoop, encoders.get(), MAX_RUNNING_LARGE_COUNT, connections::makeRoomForLargeQuery));
    }
}
