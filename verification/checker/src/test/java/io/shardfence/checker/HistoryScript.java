package io.shardfence.checker;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Builds a history in which each event follows the previous one. Shard 0 begins with LOW and shard 1 with HIGH. */
final class HistoryScript {
    static final PositionRange LOW_A = new PositionRange(0, 99);
    static final PositionRange LOW_B = new PositionRange(100, 199);
    static final PositionRange LOW = new PositionRange(0, 199);
    static final PositionRange HIGH = new PositionRange(200, -1);

    /** A key's position is the key itself. */
    final History history = new History(key -> key);

    long nowNs;
    long timeUs = 1_000;
    long mapVersion;

    HistoryScript() {
        history.recordInitialMap(new MapObservation(0, List.of(new OwnedRange(LOW, 0), new OwnedRange(HIGH, 1))));
    }

    private long readClock() {
        return ++nowNs;
    }

    CommandOutcome createOutcome(CommandOutcome.Status status, String... releasedStops) {
        return new CommandOutcome(status, ++timeUs, mapVersion, List.of(releasedStops), "");
    }

    CommandAttempt sendCommand(OperatorCommand command, CommandOutcome outcome, boolean safeToSnapshot) {
        CommandAttempt attempt = new CommandAttempt(command, readClock(), readClock(), outcome, safeToSnapshot);
        history.recordCommand(attempt);
        return attempt;
    }

    static OperatorCommand createCommand(String id, OperatorCommand.Kind kind, String target) {
        return new OperatorCommand(id, kind, "default", target, "");
    }

    CommandAttempt sendStop(String id) {
        return sendCommand(
                createCommand(id, OperatorCommand.Kind.STOP, ""), createOutcome(CommandOutcome.Status.OK), true);
    }

    void sendStart(String stopId) {
        sendCommand(
                createCommand("start-" + stopId, OperatorCommand.Kind.START, stopId),
                createOutcome(CommandOutcome.Status.OK, stopId),
                false);
    }

    void beginJob(String job, OperatorCommand.Kind kind) {
        sendCommand(createCommand(job, kind, ""), createOutcome(CommandOutcome.Status.OK), false);
    }

    void sendAbort(String job, CommandOutcome.Status status) {
        sendCommand(createCommand("abort-" + nowNs, OperatorCommand.Kind.ABORT, job), createOutcome(status), false);
    }

    void commitMove(PositionRange range, int from, int to, String job) {
        history.recordChange(new CommittedChange(++mapVersion, ++timeUs, range, from, to, job));
    }

    void readShard(int shard, PositionRange... ranges) {
        history.recordShardOwnership(shard, readClock(), readClock(), List.of(ranges));
    }

    void readJob(String job, JobObservation.State state) {
        history.recordJob(new JobObservation(job, readClock(), readClock(), state));
    }

    void takeSnapshot(int shard, List<PositionRange> ranges, IntList keys, LongList values) {
        history.recordSnapshot(
                new SnapshotObservation(shard, mapVersion, readClock(), readClock(), ranges, keys, values));
    }

    void executeOperation(OperationType type, int key, long value, OperationResult result) {
        OperationLog log = history.getOperations();
        log.recordCompletion(log.recordInvocation(type, key, value, readClock()), result, value, readClock());
    }

    void assertBroken(Promise... expected) {
        CheckReport report = HistoryChecker.checkHistory(history);
        assertThat(report.promises().stream()
                        .filter(promise -> promise.violationCount() > 0)
                        .map(PromiseReport::promise))
                .as(report.formatText())
                .containsExactlyInAnyOrder(expected);
    }
}
