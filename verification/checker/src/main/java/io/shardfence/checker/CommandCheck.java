package io.shardfence.checker;

import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Checks the response time of stops and aborts, and the outcomes of retried and reused ids. */
final class CommandCheck {
    /** The promised 30 s, plus the transit of the request and the reply, which the caller's clock includes. */
    static final long MAX_RESPONSE_NS = TimeUnit.SECONDS.toNanos(30 + 1);

    private final List<CommandRecord> commands;
    private final Findings findings;

    CommandCheck(List<CommandRecord> commands, Findings findings) {
        this.commands = commands;
        this.findings = findings;
    }

    void checkCommands() {
        for (CommandRecord record : commands) {
            if (record.command().isStopOrAbort()) {
                record.attempts().forEach(this::checkResponseTime);
            }
            record.findDecision().ifPresent(decision -> checkRetries(record, decision));
        }
        commands.stream()
                .collect(Collectors.groupingBy(record -> record.command().id(), TreeMap::new, Collectors.toList()))
                .forEach(this::checkIdConflicts);
    }

    private void checkResponseTime(CommandAttempt attempt) {
        findings.addEvidence(Promise.NO_FALSE_OK, "stop and abort calls timed", 1);
        long durationNs = attempt.completeNs() - attempt.invokeNs();
        if (durationNs > MAX_RESPONSE_NS) {
            findings.addViolation(Promise.NO_FALSE_OK, attempt + " took " + durationNs / 1_000_000 + " ms");
        }
    }

    private void checkRetries(CommandRecord record, CommandAttempt decision) {
        List<CommandAttempt> retries = record.attempts().stream()
                .filter(attempt -> attempt.outcome().isDefinite())
                .filter(attempt -> !attempt.equals(decision))
                .toList();
        findings.addEvidence(Promise.RETRY, "retries compared with the original outcome", retries.size());
        retries.stream()
                .filter(retry -> !retry.outcome().equals(decision.outcome()))
                .forEach(retry -> findings.addViolation(Promise.RETRY, retry + " differs from " + decision));
    }

    /** Of the commands that share an id, at most one is executed, and a conflict needs another such command. */
    private void checkIdConflicts(String id, List<CommandRecord> records) {
        List<CommandOutcome.Status> statuses = records.stream()
                .flatMap(record -> record.findDecision().stream())
                .map(decision -> decision.outcome().status())
                .toList();
        int conflictCount = Collections.frequency(statuses, CommandOutcome.Status.ID_CONFLICT);
        int invalidCount = Collections.frequency(statuses, CommandOutcome.Status.INVALID);
        findings.addEvidence(Promise.RETRY, "reused ids refused", conflictCount);
        if (statuses.size() - conflictCount - invalidCount > 1) {
            findings.addViolation(Promise.RETRY, "id " + id + " was accepted with different arguments: " + statuses);
        } else if (conflictCount > 0 && conflictCount + invalidCount == records.size()) {
            findings.addViolation(Promise.RETRY, "id " + id + " got id_conflict, but no other command had used it");
        }
    }
}
