package io.shardfence.simulator.conformance;

import io.shardfence.model.TraceEvent;
import io.shardfence.model.TraceEvent.Kind;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Translates applied shard entries into model events. */
final class ShardTranslator {
    private final TraceBuilder trace;
    private final Map<Long, CopyCursor> cursors = new HashMap<>();
    private final Set<Long> preparedMoveIds = new HashSet<>();

    ShardTranslator(TraceBuilder trace) {
        this.trace = trace;
    }

    /** {@code state} is the state after {@code entry}, whose writes changed rows in {@code changedChunks}. */
    void translateEntry(ShardState state, ShardEntry entry, boolean accepted, List<Integer> changedChunks) {
        changedChunks.forEach(chunk -> trace.addEvent(
                Kind.WRITE,
                state.getShard(),
                trace.getFirstBit(chunk, state.getSpace().chunkCount())));
        if (entry.hasDirective() && accepted) {
            translateDirective(state, entry.getDirective());
        } else if (entry.hasCopy()) {
            translateCopyRequest(state, entry.getCopy(), accepted);
        }
    }

    private void translateDirective(ShardState state, Directive directive) {
        trace.advanceTerm(directive.getTerm());
        directive.getCopiesList().forEach(this::listCopy);
        if (state.getCopies().getAll().stream().anyMatch(Copy::awaitsAbortConfirmation)) {
            trace.addEvent(Kind.DEFER_DIRECTIVE, state.getShard(), directive.getTerm(), directive.getSequence());
            state.getCopies().getAll().forEach(copy -> listCopy(copy.getDirective()));
        }
        trace.addEvent(Kind.APPLY_DIRECTIVE, state.getShard(), directive.getTerm(), directive.getSequence());

        int chunkCount = state.getSpace().chunkCount();
        int ownedChunks = state.getOwnership().getOwnedExtents(0, chunkCount).stream()
                .mapToInt(extent -> trace.toChunkSet(extent.start(), extent.end(), chunkCount))
                .sum();
        int frozenChunks = state.getCopies().getAll().stream()
                .filter(Copy::isFrozen)
                .flatMap(copy -> copy.getRanges().stream())
                .mapToInt(range -> trace.toChunkSet(range.getStart(), range.getEnd(), chunkCount))
                .sum();
        trace.addEvent(Kind.EXPECT_SHARD_STATE, state.getShard(), ownedChunks, frozenChunks);
    }

    private void listCopy(CopyDirective listed) {
        if (listed.getPhase() != MovePhase.MOVE_PHASE_COMMITTED) {
            trace.addEvent(Kind.LIST_COPY, trace.copies.getIndex(listed.getCopyId()));
        }
        if (listed.getMoveId() != 0) {
            trace.addEvent(Kind.LIST_MOVE, trace.moves.getIndex(listed.getMoveId()), toModelPhase(listed));
        }
    }

    private void translateCopyRequest(ShardState state, CopyRequest request, boolean accepted) {
        Copy copy = state.getCopies().findById(request.getCopyId());
        if (copy == null) {
            return;
        }
        // A request whose batch is applied may still be refused for its Prepare, so the cursor tells, not `accepted`.
        CopyCursor previousCursor = cursors.put(copy.getId(), copy.getCursor());
        CopyBatch batch = request.getBatch();
        // The model has no step for a batch that leaves the initial scan incomplete.
        if (copy.getCursor().getScanComplete() && !copy.getCursor().equals(previousCursor)) {
            int copyIndex = trace.copies.getIndex(copy.getId());
            trace.addEvent(Kind.COPY, copyIndex, toModelCursor(batch.getFrom()), toModelCursor(copy.getCursor()));
        }
        long moveId = request.getPrepare().getMoveId();
        if (accepted && request.hasPrepare() && preparedMoveIds.add(moveId)) {
            trace.addEvent(
                    Kind.PREPARE,
                    trace.moves.getIndex(moveId),
                    request.getPrepare().getFreezePosition());
        }
    }

    private static long toModelCursor(CopyCursor cursor) {
        return cursor.getScanComplete() ? 1 + cursor.getChangeCount() : 0;
    }

    private static int toModelPhase(CopyDirective listed) {
        return switch (listed.getPhase()) {
            case MOVE_PHASE_COPY -> TraceEvent.COPYING;
            case MOVE_PHASE_FREEZE -> TraceEvent.FROZEN;
            case MOVE_PHASE_COMMITTED -> TraceEvent.APPLIED;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown phase in " + listed);
        };
    }
}
