package io.shardfence.server.http;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the coordinators, and keeps commands across a restart. Saves and deletions keep their order. */
interface CommandOutbox {
    /** Completes once {@code command} is durable, or cannot be: a full disk must not prevent a recovery. */
    CompletableFuture<Void> saveCommand(Command command);

    void deleteCommand(Command command);

    /** Completes with the first reply that is not retryable. It runs on the event loop. */
    CompletableFuture<AdminReply> sendUntilAnswered(AdminRequest request);
}
