package io.shardfence.httpapi;

import static io.shardfence.httpapi.InvalidInputException.quoteInput;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sets protobuf fields from a JSON tree, as the inverse of {@link ProtoTrees}. A null counts as an absent field. */
public enum ProtoBinder {
    /** For requests: refuses unknown fields, negative numbers and unpaired surrogates. */
    STRICT,
    /** For replies: ignores the fields that a newer server added, and reads its new enum values as the unspecified one. */
    LENIENT;

    private static final int POSITION_DIGITS = 16;
    /** {@link Descriptor#findFieldByName} builds and hashes a qualified name in every call. */
    private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS_BY_TYPE = new ConcurrentHashMap<>();

    /** A value from a URL, whose type only its field determines. */
    record UrlValue(String text) {}

    /** Returns {@code builder}, or throws {@link InvalidInputException}. */
    public <B extends Message.Builder> B bindFields(Map<?, ?> tree, B builder) {
        for (Map.Entry<?, ?> entry : tree.entrySet()) {
            bindField(entry.getKey().toString(), entry.getValue(), builder);
        }
        return builder;
    }

    private void bindField(String name, @Nullable Object value, Message.Builder builder) {
        FieldDescriptor field = FIELDS_BY_TYPE
                .computeIfAbsent(builder.getDescriptorForType(), ProtoBinder::indexFields)
                .get(name);
        if (field == null && this == STRICT) {
            throw new InvalidInputException("unknown field " + quoteInput(name));
        }
        if (field == null || value == null) {
            return;
        }
        if (!field.isRepeated()) {
            builder.setField(field, convertValue(field, value, builder));
        } else if (value instanceof List<?> elements) {
            for (Object element : elements) {
                builder.addRepeatedField(field, convertValue(field, element, builder));
            }
        } else {
            throw createTypeError(field, "an array", value);
        }
    }

    private static Map<String, FieldDescriptor> indexFields(Descriptor type) {
        return type.getFields().stream().collect(Collectors.toMap(FieldDescriptor::getName, field -> field));
    }

    private Object convertValue(FieldDescriptor field, @Nullable Object value, Message.Builder parent) {
        return switch (field.getType()) {
            case INT32 -> Integer.valueOf((int) convertInteger(field, value, Integer.MAX_VALUE));
            case INT64 -> Long.valueOf(convertInteger(field, value, Long.MAX_VALUE));
            case FIXED64 -> Long.valueOf(convertPosition(field, value));
            case BOOL -> convertBoolean(field, value);
            case STRING -> convertString(field, value);
            case BYTES -> convertBytes(field, value);
            case ENUM -> convertEnum(field, value);
            case MESSAGE -> {
                if (!(value instanceof Map<?, ?> tree)) {
                    throw createTypeError(field, "an object", value);
                }
                yield bindFields(tree, parent.newBuilderForField(field)).build();
            }
            default -> throw new IllegalStateException(field.getFullName() + " has no JSON form");
        };
    }

    /** The error omits the value, which may be a key. */
    private ByteString convertBytes(FieldDescriptor field, @Nullable Object value) {
        String text = convertString(field, value);
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("field '" + field.getName() + "' must be Base64");
        }
    }

    private long convertInteger(FieldDescriptor field, @Nullable Object value, long maximum) {
        long minimum = this == STRICT ? 0 : -maximum - 1;
        Object parsed = value instanceof UrlValue url ? parseInteger(url.text()) : value;
        if (parsed instanceof Long number && number >= minimum && number <= maximum) {
            return number;
        }
        throw createTypeError(field, "an integer from " + minimum + " to " + maximum, value);
    }

    private static @Nullable Long parseInteger(String text) {
        try {
            return Long.valueOf(text);
        } catch (NumberFormatException e) {
            return null;
        }
    }

    private long convertPosition(FieldDescriptor field, @Nullable Object value) {
        String text = convertString(field, value);
        if (text.length() != POSITION_DIGITS || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw createTypeError(field, POSITION_DIGITS + " hex digits", value);
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    private static Boolean convertBoolean(FieldDescriptor field, @Nullable Object value) {
        if (value instanceof Boolean flag) {
            return flag;
        }
        if (value instanceof UrlValue url
                && (url.text().equals("true") || url.text().equals("false"))) {
            return Boolean.valueOf(url.text());
        }
        throw createTypeError(field, "true or false", value);
    }

    private String convertString(FieldDescriptor field, @Nullable Object value) {
        if (!((value instanceof UrlValue url ? url.text() : value) instanceof String text)) {
            throw createTypeError(field, "a string", value);
        }
        // Protobuf would store an unpaired surrogate as '?', so that two command ids could become one.
        if (this == STRICT && !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw new InvalidInputException("field '" + field.getName() + "' contains an unpaired surrogate");
        }
        return text;
    }

    private EnumValueDescriptor convertEnum(FieldDescriptor field, @Nullable Object value) {
        String text = convertString(field, value);
        List<String> names = new ArrayList<>();
        for (EnumValueDescriptor candidate : field.getEnumType().getValues()) {
            String name = ProtoTrees.formatEnum(candidate);
            if (name.equals(text)) {
                return candidate;
            }
            names.add(name);
        }
        if (this == LENIENT) {
            return field.getEnumType().getValues().get(0);
        }
        throw createTypeError(field, "one of " + names.subList(1, names.size()), value);
    }

    private static InvalidInputException createTypeError(
            FieldDescriptor field, String expected, @Nullable Object value) {
        String actual = value instanceof Map ? "an object" : value instanceof List ? "an array" : describeScalar(value);
        return new InvalidInputException("field '" + field.getName() + "' must be " + expected + ", but is " + actual);
    }

    private static String describeScalar(@Nullable Object value) {
        if (value instanceof UrlValue url) {
            return quoteInput(url.text());
        }
        return value instanceof String text ? "the string " + quoteInput(text) : String.valueOf(value);
    }
}
