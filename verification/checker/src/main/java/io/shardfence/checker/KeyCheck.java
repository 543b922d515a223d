package io.shardfence.checker;

import java.util.HexFormat;
import java.util.List;

/** Checks each key's operations for linearizability, and attributes a violation to the promise that it breaks. */
final class KeyCheck {
    private final History history;
    private final Findings findings;
    private final SnapshotReads snapshotReads;
    private long keyCount;
    private long readCount;
    private long writeCount;
    private long unknownWriteCount;
    private long failedWriteCount;
    private long finalReadCount;

    KeyCheck(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        this.snapshotReads = new SnapshotReads(history, findings);
    }

    void checkKeys() {
        history.getOperations().forEachKey(this::checkKey);
        findings.addEvidence(Promise.LINEARIZABILITY, "keys", keyCount);
        findings.addEvidence(Promise.LINEARIZABILITY, "acknowledged writes", writeCount);
        findings.addEvidence(Promise.LINEARIZABILITY, "reads", readCount);
        findings.addEvidence(Promise.LINEARIZABILITY, "UNKNOWN writes", unknownWriteCount);
        findings.addEvidence(Promise.LINEARIZABILITY, "refused writes", failedWriteCount);
        findings.addEvidence(Promise.OWNERSHIP, "keys read back at the end", finalReadCount);
    }

    private void checkKey(int key, List<Operation> operations) {
        countOperations(key, operations);
        snapshotReads.appendReads(key, operations);
        String error = Linearizability.findError(operations);
        if (error == null) {
            return;
        }
        operations.removeIf(operation -> operation.type() == OperationType.SNAPSHOT_GET);
        String errorWithoutSnapshots = Linearizability.findError(operations);
        operations.removeIf(operation -> operation.type() == OperationType.FINAL_GET);
        String errorWithoutFinalReads = Linearizability.findError(operations);
        String prefix = "key " + key + " at position "
                + HexFormat.of().toHexDigits(history.keyPositions.applyAsLong(key)) + ": ";
        if (errorWithoutFinalReads != null) {
            findings.addViolation(Promise.LINEARIZABILITY, prefix + errorWithoutFinalReads);
        } else if (errorWithoutSnapshots != null) {
            findings.addViolation(Promise.OWNERSHIP, prefix + errorWithoutSnapshots);
        } else {
            findings.addViolation(Promise.SNAPSHOT, prefix + error);
        }
    }

    private void countOperations(int key, List<Operation> operations) {
        keyCount++;
        boolean isFinalReadDue = false;
        boolean hasFinalRead = false;
        for (Operation operation : operations) {
            if (operation.type() == OperationType.FINAL_GET) {
                isFinalReadDue |= operation.invokeNs() >= history.liveSinceNs;
                hasFinalRead |= operation.isRelevant();
            } else if (!operation.type().isWrite()) {
                readCount += operation.isRelevant() ? 1 : 0;
            } else if (operation.result() == OperationResult.UNKNOWN) {
                unknownWriteCount++;
            } else if (operation.result() == OperationResult.FAILED) {
                failedWriteCount++;
            } else {
                writeCount++;
            }
        }
        if (hasFinalRead) {
            finalReadCount++;
        } else if (isFinalReadDue) {
            findings.addViolation(Promise.LIVENESS, "every final read of key " + key + " failed");
        }
    }
}
