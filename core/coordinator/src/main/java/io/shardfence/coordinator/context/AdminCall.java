package io.shardfence.coordinator.context;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;

/** An operator's request that awaits its answer. */
public interface AdminCall {
    AdminRequest getRequest();

    /** Returns when this node received the request, on its monotonic clock. */
    long getArrivalMs();

    boolean isAnswered();

    /** Answers with the result of {@code task}, whose steps yield to all other work and end with this leader's term. */
    void answerInSteps(QueryTask task);

    /** Sends the answer, unless one was sent before. */
    void reply(AdminReply.Builder reply);
}
