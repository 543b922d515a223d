package io.shardfence.server.http;

import io.shardfence.httpapi.PathTemplate;
import java.util.concurrent.CompletableFuture;

/** A method and a path with their handler. {@link HttpServer#start} lists all routes. */
record Route(String method, PathTemplate path, Access access, Handler handler) {
    /** The least token that a cluster with credentials requires. */
    enum Access {
        PUBLIC,
        READ_ONLY,
        OPERATOR
    }

    /** Runs on the node's event loop, so it must not block. It throws InvalidInputException for bad input. */
    interface Handler {
        /** The future may complete on any thread. */
        CompletableFuture<Response> handleRequest(Request request);
    }
}
