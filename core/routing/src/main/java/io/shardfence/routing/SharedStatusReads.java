package io.shardfence.routing;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.StatusQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the brief status for any number of callers, with one request in flight. Each read begins after its call. */
final class SharedStatusReads {
    private static final AdminRequest REQUEST = AdminRequest.newBuilder()
            .setStatus(StatusQuery.newBuilder().setBrief(true))
            .build();

    private final AdminRequests admin;
    private List<Consumer<AdminReply>> waiting = new ArrayList<>();
    private long nextTimeoutMs;
    private boolean reading;

    SharedStatusReads(AdminRequests admin) {
        this.admin = admin;
    }

    void readStatus(long timeoutMs, Consumer<AdminReply> callback) {
        waiting.add(callback);
        nextTimeoutMs = Math.max(nextTimeoutMs, timeoutMs);
        if (!reading) {
            sendRequest();
        }
    }

    private void sendRequest() {
        List<Consumer<AdminReply>> callbacks = waiting;
        waiting = new ArrayList<>();
        reading = true;
        admin.sendRequest(REQUEST, nextTimeoutMs, reply -> {
            callbacks.forEach(callback -> callback.accept(reply));
            reading = false;
            if (!waiting.isEmpty()) {
                sendRequest();
            }
        });
        nextTimeoutMs = 0;
    }
}
