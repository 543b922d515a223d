package io.shardfence.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionHistoryTest {
    private static final AtomicPair PAIR = new AtomicPair(1, 2);

    private final HistoryScript script = new HistoryScript();

    /** A number is the result of an increment, ? one with an unknown outcome, ! a refused one, and =N a read. */
    @ParameterizedTest
    @CsvSource({
        "1 2 =2 3, true",
        "1 ? 3 =3, true",
        "1 ? 2 =2, true",
        "? ? =2 3, true",
        "1 3, false",
        "1 ! 3, false",
        "1 1, false",
        "2 1, false",
        "1 2 =1, false",
        "1 ? =3, false",
        "1 3 ?, false"
    })
    void incrementsApplyOnce(String events, boolean isValid) {
        OperationLog log = script.history.getOperations();
        for (String event : events.split(" ", -1)) {
            if (event.startsWith("=")) {
                script.executeOperation(OperationType.GET, 1, Long.parseLong(event.substring(1)), OperationResult.OK);
                continue;
            }
            int index = log.recordIncrement(1, ++script.nowNs);
            switch (event) {
                case "?" -> log.recordCompletion(index, OperationResult.UNKNOWN, 0, ++script.nowNs);
                case "!" -> log.recordCompletion(index, OperationResult.FAILED, 0, ++script.nowNs);
                default -> log.recordCompletion(index, OperationResult.OK, Long.parseLong(event), ++script.nowNs);
            }
        }

        assertThat(HistoryChecker.checkHistory(script.history).isPassed()).isEqualTo(isValid);
    }

    @Test
    void readOfHalfAWriteIsAViolation() {
        script.history.recordPairRead(PAIR, 7, 7, 1);
        assertThat(listViolations()).isEmpty();

        script.history.recordPairRead(PAIR, 8, 7, 2);
        assertThat(listViolations()).singleElement().asString().contains("a part of a write");
    }

    @Test
    void backupOfHalfAPendingWriteIsAViolation() {
        script.history.declarePair(PAIR);
        script.executeOperation(OperationType.SET, 1, 7, OperationResult.UNKNOWN);
        script.executeOperation(OperationType.SET, 2, 7, OperationResult.UNKNOWN);
        script.history.recordBackup(new BackupObservation(++script.nowNs, ++script.nowNs, Map.of(1, 7L)));

        assertThat(listViolations()).singleElement().asString().contains("a part of a write");
    }

    private List<String> listViolations() {
        return HistoryChecker.checkHistory(script.history).getViolations();
    }
}
