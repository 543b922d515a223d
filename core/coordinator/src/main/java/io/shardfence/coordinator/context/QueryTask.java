package io.shardfence.coordinator.context;

import io.shardfence.protocol.wire.AdminReply;
import org.jspecify.annotations.Nullable;

/** The work for one query, divided into steps that are short enough to precede a stop. */
public interface QueryTask {
    /** Returns the reply, or null if another step is needed. */
    AdminReply.@Nullable Builder runStep();
}
