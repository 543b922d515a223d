package io.shardfence.checker;

import static io.shardfence.checker.HistoryScript.HIGH;
import static io.shardfence.checker.HistoryScript.LOW;
import static io.shardfence.checker.HistoryScript.LOW_A;
import static io.shardfence.checker.HistoryScript.LOW_B;
import static io.shardfence.checker.OperationResult.FAILED;
import static io.shardfence.checker.OperationResult.NO_MATCH;
import static io.shardfence.checker.OperationResult.OK;
import static io.shardfence.checker.OperationResult.UNKNOWN;
import static io.shardfence.checker.OperationType.DELETE;
import static io.shardfence.checker.OperationType.FINAL_GET;
import static io.shardfence.checker.OperationType.GET;
import static io.shardfence.checker.OperationType.SET;
import static io.shardfence.checker.OperationType.SET_IF_ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DataHistoryTest {
    private static final int KEY = 5;

    private final HistoryScript script = new HistoryScript();

    @BeforeEach
    void writeFirstValue() {
        script.executeOperation(SET, KEY, 1, OK);
    }

    @Test
    void rejectsStaleRead() {
        script.executeOperation(SET, KEY, 2, OK);
        script.executeOperation(GET, KEY, 1, OK);
        script.assertBroken(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsNotFoundForExistingRow() {
        script.executeOperation(GET, KEY, 0, NO_MATCH);
        script.assertBroken(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsCorruptValue() {
        script.executeOperation(GET, KEY, OperationLog.CORRUPT_VALUE, OK);
        script.assertBroken(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsAppliedWriteThatWasRefused() {
        script.executeOperation(SET, KEY, 2, FAILED);
        script.executeOperation(GET, KEY, 2, OK);
        script.assertBroken(Promise.LINEARIZABILITY);
    }

    @Test
    void acceptsUnknownWriteAppliedLateButNotTwice() {
        script.executeOperation(SET, KEY, 2, UNKNOWN);
        script.executeOperation(SET, KEY, 3, OK);
        script.executeOperation(GET, KEY, 2, OK);
        script.executeOperation(SET, KEY, 4, OK);
        script.assertBroken();
        script.executeOperation(GET, KEY, 2, OK);
        script.assertBroken(Promise.LINEARIZABILITY);
    }

    @Test
    void rejectsSecondSuccessOfSetIfAbsent() {
        script.executeOperation(DELETE, KEY, 0, OK);
        script.executeOperation(SET_IF_ABSENT, KEY, 2, OK);
        script.assertBroken();
        script.executeOperation(SET_IF_ABSENT, KEY, 3, OK);
        script.assertBroken(Promise.LINEARIZABILITY);
    }

    @Test
    void attributesLostWriteToOwnership() {
        script.executeOperation(SET, KEY, 2, OK);
        script.executeOperation(FINAL_GET, KEY, 1, OK);
        script.assertBroken(Promise.OWNERSHIP);
    }

    @Test
    void rejectsKeyThatCannotBeReadAtTheEnd() {
        script.history.expectLiveness(0);
        script.executeOperation(FINAL_GET, KEY, 0, FAILED);
        script.assertBroken(Promise.LIVENESS);
    }

    @Test
    void rejectsSnapshotWithoutAcknowledgedRow() {
        script.takeSnapshot(0, List.of(LOW), IntList.of(), LongList.of());
        script.assertBroken(Promise.SNAPSHOT);
    }

    @Test
    void rejectsSnapshotWithStaleRow() {
        script.executeOperation(SET, KEY, 2, OK);
        script.takeSnapshot(0, List.of(LOW), IntList.of(KEY), LongList.of(1));
        script.assertBroken(Promise.SNAPSHOT);
    }

    @Test
    void rejectsSnapshotWithRowOfUnclaimedChunk() {
        script.takeSnapshot(1, List.of(HIGH), IntList.of(KEY), LongList.of(1));
        script.assertBroken(Promise.SNAPSHOT);
    }

    @Test
    void rejectsSnapshotWithRowThatNoClientWrote() {
        script.takeSnapshot(0, List.of(LOW), IntList.of(KEY, 6), LongList.of(1, 1));
        script.assertBroken(Promise.SNAPSHOT);
    }

    @Test
    void rejectsChunkClaimedTwice() {
        script.takeSnapshot(0, List.of(LOW), IntList.of(KEY), LongList.of(1));
        script.takeSnapshot(1, List.of(LOW_B, HIGH), IntList.of(), LongList.of());
        assertThat(HistoryChecker.checkHistory(script.history).getViolations())
                .anyMatch(text -> text.contains("overlaps"));
    }

    @Test
    void rejectsChunkThatNoSnapshotClaims() {
        script.takeSnapshot(0, List.of(LOW_A), IntList.of(KEY), LongList.of(1));
        script.takeSnapshot(1, List.of(HIGH), IntList.of(), LongList.of());
        assertThat(HistoryChecker.checkHistory(script.history).getViolations())
                .anyMatch(text -> text.contains("no shard claims"));
    }

    @Test
    void rejectsSnapshotWithAnotherVersionThanItsStop() {
        script.commitMove(LOW_B, 0, 2, "");
        script.sendStop("s");
        script.mapVersion = 0;
        script.takeSnapshot(1, List.of(HIGH), IntList.of(), LongList.of());
        script.assertBroken(Promise.SNAPSHOT);
    }
}
