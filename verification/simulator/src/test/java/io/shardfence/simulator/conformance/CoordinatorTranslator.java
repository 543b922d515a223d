package io.shardfence.simulator.conformance;

import io.shardfence.model.TraceEvent;
import io.shardfence.model.TraceEvent.Kind;
import io.shardfence.protocol.wire.ActionEffects;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.Optional;

/** Translates applied coordinator actions into model events, and their reported effects into expectations. */
final class CoordinatorTranslator {
    private final TraceBuilder trace;
    private final IdTable<String> commands = new IdTable<>(0);
    private final IdTable<String> jobs = new IdTable<>(1);
    private long lastTimeUs;
    private int clock;
    private int chunkCount;
    private int openMoveCount;

    CoordinatorTranslator(TraceBuilder trace, int initialChunkCount) {
        chunkCount = initialChunkCount;
        this.trace = trace;
    }

    void translateAction(long term, CoordinatorAction action, boolean accepted) {
        ActionEffects effects = action.getEffects();
        trace.advanceTerm(term);
        if (term < trace.getCurrentTerm()) {
            // A leader sent a directive before it had applied the entries of earlier terms. The model rejects this.
            trace.addEvent(Kind.BEGIN_TERM, term);
        }
        // Microseconds exceed a Promela int, so the model gets only the direction of each change.
        clock += Long.signum(effects.getTimeUs() - lastTimeUs);
        lastTimeUs = effects.getTimeUs();
        trace.addEvent(Kind.ADVANCE_CLOCK, clock);

        if (accepted) {
            translateAccepted(action, effects);
        }
        addExpectations(effects);
    }

    private void translateAccepted(CoordinatorAction action, ActionEffects effects) {
        switch (action.getKindCase()) {
            // A cluster that is created stopped reports the outcome of its initial stop.
            case INITIALIZE -> effects.getOutcomesList().forEach(stop -> addCommand(Kind.STOP, stop.getId()));
            case OPEN_MOVE -> effects.getOpenedMovesList().forEach(this::addOpenMove);
            case COMMIT_MOVE -> {
                addReceipts(action.getCommitMove());
                boolean endsJob = effects.getJob().getJob().getState() == JobState.JOB_STATE_COMMITTED;
                trace.addEvent(Kind.COMMIT_MOVE, getMove(action.getCommitMove().getMoveId()), toBit(endsJob));
            }
            case ABORT_MOVE ->
                trace.addEvent(
                        Kind.ABORT_MOVE,
                        getMove(action.getAbortMove().getMoveId()),
                        toBit(action.getAbortMove().getDropsCopy() || effects.getDroppedCopyIdsCount() > 0));
            case CLOSE_MOVE ->
                trace.addEvent(Kind.CLOSE_MOVE, getMove(action.getCloseMove().getMoveId()));
            case COMMIT_JOB -> {
                action.getCommitJob().getMovesList().forEach(this::addReceipts);
                trace.addEvent(
                        Kind.COMMIT_JOB, jobs.getIndex(action.getCommitJob().getJob()));
            }
            case SPLIT -> {
                chunkCount *= 2;
                trace.addEvent(Kind.SPLIT, chunkCount);
            }
            case STOP -> addStop(action.getStop().getId(), effects);
            case START -> addStart(action.getStart().getId(), effects);
            case BEGIN_JOB -> addBeginJob(action.getBeginJob(), effects);
            case ABORT ->
                trace.addEvent(
                        Kind.ABORT,
                        commands.getIndex(action.getAbort().getId()),
                        jobs.getIndex(action.getAbort().getAbort().getJob()));
            // Pausing a job aborts its moves, which the model allows at any time.
            case CONFIGURE, DROP_COPY -> addAbortMoves(effects);
            // The model has no state for these.
            case BEGIN_TERM,
                    MARK_CAUGHT_UP,
                    RECORD_STALL,
                    WINDOW,
                    JOB_STEP,
                    RECORD_COPY_RATE,
                    RECORD_TIME,
                    REDEEM_TOKEN,
                    UPDATE_TOPOLOGY -> {}
            case MARK_ROLLBACK, RECOVERY_STEP ->
                throw new IllegalArgumentException("the model's log never loses a committed entry");
            case KIND_NOT_SET -> throw new IllegalArgumentException("action has no kind: " + action);
        }
    }

