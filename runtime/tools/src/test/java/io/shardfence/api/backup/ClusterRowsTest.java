package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterRowsTest {
    @ParameterizedTest
    @CsvSource({"8, 1", "2048, 128", "65536, 1000"})
    void pendingReadsOfTheLargestValuesFitASixteenthOfTheHeap(long heapMib, int expectedCount) throws Exception {
        List<ByteString> keys = IntStream.range(0, 2_500)
                .mapToObj(index -> ByteString.copyFromUtf8("key" + index))
                .toList();
        List<ByteString> readKeys = new ArrayList<>();
        List<Integer> pendingCounts = new ArrayList<>();
        RetryingSender sender = new RetryingSender(
                (kind, key, value) -> {
                    pendingCounts.add(pendingCounts.size() + 1 - readKeys.size());
                    return CompletableFuture.completedFuture(new DataResult(DataResult.Status.OK, key, ""));
                },
                () -> 0);

        ClusterRows.readKeys(
                sender,
                keys,
                (key, value) -> {
                    assertThat(value).isEqualTo(key);
                    readKeys.add(key);
                },
                heapMib << 20);

        assertThat(readKeys).isEqualTo(keys);
        assertThat(pendingCounts.stream().max(Integer::compare)).contains(expectedCount);
    }

    @Test
    void readInARangeThatHasLostRowsIsRejected() {
        DataResult refusal = DataResult.createFailure(
                DataResult.Status.UNAVAILABLE,
                "shard 1 " + Disputes.describeRefusal(ResultCode.RESULT_CODE_INCOMPLETE_RANGE));

        assertThatThrownBy(() -> Failures.awaitDefiniteResult(CompletableFuture.completedFuture(refusal)))
                .isInstanceOfSatisfying(
                        AdminException.class,
                        failure -> assertThat(failure.getOutcome().getStatus())
                                .isEqualTo(OutcomeStatus.OUTCOME_STATUS_REJECTED));
    }
}
