package io.shardfence.api.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.KeyQueues.Sharing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits that {@link OrderedWrites} sends with writes that return a value. A server reserves each limit in full. */
class ResultLimitTest {
    private record Attempt(int maxValueBytes, Consumer<DataResult> callback) {
        long getReservedBytes() {
            return maxValueBytes == 0 ? Limits.MAX_VALUE_BYTES : Math.min(maxValueBytes, Limits.MAX_VALUE_BYTES);
        }
    }

    private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
    private final List<DataResult> results = new ArrayList<>();
    private final OrderedWrites writes = new OrderedWrites(
            new FakeScheduler(1),
            (kind, key, value, maxValueBytes, timeoutMs, isCancelled, callback) ->
                    attempts.add(new Attempt(maxValueBytes, callback)));

    @ParameterizedTest
    @ValueSource(ints = {20_000, 500_000, Limits.MAX_VALUE_BYTES})
    void oneLargeResultRaisesTheReservationsOfABurstByABoundedAmount(int resultBytes) {
        addWrites(1);
        answerAttempts(resultBytes);

        addWrites(20_000);

        assertThat(attempts.stream().mapToLong(Attempt::getReservedBytes).sum())
                .isLessThanOrEqualTo(20_000L * (16 << 10) + (32 << 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 500_000, Limits.MAX_VALUE_BYTES})
    void resultsOfASteadySizeTakeOneAttempt(int resultBytes) {
        addWrites(1);
        assertThat(answerAttempts(resultBytes)).isEqualTo(2);

        for (int round = 0; round < 10; round++) {
            addWrites(16);
            assertThat(answerAttempts(resultBytes)).isEqualTo(16);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 20_000, Limits.MAX_VALUE_BYTES})
    void everyResultOfABurstArrivesWithinThreeAttempts(int resultBytes) {
        addWrites(1);
        answerAttempts(20_000);

        addWrites(2_000);

        assertThat(answerAttempts(resultBytes)).isLessThanOrEqualTo(3 * 2_000);
        assertThat(results).hasSize(2_001).noneMatch(DataResult::isFailure);
    }

    private void addWrites(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            writes.addWrite(
                    OperationKind.OPERATION_KIND_TRANSACTION,
                    Sharing.NONE,
                    List.of(ByteString.copyFromUtf8("key" + index)),
                    ByteString.EMPTY,
                    true,
                    1_000,
                    () -> false,
                    results::add);
        }
    }

    /** Answers as a shard whose results all have {@code resultBytes}, and returns the number of attempts. */
    private int answerAttempts(int resultBytes) {
        DataResult result = new DataResult(DataResult.Status.OK, ByteString.copyFrom(new byte[resultBytes]), "");
        int attemptCount = 0;
        for (; !attempts.isEmpty(); attemptCount++) {
            Attempt attempt = attempts.remove();
            attempt.callback().accept(attempt.getReservedBytes() < resultBytes ? DataResult.NO_REPLY_SPACE : result);
        }
        return attemptCount;
    }
}
