package io.shardfence.server.http;

import io.shardfence.httpapi.PathTemplate;
import io.shardfence.transport.auth.Permission;
import java.util.concurrent.CompletableFuture;

/** A method and a path with their handler. {@link HttpServer#start} lists all routes. */
record Route(String method, PathTemplate path, Access access, Handler handler) {
    /** The permission that a cluster with credentials requires. */
    enum Access {
        PUBLIC(Permission.CONNECT),
        READ_ONLY(Permission.MONITOR),
        OPERATOR(Permission.OPERATE),
        ADMIN(Permission.MANAGE_USERS);

        final Permission permission;

        Access(Permission permission) {
            this.permission = permission;
        }
    }

    /** Runs on the node's event loop, so it must not block. It throws InvalidInputException for bad input. */
    interface Handler {
        /** The future may complete on any thread. */
        CompletableFuture<Response> handleRequest(Request request);
    }
}
