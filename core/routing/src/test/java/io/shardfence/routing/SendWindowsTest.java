package io.shardfence.routing;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendWindowsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void serverOfferedTwiceItsRateStaysBusyAndReceivesOnlyWhatItServes() {
        int servedPerStep = 50;
        int stepCount = 1_000;
        for (int step = 0; step < stepCount; step++) {
            startWrites(2 * servedPerStep);
            cluster.scheduler.runFor(10);
            assertThat(cluster.operations.size()).isBetween(servedPerStep, SendWindows.WINDOW_SIZE);
            for (int index = 0; index < servedPerStep; index++) {
                cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
            }
        }

        assertThat(cluster.client.getPendingCount()).isLessThan(2 * SendWindows.WINDOW_SIZE);
        assertThat(cluster.results.stream().map(DataResult::status).distinct())
                .containsExactly(Status.OK, Status.OVERLOADED);
        assertThat(cluster.results.stream()
                        .filter(result -> !result.isFailure())
                        .count())
                .isEqualTo((long) servedPerStep * stepCount);
    }

    @Test
    void serverDoesNotIdleBetweenTheBurstsOfAnOverload() {
        int servedPerStep = 100;
        int stepsPerBurst = 30;
        for (int step = 0; step < 20 * stepsPerBurst; step++) {
            startWrites(step % stepsPerBurst == 0 ? 2 * servedPerStep * stepsPerBurst : 0);
            cluster.scheduler.runFor(10);
            assertThat(cluster.operations.size()).isGreaterThanOrEqualTo(servedPerStep);
            for (int index = 0; index < servedPerStep; index++) {
                cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
            }
        }
    }

    @Test
    void burstIsQueuedAndNotShed() {
        int burstSize = 5 * SendWindows.WINDOW_SIZE;
        startWrites(burstSize);
        for (int index = 0; index < burstSize; index++) {
            cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
        }

        assertThat(cluster.results).hasSize(burstSize).noneMatch(DataResult::isFailure);
    }

    @Test
    void operationsThatAreBeingRetriedHoldNoSlot() {
        startWrites(SendWindows.WINDOW_SIZE);
        cluster.writeKey("healthy");
        cluster.operationListener = sent -> cluster.scheduler.defer(() -> cluster.sendResult(
                sent,
                sent.message().getKey().toStringUtf8().equals("healthy") ? RESULT_CODE_OK : RESULT_CODE_UNAVAILABLE));
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_UNAVAILABLE);
        cluster.scheduler.runFor(1);

        assertThat(cluster.results).extracting(DataResult::status).containsExactly(Status.OK);
    }

    @Test
    void setDoesNotOvertakeAQueuedSetOfItsKeyAfterALeaderChange() {
        startWrites(SendWindows.WINDOW_SIZE + 1);
        setValue("first", ScriptedCluster.TIMEOUT_MS);
        cluster.sendResult(
                cluster.takeOperation(),
                ScriptedCluster.createResult(ResultCode.RESULT_CODE_NOT_LEADER).setLeaderNode(5));
        setValue("second", ScriptedCluster.TIMEOUT_MS);
        setValue("third", 10);
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.OVERLOADED);

        List<String> sentValues = new ArrayList<>();
        while (cluster.client.getPendingCount() > 0) {
            var sent = cluster.takeOperation();
            sentValues.add(sent.message().getValue().toStringUtf8());
            cluster.sendResult(sent, RESULT_CODE_OK);
        }

        assertThat(sentValues).filteredOn(value -> !value.isEmpty()).containsExactly("first", "second");
    }

    @Test
    void writeThatExpiresInTheQueueFailsDefinitely() {
        startWrites(SendWindows.WINDOW_SIZE);
        cluster.client.execute(
                OperationKind.OPERATION_KIND_SET, ByteString.EMPTY, ByteString.EMPTY, 10, cluster.results::add);
        cluster.scheduler.runFor(50);

        assertThat(cluster.results).extracting(DataResult::status).containsExactly(Status.OVERLOADED);
        assertThat(cluster.operations).hasSize(SendWindows.WINDOW_SIZE);
    }

    @Test
    void shedSetDoesNotLetTheNextOneOvertakeAQueuedSetOfItsKey() {
        startWrites(SendWindows.WINDOW_SIZE);
        setValue("first", ScriptedCluster.TIMEOUT_MS);

        setValue("second", 10);
        setValue("third", 10);
        cluster.scheduler.runFor(1);

        assertThat(cluster.results)
                .extracting(DataResult::status)
                .containsExactly(Status.OVERLOADED, Status.OVERLOADED);
        assertThat(cluster.operations).hasSize(SendWindows.WINDOW_SIZE);
    }

    /** Each caller has an endless backlog. The first rate is that of a server that has just started. */
    @ParameterizedTest
    @CsvSource({"20, 1", "20, 300", "500, 1", "500, 300"})
    void callersThatWaitForAdmissionKeepTheServerBusyAndGetNoErrors(int servedPerStep, int callerCount) {
        int[] operationCounts = new int[callerCount];
        int[] answeredCounts = new int[callerCount];
        for (int step = 0; step < 400; step++) {
            for (int caller = 0; caller < callerCount; caller++) {
                int index = caller;
                while (cluster.client.admitsOperation(operationCounts[index], callerCount)) {
                    operationCounts[index]++;
                    ByteString key = ByteString.copyFromUtf8(step + ":" + index + ":" + operationCounts[index]);
                    cluster.client.execute(OperationKind.OPERATION_KIND_SET, key, ByteString.EMPTY, 1_800, result -> {
                        assertThat(result.status()).isEqualTo(Status.OK);
                        operationCounts[index]--;
                        answeredCounts[index]++;
                    });
                }
            }
            cluster.scheduler.runFor(10);
            assertThat(cluster.operations.size()).isGreaterThanOrEqualTo(servedPerStep);
            for (int index = 0; index < servedPerStep; index++) {
                cluster.sendResult(cluster.takeOperation(), RESULT_CODE_OK);
            }
        }

        assertThat(IntStream.of(answeredCounts).min().orElseThrow())
                .isGreaterThan(400 * servedPerStep / callerCount / 3);
    }

    @Test
    void operationsThatAreBeingRetriedDoNotCountAgainstAdmission() {
        startWrites(AdmissionLimit.MIN_LIMIT);
        assertThat(cluster.client.admitsOperation(500, 100)).isFalse();

        cluster.operationListener =
                sent -> cluster.scheduler.defer(() -> cluster.sendResult(sent, RESULT_CODE_UNAVAILABLE));
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_UNAVAILABLE);

        assertThat(cluster.client.getPendingCount()).isEqualTo(AdmissionLimit.MIN_LIMIT);
        assertThat(cluster.client.admitsOperation(500, 100)).isTrue();
    }

    private void setValue(String value, long timeoutMs) {
        cluster.client.execute(
                OperationKind.OPERATION_KIND_SET,
                ByteString.EMPTY,
                ByteString.copyFromUtf8(value),
                timeoutMs,
                cluster.results::add);
    }

    private void startWrites(int count) {
        IntStream.range(0, count).forEach(index -> cluster.writeKey("key" + index));
    }
}
