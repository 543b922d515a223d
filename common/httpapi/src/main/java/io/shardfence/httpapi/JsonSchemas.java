package io.shardfence.httpapi;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Describes, as JSON Schema, the trees that {@link ProtoTrees} writes and {@link ProtoBinder} reads. */
final class JsonSchemas {
    private final Map<String, Object> components = new TreeMap<>();

    /** Returns a map that keeps the order of {@code namesAndValues}, which alternates names and values. */
    static Map<String, Object> createObject(Object... namesAndValues) {
        Map<String, Object> object = new LinkedHashMap<>();
        for (int index = 0; index < namesAndValues.length; index += 2) {
            object.put((String) namesAndValues[index], namesAndValues[index + 1]);
        }
        return object;
    }

    static Map<String, Object> describeObject(Map<String, Object> properties, List<String> required) {
        return createObject(
                "type", "object", "properties", properties, "required", required, "additionalProperties", false);
    }

    /** Returns the schemas that {@link #referToReply} has referred to, by name. */
    Map<String, Object> getComponents() {
        return components;
    }

    Map<String, Object> referToReply(Descriptor type) {
        if (!components.containsKey(type.getName())) {
            components.put(type.getName(), describeReply(type));
        }
        return createObject("$ref", "#/components/schemas/" + type.getName());
    }

    /** In a request every nested field is optional, so nested types are written inline. */
    static Map<String, Object> describeRequestField(FieldDescriptor field) {
        return describeField(field, type -> {
            Map<String, Object> properties = new LinkedHashMap<>();
            type.getFields().forEach(nested -> properties.put(nested.getName(), describeRequestField(nested)));
            return describeObject(properties, List.of());
        });
    }

    private Map<String, Object> describeReply(Descriptor type) {
        Map<String, Object> properties = new LinkedHashMap<>();
        List<String> required = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            boolean omittable = field.getRealContainingOneof() != null
                    || (ProtoTrees.omitsAbsentFields(type) && (field.hasPresence() || field.isRepeated()));
            Map<String, Object> schema = describeField(field, this::referToReply);
            boolean nullable = field.hasPresence() && !omittable;
            properties.put(
                    field.getName(),
                    nullable ? createObject("oneOf", List.of(schema, createObject("type", "null"))) : schema);
            if (!omittable) {
                required.add(field.getName());
            }
        }
        return describeObject(properties, required);
    }

    private static Map<String, Object> describeField(
            FieldDescriptor field, Function<Descriptor, Map<String, Object>> messages) {
        Map<String, Object> element = switch (field.getType()) {
            case INT32 -> createObject("type", "integer", "format", "int32");
            case INT64 -> createObject("type", "integer", "format", "int64");
            case FIXED64 -> createObject("type", "string", "pattern", "^[0-9a-fA-F]{16}$");
            case BOOL -> createObject("type", "boolean");
            case STRING -> createObject("type", "string");
            case BYTES -> createObject("type", "string", "contentEncoding", "base64");
            case ENUM ->
                createObject(
                        "type",
                        "string",
                        "enum",
                        field.getEnumType().getValues().stream()
                                .skip(1)
                                .map(ProtoTrees::formatEnum)
                                .toList());
            case MESSAGE -> messages.apply(field.getMessageType());
            default -> throw new IllegalStateException(field.getFullName() + " has no JSON form");
        };
        return field.isRepeated() ? createObject("type", "array", "items", element) : element;
    }
}
