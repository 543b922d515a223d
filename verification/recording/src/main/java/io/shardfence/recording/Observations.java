package io.shardfence.recording;

import io.shardfence.checker.CommandAttempt;
import io.shardfence.checker.CommandOutcome;
import io.shardfence.checker.CommittedChange;
import io.shardfence.checker.JobObservation;
import io.shardfence.checker.MapObservation;
import io.shardfence.checker.OperationResult;
import io.shardfence.checker.OperationType;
import io.shardfence.checker.OperatorCommand;
import io.shardfence.checker.OwnedRange;
import io.shardfence.checker.PositionRange;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.Topology;
import java.util.List;

/** Converts between the protocol's messages and the types of the history checker, which is independent of them. */
public final class Observations {
    private Observations() {}

    public static OperationKind toOperationKind(OperationType type) {
        return switch (type) {
            case GET, FINAL_GET, SNAPSHOT_GET -> OperationKind.OPERATION_KIND_GET;
            case EXISTS -> OperationKind.OPERATION_KIND_EXISTS;
            case SET -> OperationKind.OPERATION_KIND_SET;
            case SET_IF_ABSENT -> OperationKind.OPERATION_KIND_SET_IF_ABSENT;
            case SET_IF_PRESENT -> OperationKind.OPERATION_KIND_SET_IF_PRESENT;
            case DELETE -> OperationKind.OPERATION_KIND_DELETE;
        };
    }

    public static OperationResult toOperationResult(DataResult result) {
        return switch (result.status()) {
            case OK -> OperationResult.OK;
            case NO_MATCH -> OperationResult.NO_MATCH;
            case UNKNOWN -> OperationResult.UNKNOWN;
            case UNAVAILABLE, OVERLOADED, INVALID, HISTORY_CHANGED -> OperationResult.FAILED;
        };
    }

    public static CommandAttempt toAnsweredAttempt(
            Command command, long invokeNs, long completeNs, CommandReply reply) {
        return new CommandAttempt(
                toOperatorCommand(command),
                invokeNs,
                completeNs,
                toCommandOutcome(reply.getOutcome()),
                reply.getSafeToSnapshot());
    }

    public static CommandAttempt toUnansweredAttempt(Command command, long invokeNs, long completeNs) {
        return new CommandAttempt(toOperatorCommand(command), invokeNs, completeNs, CommandOutcome.RETRYABLE, false);
    }

    public static JobObservation.State toJobState(JobState state) {
        return JobObservation.State.valueOf(state.name().replace("JOB_STATE_", ""));
    }

    public static CommittedChange toCommittedChange(OwnershipChange change) {
        return new CommittedChange(
                change.getMapVersion(),
                change.getTimeUs(),
                new PositionRange(change.getStart(), change.getEnd()),
                change.getFrom(),
                change.getTo(),
                change.getJob());
    }

    public static MapObservation toInitialMap(Topology topology) {
        ChunkSpace chunks = new ChunkSpace(topology.getChunkCount());
        List<OwnedRange> ranges = topology.getShardsList().stream()
                .filter(shard -> shard.getInitialChunks().getStart()
                        < shard.getInitialChunks().getEnd())
                .map(shard -> new OwnedRange(toPositionRange(chunks, shard.getInitialChunks()), shard.getId()))
                .toList();
        return new MapObservation(0, ranges);
    }

    public static List<PositionRange> toPositionRanges(ChunkSpace chunks, List<ChunkRange> ranges) {
        return ranges.stream().map(range -> toPositionRange(chunks, range)).toList();
    }

    public static PositionRange toPositionRange(ChunkSpace chunks, ChunkRange range) {
        return new PositionRange(chunks.getFirstPosition(range.getStart()), chunks.getLastPosition(range.getEnd() - 1));
    }

    private static OperatorCommand toOperatorCommand(Command command) {
        OperatorCommand.Kind kind = switch (command.getKindCase()) {
            case STOP -> OperatorCommand.Kind.STOP;
            case START -> OperatorCommand.Kind.START;
            case RESHARD -> OperatorCommand.Kind.RESHARD;
            case DRAIN -> OperatorCommand.Kind.DRAIN;
            case ABORT -> OperatorCommand.Kind.ABORT;
            default -> OperatorCommand.Kind.OTHER;
        };
        String hold = command.hasStop()
                ? command.getStop().getHold()
                : command.getStart().getHold();
        if (hold.isEmpty() && (command.hasStop() || command.getStart().getAll())) {
            hold = OperatorCommand.DEFAULT_HOLD;
        }
        String target = command.hasAbort()
                ? command.getAbort().getJob()
                : command.getStart().getStopId();
        return new OperatorCommand(command.getId(), kind, hold, target, Protos.formatMessage(command));
    }

    private static CommandOutcome toCommandOutcome(Outcome outcome) {
        if (outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
            return CommandOutcome.RETRYABLE;
        }
        return new CommandOutcome(
                CommandOutcome.Status.valueOf(outcome.getStatus().name().replace("OUTCOME_STATUS_", "")),
                outcome.getTimeUs(),
                outcome.hasMapVersion() ? outcome.getMapVersion() : CommandOutcome.NO_MAP_VERSION,
                List.copyOf(outcome.getReleasedList()),
                Protos.formatMessage(outcome));
    }
}
