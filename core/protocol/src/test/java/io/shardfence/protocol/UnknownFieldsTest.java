package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CoordinatorEntry;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.Transaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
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
                        operation.setValue(transaction.build().toByteString()).build(), VersionRange.VERSION_9))
                .isTrue();

        transaction.getStepsBuilder(0).setUnknownFields(LATER_FIELD);

        assertThat(Transactions.isValid(
                        operation.setValue(transaction.build().toByteString()).build(), VersionRange.VERSION_9))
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

    /** Protobuf's parser is the reference. A known number with another wire type is also an unknown field to it. */
    @Test
    void scanAgreesWithTheParserForEveryFieldAndWireType() throws IOException {
        Set<Descriptor> visitedTypes = new HashSet<>();
        for (Descriptor type :
                List.of(Envelope.getDescriptor(), ShardEntry.getDescriptor(), CoordinatorEntry.getDescriptor())) {
            checkFields(type, type, UnaryOperator.identity(), visitedTypes);
        }
        assertThat(visitedTypes).hasSizeGreaterThan(100);
    }

    /** {@code wrapper} nests a message of {@code type} in one of {@code root}. */
    private static void checkFields(
            Descriptor root, Descriptor type, UnaryOperator<ByteString> wrapper, Set<Descriptor> visitedTypes)
            throws IOException {
        if (!visitedTypes.add(type)) {
            return;
        }
        for (FieldDescriptor field : type.getFields()) {
            List<Field.Builder> values = new ArrayList<>(List.of(
                    Field.newBuilder().addVarint(0),
                    Field.newBuilder().addVarint(9_000),
                    Field.newBuilder().addVarint(-1),
                    Field.newBuilder().addFixed32(1),
                    Field.newBuilder().addFixed64(1),
                    Field.newBuilder().addGroup(LATER_FIELD),
                    Field.newBuilder().addLengthDelimited(ByteString.EMPTY)));
            if (field.getJavaType() == JavaType.ENUM) {
                values.add(Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[] {0, 127})));
            }
            for (Field.Builder value : values) {
                ByteString bytes = encodeField(field, value);
                ByteString wrapped = wrapper.apply(bytes);
                DynamicMessage parsed = DynamicMessage.parseFrom(type, bytes);
                assertThat(UnknownFields.findField(root, wrapped) != null)
                        .as("%s with the bytes %s", field.getFullName(), bytes)
                        .isEqualTo(!parsed.getUnknownFields().isEmpty() || hasUnknownEnumValue(parsed, field));
                assertThat(UnknownFields.findField(root, wrapped.concat(LATER_FIELD.toByteString())))
                        .as("a field after %s", field.getFullName())
                        .isNotNull();
            }
            if (field.getJavaType() == JavaType.MESSAGE) {
                checkFields(
                        root,
                        field.getMessageType(),
                        bytes -> wrapper.apply(
                                encodeField(field, Field.newBuilder().addLengthDelimited(bytes))),
                        visitedTypes);
            }
        }
    }

    private static boolean hasUnknownEnumValue(DynamicMessage message, FieldDescriptor field) {
        List<?> values = field.isRepeated() ? (List<?>) message.getField(field) : List.of(message.getField(field));
        return values.stream()
                .anyMatch(value -> value instanceof EnumValueDescriptor enumValue
                        && field.getEnumType().findValueByNumber(enumValue.getNumber()) == null);
    }

    private static ByteString encodeField(FieldDescriptor field, Field.Builder value) {
        return UnknownFieldSet.newBuilder()
                .addField(field.getNumber(), value.build())
                .build()
                .toByteString();
    }
}
