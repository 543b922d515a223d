package io.shardfence.checker;

import java.util.List;

/**
 * Checks that each backup is one instant. The writes of a key bound the time during which it can have had the backup's
 * value, or no row, and those intervals must intersect.
 */
final class BackupCheck {
    private final BackupObservation backup;
    private Bound earliest;
    private Bound latest;
    private int knownRowCount;

    private record Bound(long timeNs, String cause) {}

    private BackupCheck(BackupObservation backup) {
        this.backup = backup;
        earliest = new Bound(backup.invokeNs(), "began at " + backup.invokeNs());
        latest = new Bound(backup.completeNs(), "was cut by " + backup.completeNs());
    }

    static void checkBackups(History history, Findings findings) {
        List<BackupCheck> checks =
                history.backups.stream().map(BackupCheck::new).toList();
        if (!checks.isEmpty()) {
            history.getOperations()
                    .forEachKey((key, operations) -> checks.forEach(check -> check.addKey(key, operations)));
            checks.forEach(check -> check.addFindings(findings));
        }
    }

    private void addKey(int key, List<Operation> operations) {
        Long value = backup.rows().get(key);
        // The write that left the backup's state is one of these. No row can also be the initial state.
        List<Operation> sources = operations.stream()
                .filter(operation -> operation.invokeNs() <= backup.completeNs()
                        && (value == null
                                ? mayDeleteRow(operation)
                                : operation.mayStoreValue() && operation.value() == value))
                .toList();
        if (value != null && !sources.isEmpty()) {
            knownRowCount++;
            if (sources.get(0).invokeNs() > earliest.timeNs()) {
                earliest = new Bound(sources.get(0).invokeNs(), "has " + sources.get(0) + " of key " + key);
            }
        }
        long sourceDeadlineNs =
                sources.stream().mapToLong(Operation::getDeadlineNs).max().orElse(Long.MIN_VALUE);
        for (Operation operation : operations) {
            if (operation.type().isWrite()
                    && operation.result() == OperationResult.OK
                    && operation.invokeNs() > sourceDeadlineNs
                    && operation.completeNs() < latest.timeNs()) {
                latest = new Bound(operation.completeNs(), "lacks " + operation + " of key " + key);
            }
        }
    }

    private static boolean mayDeleteRow(Operation operation) {
        return operation.type() == OperationType.DELETE
                && (operation.result() == OperationResult.OK || operation.result() == OperationResult.UNKNOWN);
    }

    private void addFindings(Findings findings) {
        findings.addEvidence(Promise.BACKUP, "backups", 1);
        findings.addEvidence(Promise.BACKUP, "rows compared with the writes", knownRowCount);
        if (knownRowCount < backup.rows().size()) {
            findings.addViolation(
                    Promise.BACKUP,
                    "the backup that began at " + backup.invokeNs() + " has a value that no client had written");
        } else if (earliest.timeNs() > latest.timeNs()) {
            findings.addViolation(Promise.BACKUP, "a backup " + earliest.cause() + ", but " + latest.cause());
        }
    }
}
