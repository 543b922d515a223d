package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.Map;

/** Converts between the outcomes of backup commands and the responses of their routes. */
final class BackupResponses {
    private BackupResponses() {}

    /** The HTTP status is not 503, because that makes the caller poll. */
    static Response createUnknownOutcome(String reason) {
        return Response.createError(
                409,
                OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                "the operation has ended, perhaps after taking effect in part or in full, and a new id repeats it: "
                        + reason);
    }

    static Response createFailure(Outcome outcome) {
        return createFailure(
                outcome, ErrorReply.newBuilder().setOutcome(outcome).build());
    }

    /** Returns the final response for an {@code outcome} that is not OK. {@code body} contains that outcome. */
    static Response createFailure(Outcome outcome, Object body) {
        return switch (outcome.getStatus()) {
            case OUTCOME_STATUS_RETRYABLE -> createUnknownOutcome(outcome.getReason());
            // `invalid` would say that nothing was recorded, but the id is used.
            case OUTCOME_STATUS_INVALID ->
                Response.createError(OutcomeStatus.OUTCOME_STATUS_REJECTED, outcome.getReason());
            default -> Response.createJson(HttpApi.getHttpStatus(outcome.getStatus()), body);
        };
    }

    /** Returns the response for {@code job}, whose command has ended on this node with {@code failure}. Only a 503 is not final. */
    static Response describeJob(Job job, Response failure) {
        if (job.hasFailure()) {
            return createFailure(job.getFailure());
        } else if (job.hasEndTimeUs() && !job.hasResult()) {
            return createFailure(Outcomes.createRejected("job " + job.getId() + " was aborted"));
        }
        Map<?, ?> body = Json.parseObject(failure.body());
        String reason = readOutcome(body).getReason();
        // A command that has read the result may refuse it: the backup has a defect, or is missing from the repository.
        boolean refusesResult = body.containsKey("job")
                || (job.getKind().equals("backup")
                        && reason.contains(job.getResult().getBackup().getBackup()));
        if (job.hasResult() && refusesResult) {
            return failure;
        }
        return Response.createError(
                OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                "job " + job.getId() + (job.hasResult() ? " has committed" : " is running")
                        + "; send the same request again, to any node. This node could not report the job: " + reason);
    }

    /** Returns the response for a schedule that is set, although its command has ended on this node with {@code failure}. */
    static Response describeSchedule(CommandReply recorded, Response failure) {
        Map<?, ?> body = Json.parseObject(failure.body());
        // The command that set the schedule reports the failure of the first backup, in a reply with its id or as an
        // unknown outcome.
        return body.containsKey("id") || readOutcome(body).getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE
                ? failure
                : Response.createJson(200, recorded);
    }

    /** Gives the reply to an outcome query of an operation's own id the outcome of its response, in place of the OK of recording that. */
    static AdminReply decodeOutcome(AdminRequest request, AdminReply reply) {
        Outcome recorded = reply.getCommand().getOutcome();
        if (!request.hasOutcome() || !recorded.hasBackupOperationResponse()) {
            return reply;
        }
        Outcome outcome = readOutcome(
                Json.parseObject(recorded.getBackupOperationResponse().getBody().getBytes(UTF_8)));
        AdminReply.Builder decoded = reply.toBuilder();
        decoded.getCommandBuilder().setOutcome(recorded.toBuilder().mergeFrom(outcome));
        return decoded.build();
    }

    private static Outcome readOutcome(Map<?, ?> body) {
        return body.get("outcome") instanceof Map<?, ?> fields
                ? ProtoBinder.LENIENT.bindFields(fields, Outcome.newBuilder()).build()
                : Outcome.getDefaultInstance();
    }
}
