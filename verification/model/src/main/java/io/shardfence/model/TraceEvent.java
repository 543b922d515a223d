package io.shardfence.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One line of a trace. Moves, copies and commands are numbered from 0 and jobs from 1, in order of appearance. Sets of
 * chunks or shards are bit sets, and booleans are 0 or 1.
 */
public record TraceEvent(Kind kind, List<Integer> arguments) {
    /** Values of the {@code phase} of {@link Kind#EXPECT_PHASE}, as in state.pml. */
    public static final int COMMITTED = 2;

    public static final int ENDED = 3;

    /** Values of the {@code phase} of {@link Kind#LIST_MOVE}, as in state.pml. */
    public static final int COPYING = 1;

    public static final int FROZEN = 2;
    public static final int APPLIED = 3;

    public static final int NO_JOB = 0;

    /** Each kind has its name in trace.pml and the names of its arguments. */
    public enum Kind {
        INITIALIZE("Initialize", "shard chunks all_chunks"),
        BEGIN_TERM("BeginTerm", "term"),
        OPEN_MOVE_WITH_COPY("OpenMoveWithCopy", "chunks donor recipient job"),
        OPEN_MOVE("OpenMove", "copy"),
        COMMIT_MOVE("CommitMove", "move ends_job"),
        ABORT_MOVE("AbortMove", "move drops_copy"),
        DROP_COPY("DropCopy", "copy"),
        CLOSE_MOVE("CloseMove", "move"),
        BEGIN_JOB("BeginJob", "job atomic range target_shards"),
        COMMIT_JOB("CommitJob", "job"),
        SPLIT("Split", "chunk_count"),
        STOP("Stop", "command"),
        START("Start", "command"),
        ABORT("Abort", "command job"),
        APPLY_DIRECTIVE("ApplyDirective", "shard term sequence"),
        /** The shard keeps a receipt. The next ApplyDirective has the part of this list that took effect, and the kept moves. */
        DEFER_DIRECTIVE("DeferDirective", "shard term sequence"),
        WRITE("Write", "shard chunk"),
        COPY("Copy", "copy from_cursor to_cursor"),
        PREPARE("Prepare", "move freeze_position"),

        // The arguments of the next Start or ApplyDirective.
        RELEASE("Release", "command"),
        LIST_COPY("ListCopy", "copy"),
        LIST_MOVE("ListMove", "move phase"),

        // What the code observed or reported, which the model's state must confirm.
        ADVANCE_CLOCK("AdvanceClock", "time"),
        EXPECT_RECEIPTS("ExpectReceipts", "move donor_term donor_position recipient_term recipient_position"),
        EXPECT_PHASE("ExpectPhase", "move phase"),
        EXPECT_OPEN_MOVE_COUNT("ExpectOpenMoveCount", "count"),
        EXPECT_SHARD_STATE("ExpectShardState", "shard owned_chunks frozen_chunks"),
        EXPECT_OK("ExpectOk", "command"),
        EXPECT_REJECTED("ExpectRejected", "command"),
        EXPECT_TOO_LATE("ExpectTooLate", "command"),
        EXPECT_NOT_FOUND("ExpectNotFound", "command");

        final String promelaName;
        private final String argumentNames;

        Kind(String promelaName, String argumentNames) {
            this.promelaName = promelaName;
            this.argumentNames = argumentNames;
        }

        List<String> getArgumentNames() {
            return List.of(argumentNames.split(" "));
        }
    }

    public TraceEvent {
        if (arguments.size() != kind.getArgumentNames().size()) {
            throw new IllegalArgumentException(kind + " takes " + kind.getArgumentNames() + ", but got " + arguments);
        }
        arguments = List.copyOf(arguments);
    }

    public static TraceEvent of(Kind kind, int... arguments) {
        return new TraceEvent(kind, Arrays.stream(arguments).boxed().toList());
    }

    public int getArgument(String name) {
        return arguments.get(kind.getArgumentNames().indexOf(name));
    }

    public TraceEvent withArgument(String name, int value) {
        List<Integer> changed = new ArrayList<>(arguments);
        changed.set(kind.getArgumentNames().indexOf(name), value);
        return new TraceEvent(kind, changed);
    }

    @Override
    public String toString() {
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> " " + kind.getArgumentNames().get(index) + "=" + arguments.get(index))
                .collect(Collectors.joining("", kind.promelaName, ""));
    }
}
