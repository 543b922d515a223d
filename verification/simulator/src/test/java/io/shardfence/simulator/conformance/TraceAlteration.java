package io.shardfence.simulator.conformance;

import io.shardfence.model.TraceEvent;
import io.shardfence.model.TraceEvent.Kind;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** A change to a valid trace that stands for a bug in the code. It applies at the first event of one kind. */
enum TraceAlteration {
    COMMIT_WITHOUT_PREPARE(Kind.COMMIT_MOVE, (events, index) -> {
        int move = events.get(index).getArgument("move");
        events.removeIf(event -> event.kind() == Kind.PREPARE && event.getArgument("move") == move);
    }),
    COMMIT_WITH_RECEIPTS_OF_EARLIER_TERM(
            Kind.COMMIT_MOVE, (events, index) -> events.add(index, TraceEvent.of(Kind.BEGIN_TERM, 1_000_000))),
    COMMIT_AFTER_STOP(Kind.COMMIT_MOVE, (events, index) -> events.add(index, TraceEvent.of(Kind.STOP, 500))),
    COMMIT_TWICE(Kind.COMMIT_MOVE, (events, index) -> events.add(index, events.get(index))),
    CLOSE_BEFORE_APPLY(
            Kind.COMMIT_MOVE,
            (events, index) -> events.add(
                    index + 1, TraceEvent.of(Kind.CLOSE_MOVE, events.get(index).getArgument("move")))),
    JOB_COMMIT_AFTER_ABORT(
            Kind.COMMIT_JOB,
            (events, index) -> events.add(
                    index, TraceEvent.of(Kind.ABORT, 500, events.get(index).getArgument("job")))),
    SPLIT_AFTER_STOP(Kind.SPLIT, (events, index) -> events.add(index, TraceEvent.of(Kind.STOP, 500))),
    SPLIT_BEFORE_CLOSE(Kind.COMMIT_MOVE, (events, index) -> events.add(index + 1, TraceEvent.of(Kind.SPLIT, 2))),
    STOP_RUNS_TWICE(Kind.STOP, (events, index) -> events.add(index, events.get(index))),
    WRITE_ON_OTHER_SHARD(Kind.WRITE, (events, index) -> addToArgument(events, index, "shard", 1)),
    BATCH_WITH_GAP(Kind.COPY, (events, index) -> addToArgument(events, index, "from_cursor", 1)),
    PREPARE_AT_OTHER_POSITION(Kind.PREPARE, (events, index) -> addToArgument(events, index, "freeze_position", 1)),
    DIRECTIVE_OMITS_MOVE(Kind.LIST_MOVE, (events, index) -> events.remove(index)) {
        /** Once a move has ended, which ExpectPhase records, the leader issues its copy alone, so the altered list is valid. */
        @Override
        boolean isFaultAfter(List<Kind> earlierKinds) {
            return !earlierKinds.contains(Kind.EXPECT_PHASE);
        }
    };

    private final Kind kind;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    private final ObjIntConsumer<List<TraceEvent>> change;

    TraceAlteration(Kind kind, ObjIntConsumer<List<TraceEvent>> change) {
        this.kind = kind;
        this.change = change;
    }

    /** Returns false if {@code events} has no event to alter. */
    boolean applyTo(List<TraceEvent> events) {
        List<Kind> kinds = events.stream().map(TraceEvent::kind).toList();
        int index = kinds.indexOf(kind);
        if (index < 0 || !isFaultAfter(kinds.subList(0, index))) {
            return false;
        }
        change.accept(events, index);
        return true;
    }

    boolean isFaultAfter(List<Kind> earlierKinds) {
        return true;
    }

    private static void addToArgument(List<TraceEvent> events, int index, String name, int delta) {
        TraceEvent event = events.get(index);
        events.set(index, event.withArgument(name, event.getArgument(name) + delta));
    }
}
