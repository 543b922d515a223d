package io.shardfence.httpapi;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.ProtocolMessageEnum;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Outcome;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Converts protobuf messages to JSON trees. It differs from protobuf's own JSON mapping, which scripts handle badly:
 * 64-bit integers are numbers, a fixed64 is 16 hex digits, enum values are short and an absent field is null.
 */
public final class ProtoTrees {
    private ProtoTrees() {}

    /** Returns a mutable map of the fields in declaration order. Nested messages stay messages. */
    public static Map<String, @Nullable Object> toTree(Message message) {
        boolean omitsAbsentFields = omitsAbsentFields(message.getDescriptorForType());
        Map<String, @Nullable Object> tree = new LinkedHashMap<>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isRepeated()) {
                List<?> elements = (List<?>) message.getField(field);
                if (!elements.isEmpty() || !omitsAbsentFields) {
                    tree.put(field.getName(), convertList(field, elements));
                }
            } else if (!field.hasPresence() || message.hasField(field)) {
                tree.put(field.getName(), convertValue(field, message.getField(field)));
            } else if (!omitsAbsentFields && field.getRealContainingOneof() == null) {
                tree.put(field.getName(), null);
            }
        }
        return tree;
    }

    /** Returns whether absent fields and empty lists of {@code type} are left out, instead of being null and empty. */
    static boolean omitsAbsentFields(Descriptor type) {
        return type.equals(Outcome.getDescriptor()) || type.equals(CommandReply.getDescriptor());
    }

    /** Returns {@code too_late} for {@code OUTCOME_STATUS_TOO_LATE}. */
    public static String formatEnum(ProtocolMessageEnum value) {
        return formatEnum(value.getValueDescriptor());
    }

    static String formatEnum(EnumValueDescriptor value) {
        // The prefix is the type's name with an underscore after each word.
        String typeName = value.getType().getName();
        int prefixLength = typeName.length();
        for (int index = 0; index < typeName.length(); index++) {
            prefixLength += Character.isUpperCase(typeName.charAt(index)) ? 1 : 0;
        }
        return value.getName().substring(prefixLength).toLowerCase(Locale.ROOT);
    }

    private static List<Object> convertList(FieldDescriptor field, List<?> elements) {
        List<Object> list = new ArrayList<>(elements.size());
        for (Object element : elements) {
            list.add(convertValue(field, element));
        }
        return list;
    }

    private static Object convertValue(FieldDescriptor field, Object value) {
        return switch (field.getType()) {
            case FIXED64 -> Positions.formatHex((Long) value);
            case BYTES -> Base64.getEncoder().encodeToString(((ByteString) value).toByteArray());
            case ENUM -> formatEnum((EnumValueDescriptor) value);
            default -> value;
        };
    }
}
