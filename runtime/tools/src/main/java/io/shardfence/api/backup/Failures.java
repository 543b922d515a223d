package io.shardfence.api.backup;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceException;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ResultCode;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Backups fail with the same outcomes as the operator's other commands. */
public final class Failures {
    private Failures() {}

    public static AdminException createRejected(String reason) {
        return createFailure(OutcomeStatus.OUTCOME_STATUS_REJECTED, reason);
    }

    public static AdminException createRetryable(String reason) {
        return createFailure(OutcomeStatus.OUTCOME_STATUS_RETRYABLE, reason);
    }

    /** For a failed request of a restore that has begun. A refusal would say that the restore had no effect. */
    public static AdminException createRestoreInterruption(Outcome cause) {
        return new AdminException(cause.toBuilder()
                .setStatus(OutcomeStatus.OUTCOME_STATUS_RETRYABLE)
                .setReason("the restore may be unfinished, so repeat it: " + cause.getReason())
                .build());
    }

    public static void requireOk(Outcome outcome) {
        if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            throw new AdminException(outcome);
        }
    }

    /** Reports a failed request as {@code retryable}, unless its range has lost rows or the caller's role may not send it. */
    public static <T> T awaitResult(Future<T> request, String action) throws InterruptedException {
        try {
            return request.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof ShardfenceException failure) {
                requireCompleteRange(String.valueOf(failure.getMessage()));
                requirePermittedRole(String.valueOf(failure.getMessage()));
            }
            throw createRetryable("cannot " + action + ": " + e.getCause());
        }
    }

    /** Returns OK or NO_MATCH, and reports any failure as {@link #awaitResult} does. */
    static DataResult awaitDefiniteResult(Future<DataResult> operation) throws InterruptedException {
        DataResult result = awaitResult(operation, "read or write rows");
        if (result.isFailure()) {
            requireCompleteRange(result.reason());
            throw createRetryable(result.reason());
        }
        return result;
    }

    /** No repetition helps before {@code repair accept-loss}. The client's status is UNAVAILABLE, so only {@code reason} shows the cause. */
    private static void requireCompleteRange(String reason) {
        if (reason.contains(Disputes.describeRefusal(ResultCode.RESULT_CODE_INCOMPLETE_RANGE))) {
            throw createRejected(reason);
        }
    }

    /** A user's role never changes, so no repetition helps. */
    static void requirePermittedRole(String reason) {
        if (Users.isRoleRefusal(reason)) {
            throw createRejected(reason);
        }
    }

    private static AdminException createFailure(OutcomeStatus status, String reason) {
        return new AdminException(Outcomes.createOutcome(status, reason));
    }
}
