package io.shardfence.cli.hold;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StopCommand;
import java.time.Duration;
import java.util.function.Consumer;

/** A hold that one command places and, however the command ends, releases or tells the user how to release. */
public final class OwnHold implements AutoCloseable {
    private static final Duration STOP_REPLAY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(10);

    private final AdminClient admin;
    private final String stopId;
    private final StopCommand stop;
    private final String releaseCommand;
    private final Consumer<String> notices;
    private boolean stopRecorded;
    private boolean released;

    /** {@code releaseCommand} is the command line that {@code notices} gets if the hold may remain. */
    public OwnHold(
            AdminClient admin, String stopId, StopCommand stop, String releaseCommand, Consumer<String> notices) {
        this.admin = admin;
        this.stopId = stopId;
        this.stop = stop;
        this.releaseCommand = releaseCommand;
        this.notices = notices;
    }

    /** Returns once snapshots are safe, and throws AdminException otherwise. */
    public void placeHold() {
        CommandReply reply = admin.stop(stopId, stop);
        stopRecorded = isRecorded(reply.getOutcome());
        // After a definite refusal, of the stop or of the token, there is no hold to release.
        released = reply.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_OK
                && reply.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
        if (reply.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            throw new AdminException(reply.getOutcome());
        } else if (!reply.getSafeToSnapshot()) {
            throw createBrokenHoldFailure();
        }
    }

    /** Returns the outcome of the hold's release, and throws AdminException unless that proves that it was in effect until now. */
    public Outcome releaseUnbrokenHold() {
        Outcome outcome = admin.releaseStop(getStartId(), stopId).getOutcome();
        released = Outcomes.isRecorded(outcome);
        if (!released) {
            // The stop has taken effect, so even a refused token leaves the command's outcome open.
            throw new AdminException(outcome.toBuilder()
                    .setStatus(OutcomeStatus.OUTCOME_STATUS_RETRYABLE)
                    .build());
        } else if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            throw createBrokenHoldFailure();
        }
        return outcome;
    }

    @Override
    public void close() {
        if (released) {
            return;
        }
        // The interrupt that ended the command must not also end its cleanup.
        boolean interrupted = Thread.interrupted();
        if (!stopRecorded) {
            // A stop that is still on its way would otherwise be applied after the start, and hold for ever.
            stopRecorded = isRecorded(
                    admin.withTimeout(STOP_REPLAY_TIMEOUT).stop(stopId, stop).getOutcome());
        }
        Outcome outcome = admin.withTimeout(CLEANUP_TIMEOUT)
                .releaseStop(getStartId(), stopId)
                .getOutcome();
        released = outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK
                || (stopRecorded && Outcomes.isRecorded(outcome));
        notices.accept(
                released
                        ? "released the hold of stop " + stopId
                        : "the hold of stop " + stopId + " may remain; release it with: " + releaseCommand);
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private String getStartId() {
        return stopId + "-start";
    }

    private static boolean isRecorded(Outcome stopOutcome) {
        return Outcomes.isRecorded(stopOutcome) || stopOutcome.getBlockersCount() > 0;
    }

    private AdminException createBrokenHoldFailure() {
        return new AdminException(Outcomes.createOutcome(
                OutcomeStatus.OUTCOME_STATUS_REJECTED,
                "another start released stop " + stopId + ", so chunks may have moved"));
    }
}
