package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.UnknownFieldSet;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownFieldsTest {
    private static final UnknownFieldSet LATER_FIELD = UnknownFieldSet.newBuilder()
            .addField(9_000, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    @Test
    void transactionWithAnUnknownFieldInAStepIsInvalid() {
        Transaction.Builder transaction = Transaction.newBuilder();
        transaction.addStepsBuilder().setKind(OperationKind.OPERATION_KIND_SET);
        Operation.Builder operation = Operation.newBuilder().setKind(OperationKind.OPERATION_KIND_TRANSACTION);
        assertThat(Transactions.isValid(
                        operation.setValue(transaction.build().toByteString()).build()))
                .isTrue();

        transaction.getStepsBuilder(0).setUnknownFields(LATER_FIELD);

        assertThat(Transactions.isValid(
                        operation.setValue(transaction.build().toByteString()).build()))
                .isFalse();
    }

    @Test
    void nestedEnumValueIsFoundAndKept() {
        ShardEntry.Builder entry = ShardEntry.newBuilder();
        entry.getDirectiveBuilder().addCopiesBuilder().setPhaseValue(9_000);

        assertThat(UnknownFields.findField(entry.build())).isEqualTo("value 9000 of MovePhase");
        assertThat(UnknownFields.discardFields(entry.build())).isEqualTo(entry.build());
    }

    @Test
    void checkOfAnOperationCoversEveryFieldThatCanHoldAnUnknownValue() {
        assertThat(Operation.getDescriptor().getFields())
                .filteredOn(field -> field.getJavaType() == JavaType.ENUM || field.getJavaType() == JavaType.MESSAGE)
                .extracting(FieldDescriptor::getName)
                .containsExactly("kind");
        assertThat(List.of(
                        Operation.newBuilder().setKindValue(1).build(),
                        Operation.newBuilder().setKindValue(9_000).build(),
                        Operation.newBuilder().setUnknownFields(LATER_FIELD).build()))
                .map(UnknownFields::hasUnknownField)
                .containsExactly(false, true, true);
    }

    @Test
    void nestedFieldIsFoundAndDiscarded() {
        ShardEntry.Builder builder = ShardEntry.newBuilder();
        builder.getDirectiveBuilder().setTerm(3).addCopiesBuilder().setCopyId(1);
        builder.getDirectiveBuilder().addCopiesBuilder().setCopyId(2);
        ShardEntry known = builder.build();
        builder.getDirectiveBuilder().getCopiesBuilder(1).setUnknownFields(LATER_FIELD);
        ShardEntry extended = builder.build();

        assertThat(UnknownFields.findField(known)).isNull();
        assertThat(UnknownFields.discardFields(known)).isSameAs(known);
        assertThat(UnknownFields.findField(extended)).isEqualTo("field 9000 of CopyDirective");
        assertThat(UnknownFields.discardFields(extended).toByteString()).isEqualTo(known.toByteString());
    }
}