    private void addOpenMove(CopyRecord move) {
        boolean isNewCopy = !trace.copies.contains(move.getCopyId());
        int copy = trace.copies.getIndex(move.getCopyId());
        getMove(move.getMoveId());
        if (!isNewCopy) {
            trace.addEvent(Kind.OPEN_MOVE, copy);
            return;
        }
        int chunks = 0;
        for (int index = 0; index < move.getBoundsCount(); index += 2) {
            chunks |= trace.toChunkSet(move.getBounds(index), move.getBounds(index + 1), chunkCount);
        }
        int job = move.getJob().isEmpty() ? TraceEvent.NO_JOB : jobs.getIndex(move.getJob());
        trace.addEvent(Kind.OPEN_MOVE_WITH_COPY, chunks, move.getDonor(), move.getRecipient(), job);
    }

    private void addReceipts(CommitMove commit) {
        trace.addEvent(
                Kind.EXPECT_RECEIPTS,
                getMove(commit.getMoveId()),
                commit.getDonorReceipt().getTerm(),
                commit.getDonorReceipt().getFreezePosition(),
                commit.getRecipientReceipt().getTerm(),
                commit.getRecipientReceipt().getFreezePosition());
    }

    private void addStop(String id, ActionEffects effects) {
        if (!isRejected(id, effects)) {
            addCommand(Kind.STOP, id);
        }
    }

    private void addStart(String id, ActionEffects effects) {
        if (!isRejected(id, effects)) {
            findOutcome(id, effects).orElseThrow().getReleasedList().forEach(stop -> addCommand(Kind.RELEASE, stop));
            addCommand(Kind.START, id);
        }
    }

    private void addBeginJob(Command command, ActionEffects effects) {
        if (!effects.hasJob()) {
            return;
        }
        int job = jobs.getIndex(command.getId());
        if (command.hasDrain()) {
            addAbortMoves(effects);
            trace.addEvent(Kind.BEGIN_JOB, job, toBit(false), 0, 0);
            return;
        }
        ChunkRange range = effects.getJob().getChunks();
        int targetShards = command.getReshard().getToList().stream()
                .mapToInt(shard -> 1 << shard)
                .sum();
        trace.addEvent(
                Kind.BEGIN_JOB,
                job,
                toBit(true),
                trace.toChunkSet(range.getStart(), range.getEnd(), chunkCount),
                targetShards);
    }

    private void addAbortMoves(ActionEffects effects) {
        effects.getAbortedMoveIdsList().forEach(id -> trace.addEvent(Kind.ABORT_MOVE, getMove(id), toBit(false)));
        effects.getDroppedCopyIdsList().forEach(id -> trace.addEvent(Kind.DROP_COPY, trace.copies.getIndex(id)));
    }

    private void addExpectations(ActionEffects effects) {
        effects.getAbortedMoveIdsList().forEach(id -> trace.addEvent(Kind.EXPECT_PHASE, getMove(id), TraceEvent.ENDED));
        effects.getCommittedMovesList()
                .forEach(move -> trace.addEvent(Kind.EXPECT_PHASE, getMove(move.getMoveId()), TraceEvent.COMMITTED));
        openMoveCount +=
                effects.getOpenedMovesCount() - effects.getAbortedMoveIdsCount() - effects.getCommittedMovesCount();
        trace.addEvent(Kind.EXPECT_OPEN_MOVE_COUNT, openMoveCount);
        effects.getOutcomesList().stream()
                .filter(reply -> commands.contains(reply.getId()))
                .forEach(reply -> addCommand(toExpectation(reply), reply.getId()));
    }

    private void addCommand(Kind kind, String id) {
        trace.addEvent(kind, commands.getIndex(id));
    }

    private int getMove(long moveId) {
        return trace.moves.getIndex(moveId);
    }

    private static Kind toExpectation(CommandReply reply) {
        return switch (reply.getOutcome().getStatus()) {
            case OUTCOME_STATUS_OK -> Kind.EXPECT_OK;
            case OUTCOME_STATUS_REJECTED -> Kind.EXPECT_REJECTED;
            case OUTCOME_STATUS_TOO_LATE -> Kind.EXPECT_TOO_LATE;
            case OUTCOME_STATUS_NOT_FOUND -> Kind.EXPECT_NOT_FOUND;
            default -> throw new IllegalArgumentException("the model has no outcome for " + reply);
        };
    }

    private static Optional<Outcome> findOutcome(String id, ActionEffects effects) {
        return effects.getOutcomesList().stream()
                .filter(reply -> reply.getId().equals(id))
                .map(CommandReply::getOutcome)
                .findFirst();
    }

    private static boolean isRejected(String id, ActionEffects effects) {
        return findOutcome(id, effects)
                .filter(outcome -> outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED)
                .isPresent();
    }

    private static int toBit(boolean value) {
        return value ? 1 : 0;
    }
}
