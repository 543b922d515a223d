package io.shardfence.checker;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks each acknowledged stop against commit times, against the shards' own view and against its start. */
final class StopCheck {
    private final History history;
    private final OwnershipReplay replay;
    private final Findings findings;

    StopCheck(History history, OwnershipReplay replay, Findings findings) {
        this.history = history;
        this.replay = replay;
        this.findings = findings;
    }

    void checkStops(List<CommandRecord> commands, List<StopWindow> windows) {
        findings.addEvidence(Promise.STOP, "acknowledged stops", windows.size());
        findings.addEvidence(Promise.STOP, "commit times compared", windows.isEmpty() ? 0 : history.changes.size());
        for (StopWindow window : windows) {
            checkCommitTimes(window);
            checkShardOwnership(window);
            checkRelease(window);
            window.stop().attempts().forEach(attempt -> checkSafeToSnapshot(window, attempt));
        }
        checkReleasedStops(commands);
        commands.stream()
                .filter(record -> record.command().isPlainStart())
                .forEach(start -> start.findDecision().ifPresent(this::checkPlainStart));
    }

    private void checkPlainStart(CommandAttempt start) {
        int expectedCount = start.outcome().status() == CommandOutcome.Status.OK ? 1 : 0;
        if (start.outcome().releasedStops().size() != expectedCount) {
            findings.addViolation(Promise.STOP, start + " must release exactly " + expectedCount + " stops");
        }
    }

    /** The replay has checked that times ascend with versions, so the two neighbours of the stop's version suffice. */
    private void checkCommitTimes(StopWindow window) {
        int nextIndex = countChangesUpTo(window.getMapVersion());
        if (nextIndex > 0 && history.changes.get(nextIndex - 1).timeUs() > window.getTimeUs()) {
            reportCommit(window, history.changes.get(nextIndex - 1));
        }
        if (nextIndex < history.changes.size()) {
            CommittedChange next = history.changes.get(nextIndex);
            if (next.timeUs() < window.endUs() || next.timeUs() <= window.getTimeUs()) {
                reportCommit(window, next);
            }
        }
    }

    private int countChangesUpTo(long mapVersion) {
        int low = 0;
        int high = history.changes.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (history.changes.get(middle).mapVersion() <= mapVersion) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void reportCommit(StopWindow window, CommittedChange change) {
        findings.addViolation(
                Promise.STOP,
                change + " contradicts stop " + window.getId() + ", which returned map version "
                        + window.getMapVersion() + " at time_us " + window.getTimeUs()
                        + (window.endUs() == Long.MAX_VALUE
                                ? " and was never released"
                                : " and held until " + window.endUs()));
    }

    private void checkShardOwnership(StopWindow window) {
        Map<Integer, ShardObservation> firstObservations = new TreeMap<>();
        for (ShardObservation observation : history.shardObservations) {
            if (!window.contains(observation.invokeNs(), observation.completeNs())) {
                continue;
            }
            ShardObservation first = firstObservations.putIfAbsent(observation.shard(), observation);
            if (first != null) {
                findings.addEvidence(Promise.STOP, "shard ownership rereads during a stop", 1);
                if (first.digest() != observation.digest()) {
                    findings.addViolation(
                            Promise.STOP,
                            "during stop " + window.getId() + ", " + first + " changed to " + observation);
                }
            } else if (observation.digest() != replay.getDigest(window.getMapVersion(), observation.shard())) {
                findings.addViolation(
                        Promise.NO_FALSE_OK,
                        "after the OK of stop " + window.getId() + ", " + observation + " differs from map version "
                                + window.getMapVersion());
            }
        }
        findings.addEvidence(
                Promise.NO_FALSE_OK, "shard ownership reads compared with a stop's map", firstObservations.size());
    }

    private void checkRelease(StopWindow window) {
        CommandAttempt release = window.release();
        if (release == null) {
            return;
        }
        String description = "stop " + window.getId() + " returned "
                + window.acknowledgement().outcome() + ", but start "
                + release.command().id() + " released it with " + release.outcome();
        if (release.outcome().timeUs() < window.getTimeUs()) {
            findings.addViolation(Promise.NO_FALSE_OK, description);
        }
        long mapVersion = release.outcome().mapVersion();
        if (mapVersion != CommandOutcome.NO_MAP_VERSION && mapVersion != window.getMapVersion()) {
            findings.addViolation(Promise.STOP, description);
        }
    }

    private void checkSafeToSnapshot(StopWindow window, CommandAttempt attempt) {
        if (attempt.outcome().status() != CommandOutcome.Status.OK) {
            return;
        }
        CommandAttempt release = window.release();
        if (release != null && release.completeNs() < attempt.invokeNs()) {
            findings.addEvidence(Promise.NO_FALSE_OK, "stops retried after their start", 1);
            if (attempt.safeToSnapshot()) {
                findings.addViolation(Promise.NO_FALSE_OK, attempt + " is safe to snapshot after " + release);
            }
        } else if (!attempt.safeToSnapshot() && attempt.completeNs() < window.endNs()) {
            findings.addViolation(Promise.STOP, attempt + " is not safe to snapshot, but no start had released it");
        }
    }

    /** A window ends only at a start that names its stop, so a start must not release any other, or one twice. */
    private void checkReleasedStops(List<CommandRecord> commands) {
        Set<String> releasedIds = new TreeSet<>();
        for (CommandRecord start : commands) {
            for (String stopId : start.findDecision()
                    .map(decision -> decision.outcome().releasedStops())
                    .orElse(List.of())) {
                List<OperatorCommand> stops = commands.stream()
                        .map(CommandRecord::command)
                        .filter(command -> command.kind() == OperatorCommand.Kind.STOP
                                && command.id().equals(stopId))
                        .toList();
                if (!releasedIds.add(stopId)) {
                    findings.addViolation(Promise.STOP, "stop " + stopId + " was released again by " + start.command());
                } else if (!stops.isEmpty() && stops.stream().noneMatch(start.command()::mayRelease)) {
                    findings.addViolation(Promise.STOP, start.command() + " released " + stops.get(0));
                }
            }
        }
    }
}
