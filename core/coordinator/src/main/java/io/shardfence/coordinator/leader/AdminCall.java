package io.shardfence.coordinator.leader;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;

/** An operator's request that awaits its answer. */
public interface AdminCall {
    AdminRequest getRequest();

    boolean isAnswered();

    /** Sends the answer, unless one was sent before. */
    void reply(AdminReply.Builder reply);
}
