package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionsTest {
    private static final Step SET = Steps.createStep(OperationKind.OPERATION_KIND_SET, ByteString.copyFromUtf8("key"));
    private static final Step DELETE =
            SET.toBuilder().setKind(OperationKind.OPERATION_KIND_DELETE).build();

    /** The Java client deletes a row that may be absent by a SET and a DELETE, which a full disk must accept. */
    @Test
    void onlyARowThatMayRemainIsNew() {
        assertThat(mayLeaveNewRow(SET, DELETE)).isFalse();
        assertThat(mayLeaveNewRow(DELETE, SET)).isTrue();
        assertThat(mayLeaveNewRow(
                        SET, DELETE.toBuilder().setExpectedValue(SET.getKey()).build()))
                .isTrue();
    }

    @Test
    void groupWhoseLastStepDoesNotMatchChangesNoRow() {
        ByteString otherKey = ByteString.copyFromUtf8("other");
        Step absentRowUpdate = Steps.createStep(OperationKind.OPERATION_KIND_SET_IF_PRESENT, otherKey);
        Transaction transaction = Transaction.newBuilder()
                .addAllSteps(Steps.joinSteps(List.of(SET, absentRowUpdate)))
                .addSteps(Steps.createStep(OperationKind.OPERATION_KIND_SET, otherKey))
                .build();

        assertThat(new TransactionRun(transaction, key -> null).getChangedRows())
                .containsOnlyKeys(otherKey);
    }

    private static boolean mayLeaveNewRow(Step... steps) {
        return Transactions.mayLeaveNewRow(
                Transaction.newBuilder().addAllSteps(List.of(steps)).build());
    }
}
