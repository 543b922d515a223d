package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionLimitsTest {
    @ParameterizedTest
    @CsvSource({"8, 512, true", "8, 513, false", "9, 1024, true", "9, 1025, false"})
    void unconditionalDeleteCountsOnceFromVersion9(int clusterVersion, int deleteCount, boolean isValid) {
        List<Step> steps = Steps.joinSteps(IntStream.range(0, deleteCount)
                .mapToObj(index -> ByteString.copyFromUtf8("{t}" + index))
                .flatMap(key -> Steps.createUnconditionalDelete(key).stream())
                .toList());
        Operation operation = Operation.newBuilder()
                .setKind(OperationKind.OPERATION_KIND_TRANSACTION)
                .setKey(steps.get(0).getKey())
                .setValue(Transaction.newBuilder().addAllSteps(steps).build().toByteString())
                .build();

        assertThat(Transactions.isValid(operation, clusterVersion)).isEqualTo(isValid);
    }
}
