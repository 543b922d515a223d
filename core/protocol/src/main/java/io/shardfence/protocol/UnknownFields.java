package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import java.io.IOException;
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
        return findField(message.getDescriptorForType(), message.toByteString());
    }

    /**
     * As {@link #findField(Message)}, for a serialized message of {@code type}. Protobuf's reflection would visit every absent field,
     * and its first use for a type takes milliseconds.
     */
    public static @Nullable String findField(Descriptor type, ByteString bytes) {
        try {
            return findField(type, bytes.newCodedInput());
        } catch (IOException e) {
            throw new IllegalArgumentException("the bytes are no message of " + type.getName(), e);
        }
    }

    /** As {@link #findField}, without serializing the operation. */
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
            List<Message> nested = listNestedMessages(message, field).stream()
                    .map(each -> discardFields((Message) each))
                    .toList();
            if (!nested.isEmpty()) {
                builder.setField(field, field.isRepeated() ? nested : nested.get(0));
            }
        }
        return (T) builder.build();
    }

    static @Nullable String findField(Descriptor type, CodedInputStream input) throws IOException {
        for (int tag; (tag = input.readTag()) != 0; ) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            boolean isDelimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
            if (field == null
                    || !(wireType == field.getLiteType().getWireType() || (isDelimited && field.isPackable()))) {
                return "field " + WireFormat.getTagFieldNumber(tag) + " of " + type.getName();
            }
            String description = null;
            if (field.getJavaType() != JavaType.MESSAGE && field.getJavaType() != JavaType.ENUM) {
                input.skipField(tag);
            } else if (isDelimited) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                description = field.getJavaType() == JavaType.MESSAGE
                        ? findField(field.getMessageType(), input)
                        : findPackedValue(field.getEnumType(), input);
                input.popLimit(outerLimit);
            } else {
                description = describeIfUnknown(field.getEnumType(), input.readEnum());
            }
            if (description != null) {
                return description;
            }
        }
        return null;
    }

    private static @Nullable String findPackedValue(EnumDescriptor type, CodedInputStream input) throws IOException {
        String description = null;
        while (description == null && !input.isAtEnd()) {
            description = describeIfUnknown(type, input.readEnum());
        }
        return description;
    }

    private static @Nullable String describeIfUnknown(EnumDescriptor type, int number) {
        return type.findValueByNumber(number) == null ? "value " + number + " of " + type.getName() : null;
    }

    private static List<?> listNestedMessages(Message message, FieldDescriptor field) {
        if (field.getJavaType() != JavaType.MESSAGE) {
            return List.of();
        }
        if (field.isRepeated()) {
            return (List<?>) message.getField(field);
        }
        return message.hasField(field) ? List.of(message.getField(field)) : List.of();
    }
}
