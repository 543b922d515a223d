package io.shardfence.checker;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks that work finishes in the period in which the recorder declared all quorums reachable. */
final class LivenessCheck {
    /** Far more than the copy of the largest chunk needs. */
    private static final long MAX_MOVE_AGE_NS = TimeUnit.MINUTES.toNanos(3);

    private final History history;
    private final List<CommandRecord> commands;
    private final Findings findings;

    LivenessCheck(History history, List<CommandRecord> commands, Findings findings) {
        this.history = history;
        this.commands = commands;
        this.findings = findings;
    }

    void checkLiveness() {
        if (history.liveSinceNs == Long.MAX_VALUE) {
            return;
        }
        commands.stream().filter(record -> record.command().isStopOrAbort()).forEach(this::checkDefiniteOutcome);
        commands.stream().filter(JobCheck::isSuccessfulBegin).forEach(this::checkJobEnded);
        findings.addEvidence(Promise.LIVENESS, "ownership changes committed", history.changes.size());
        checkMoveAges();
    }

    private void checkDefiniteOutcome(CommandRecord record) {
        long firstInvokeNs = record.attempts().stream()
                .mapToLong(CommandAttempt::invokeNs)
                .filter(invokeNs -> invokeNs >= history.liveSinceNs)
                .min()
                .orElse(Long.MAX_VALUE);
        if (firstInvokeNs == Long.MAX_VALUE) {
            return;
        }
        if (record.findDecision()
                .filter(decision -> decision.completeNs() - firstInvokeNs <= CommandCheck.MAX_RESPONSE_NS)
                .isPresent()) {
            findings.addEvidence(Promise.LIVENESS, "stops and aborts with a definite outcome", 1);
        } else {
            findings.addViolation(
                    Promise.LIVENESS,
                    record.command() + " had no definite outcome within 30 s of its send at " + firstInvokeNs);
        }
    }

    private void checkJobEnded(CommandRecord begin) {
        String job = begin.command().id();
        if (history.jobObservations.stream()
                .anyMatch(observation -> observation.job().equals(job) && observation.isTerminal())) {
            findings.addEvidence(Promise.LIVENESS, "jobs that ended", 1);
        } else {
            findings.addViolation(Promise.LIVENESS, "job " + job + " was never seen committed or aborted");
        }
    }

    private void checkMoveAges() {
        Long2LongMap firstSeenNs = new Long2LongOpenHashMap();
        LongSet stalledMoves = new LongOpenHashSet();
        for (MovesObservation observation : history.movesObservations) {
            if (observation.timeNs() < history.liveSinceNs) {
                continue;
            }
            for (long move : observation.moveIds()) {
                firstSeenNs.putIfAbsent(move, observation.timeNs());
                long ageNs = observation.timeNs() - firstSeenNs.get(move);
                if (ageNs > MAX_MOVE_AGE_NS && stalledMoves.add(move)) {
                    findings.addViolation(
                            Promise.LIVENESS, "move " + move + " was in flight for " + ageNs / 1_000_000 + " ms");
                }
            }
        }
    }
}
