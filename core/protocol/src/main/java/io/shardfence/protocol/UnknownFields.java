package io.shardfence.protocol;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields and enum values that a later release has added to a message. Protobuf keeps them, so a leader would otherwise
 * log them, and a replica of the later release would obey a field that the other replicas ignore.
 */
public final class UnknownFields {
    private UnknownFields() {}

    /** Returns a description of the first unknown field or enum value in {@code message} or in any nested message, or null. */
    public static @Nullable String findField(Message message) {
        if (!message.getUnknownFields().isEmpty()) {
            return "field "
                    + message.getUnknownFields().asMap().keySet().iterator().next() + " of "
                    + message.getDescriptorForType().getName();
        }
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            for (Object value : listValues(message, field, JavaType.ENUM)) {
                int number = ((EnumValueDescriptor) value).getNumber();
                if (field.getEnumType().findValueByNumber(number) == null) {
                    return "value " + number + " of " + field.getEnumType().getName();
                }
            }
            for (Object nested : listValues(message, field, JavaType.MESSAGE)) {
                String description = findField((Message) nested);
                if (description != null) {
                    return description;
                }
            }
        }
        return null;
    }

    /** As {@link #findField}, whose reflection would take a twentieth of a server's event loop. */
    public static boolean hasUnknownField(Operation operation) {
        return !operation.getUnknownFields().isEmpty() || operation.getKind() == OperationKind.UNRECOGNIZED;
    }

    /**
     * Returns {@code message} without its unknown fields, or the same instance if {@link #findField} finds nothing. An unknown enum
     * value stays, because the default that would replace it has a meaning of its own.
     */
    @SuppressWarnings("unchecked") // A message's builder builds the same type.
    public static <T extends Message> T discardFields(T message) {
        if (findField(message) == null) {
            return message;
        }
        Message.Builder builder = message.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            List<Message> nested = listValues(message, field, JavaType.MESSAGE).stream()
                    .map(each -> discardFields((Message) each))
                    .toList();
            if (!nested.isEmpty()) {
                builder.setField(field, field.isRepeated() ? nested : nested.get(0));
            }
        }
        return (T) builder.build();
    }

    private static List<?> listValues(Message message, FieldDescriptor field, JavaType type) {
        if (field.getJavaType() != type) {
            return List.of();
        }
        if (field.isRepeated()) {
            return (List<?>) message.getField(field);
        }
        return message.hasField(field) ? List.of(message.getField(field)) : List.of();
    }
}
