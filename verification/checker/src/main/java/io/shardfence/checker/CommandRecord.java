package io.shardfence.checker;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** All attempts at one command, in the order of their completion. */
record CommandRecord(OperatorCommand command, List<CommandAttempt> attempts) {
    static List<CommandRecord> groupAttempts(List<CommandAttempt> attempts) {
        return attempts.stream()
                .sorted(Comparator.comparingLong(CommandAttempt::completeNs))
                .collect(Collectors.groupingBy(CommandAttempt::command, LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(entry -> new CommandRecord(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the first attempt that got a definite outcome. */
    Optional<CommandAttempt> findDecision() {
        return attempts.stream()
                .filter(attempt -> attempt.outcome().isDefinite())
                .findFirst();
    }

    Optional<CommandAttempt> findDecision(CommandOutcome.Status status) {
        return findDecision().filter(attempt -> attempt.outcome().status() == status);
    }

    long getFirstInvokeNs() {
        return attempts.stream().mapToLong(CommandAttempt::invokeNs).min().orElseThrow();
    }
}
