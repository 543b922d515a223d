package io.shardfence.bench;

import io.shardfence.checker.CommandAttempt;
import io.shardfence.checker.History;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AbortCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.recording.Observations;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Sends operator commands until they have a definite outcome, and records every call in the history. */
final class CommandRecorder {
    /** Long enough for an externally injected partition to heal. */
    static final Duration MAX_RETRY_TIME = Duration.ofMinutes(5);

    /** Clients retry by themselves until their timeout, so this delay matters only if one refuses at once. */
    static final Duration RETRY_DELAY = Duration.ofMillis(10);

    static final String HOLD = "bench";
    static final String ID_PREFIX = "bench-";

    private final Function<Command, CommandReply> sender;
    private final History history;
    private final String idPrefix = ID_PREFIX + UUID.randomUUID().toString().substring(0, 8) + "-";
    private final AtomicInteger commandCount = new AtomicInteger();

    /** A command with its definite reply. The times span all retries. */
    record Call(Command command, CommandReply reply, long invokeNs, long completeNs) {
        boolean isOk() {
            return reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK;
        }

        Call requireOk() {
            if (!isOk()) {
                throw new BenchException("command " + command.getId() + " was expected to succeed, but returned "
                        + Protos.formatMessage(reply));
            }
            return this;
        }
    }

    CommandRecorder(Function<Command, CommandReply> sender, History history) {
        this.sender = sender;
        this.history = history;
    }

    Command.Builder createCommand(String kind) {
        return Command.newBuilder()
                .setId(idPrefix + kind + "-" + commandCount.incrementAndGet())
                .setCaller("bench");
    }

    Call sendStop() {
        return sendCommand(createCommand("stop")
                        .setStop(StopCommand.newBuilder().setHold(HOLD))
                        .build())
                .requireOk();
    }

    void releaseStop(Call stop) {
        releaseStop(stop.command().getId());
    }

    void releaseStop(String stopId) {
        sendCommand(createCommand("start")
                        .setStart(StartCommand.newBuilder().setStopId(stopId))
                        .build())
                .requireOk();
    }

    Command createAbort(String job) {
        return createCommand("abort")
                .setAbort(AbortCommand.newBuilder().setJob(job))
                .build();
    }

    /** Throws unless the outcome is ok or too_late. */
    Call sendAbort(Command abort) {
        Call call = sendCommand(abort);
        return call.reply().getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_TOO_LATE ? call : call.requireOk();
    }

    Call sendCommand(Command command) {
        long firstInvokeNs = RunClock.getNowNs();
        while (true) {
            long invokeNs = RunClock.getNowNs();
            CommandReply reply = sender.apply(command);
            long completeNs = RunClock.getNowNs();
            CommandAttempt attempt = Observations.toAnsweredAttempt(command, invokeNs, completeNs, reply);
            history.recordCommand(attempt);
            if (attempt.outcome().isDefinite()) {
                return new Call(command, reply, firstInvokeNs, completeNs);
            }
            if (completeNs - firstInvokeNs > MAX_RETRY_TIME.toNanos()) {
                throw new BenchException("command " + command.getId() + " had no definite outcome after "
                        + MAX_RETRY_TIME.toSeconds() + " s: " + Protos.formatMessage(reply));
            }
            RunClock.sleepFor(RETRY_DELAY);
        }
    }
}
