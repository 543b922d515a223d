package io.shardfence.checker;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Key 1 is written before the backup begins. During it, key 1 is overwritten, key 2 is written, and key 1 is deleted. */
class BackupHistoryTest {
    @Test
    void acceptsEveryStateDuringTheBackup() {
        List.of(Map.of(1, 10L), Map.of(1, 11L), Map.of(1, 11L, 2, 20L), Map.of(2, 20L))
                .forEach(rows -> createScript(rows).assertBroken());
    }

    @Test
    void rejectsAWriteWithoutAnEarlierOne() {
        createScript(Map.of(1, 10L, 2, 20L)).assertBroken(Promise.BACKUP);
    }

    @Test
    void rejectsAValueThatWasOverwrittenBeforeTheBackup() {
        createScript(Map.of(1, 9L)).assertBroken(Promise.BACKUP);
    }

    @Test
    void rejectsAValueThatNobodyWrote() {
        createScript(Map.of(1, 10L, 3, 30L)).assertBroken(Promise.BACKUP);
    }

    @Test
    void rejectsAMissingRow() {
        HistoryScript script = createScript(Map.of(2, 20L));
        script.history.recordBackup(new BackupObservation(script.nowNs + 1, script.nowNs + 2, Map.of()));
        script.assertBroken(Promise.BACKUP);
    }

    private static HistoryScript createScript(Map<Integer, Long> rows) {
        HistoryScript script = new HistoryScript();
        script.executeOperation(OperationType.SET, 1, 9, OperationResult.OK);
        script.executeOperation(OperationType.SET, 1, 10, OperationResult.OK);
        long invokeNs = ++script.nowNs;
        script.executeOperation(OperationType.SET, 1, 11, OperationResult.OK);
        script.executeOperation(OperationType.SET, 2, 20, OperationResult.OK);
        script.executeOperation(OperationType.DELETE, 1, 0, OperationResult.OK);
        script.history.recordBackup(new BackupObservation(invokeNs, ++script.nowNs, rows));
        return script;
    }
}
