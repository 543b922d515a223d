package io.shardfence.coordinator.request;

import io.shardfence.protocol.Queries;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;

/** Each class has its own limit on pending requests, so that those which wait cannot keep out the others. */
enum RequestClass {
    /** Each reply may take megabytes, and they are built one at a time. */
    LARGE_QUERY(16),
    QUERY(1_024),
    OTHER_COMMAND(2_048),
    /** These wait for every shard, and so for as long as any is unavailable. */
    STOP_OR_ABORT_WITH_CLEANUP(2_048),
    STOP_OR_ABORT(2_048),
    START(2_048);

    final int maxPendingCount;

    RequestClass(int maxPendingCount) {
        this.maxPendingCount = maxPendingCount;
    }

    static RequestClass classifyRequest(AdminRequest request) {
        Command command = request.getCommand();
        if (command.getStop().getWaitCleanup() || command.getAbort().getWaitCleanup()) {
            return STOP_OR_ABORT_WITH_CLEANUP;
        } else if (command.hasStop() || command.hasAbort()) {
            return STOP_OR_ABORT;
        } else if (command.hasStart()) {
            return START;
        } else if (request.hasCommand() || request.hasStepDown()) {
            return OTHER_COMMAND;
        }
        return Queries.isLarge(request) ? LARGE_QUERY : QUERY;
    }
}
