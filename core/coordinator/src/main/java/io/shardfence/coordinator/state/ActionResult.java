package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.CommandReply;
import org.jspecify.annotations.Nullable;

/** Whether an action took effect and, if it is an operator's command, the reply at that moment. */
public record ActionResult(boolean accepted, @Nullable CommandReply reply) {
    private static final ActionResult ACCEPTED = new ActionResult(true, null);
    private static final ActionResult REFUSED = new ActionResult(false, null);

    static ActionResult of(boolean accepted) {
        return accepted ? ACCEPTED : REFUSED;
    }
}
