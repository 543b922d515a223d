package io.shardfence.api.admin;

import io.shardfence.httpapi.AdminRoutes;
import io.shardfence.httpapi.HttpCall;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Queries;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;

/** A call to one of the {@link AdminRoutes}. */
record AdminExchange(AdminRequest request) implements Exchange<AdminReply> {
    @Override
    public HttpCall encodeCall(int timeoutMs) {
        return AdminRoutes.encodeRequest(
                request.toBuilder().setTimeoutMs(timeoutMs).build());
    }

    @Override
    public AdminReply decodeReply(HttpConnector.Response response) {
        int httpStatus = response.status();
        AdminReply reply = AdminRoutes.decodeReply(request, response.body());
        boolean isFailedCheck = httpStatus == 409 && Queries.findCheck(reply).isPresent();
        boolean needsOutcome = (httpStatus != 200 && !isFailedCheck) || reply.hasCommand();
        if (needsOutcome && Outcomes.getOutcome(reply).getStatus() == OutcomeStatus.OUTCOME_STATUS_UNSPECIFIED) {
            throw new InvalidInputException("the response with HTTP status " + httpStatus + " has no outcome");
        }
        return reply.toBuilder().setHistoryId(response.historyId()).build();
    }

    @Override
    public Outcome getOutcome(AdminReply reply) {
        // The recorded outcome of a draining stop is retryable, but the query that read it succeeded.
        return request.hasOutcome() ? reply.getError() : Outcomes.getOutcome(reply);
    }

    @Override
    public AdminReply createFailure(Outcome outcome) {
        return Outcomes.createFailure(request, outcome);
    }

    @Override
    public boolean changesState() {
        return request.hasCommand() || request.hasStepDown() || request.hasRecoverCoordinators();
    }

    @Override
    public boolean isIdempotent() {
        return !request.hasStepDown();
    }
}
