package io.shardfence.httpapi;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP form of an {@link AdminRequest}. Its fields are those of the message at {@code fieldPath}, plus
 * {@code timeout_ms}, plus a command's {@link #COMMAND_FIELDS}.
 *
 * @param fieldPath the field names that lead from the AdminRequest to the message, such as {@code [command, stop]}
 * @param requiredFields the fields without a safe default
 */
public record AdminRoute(String method, PathTemplate path, List<String> fieldPath, List<String> requiredFields) {
    public static final String TIMEOUT_FIELD = "timeout_ms";
    public static final String SECRETS_FIELD = "job_secrets";
    public static final String KIND_FIELD = "kind";
    public static final List<String> COMMAND_FIELDS = List.of("id", "caller", "invocation");

    private static final String SCHEDULE_FIELD = "schedule";

    /** Returns the value of {@code kind} that selects this route among those with its method and path. */
    public String getKind() {
        return fieldPath.get(fieldPath.size() - 1);
    }

    public boolean changesState() {
        return List.of("command", "step_down", "recover_coordinators").contains(fieldPath.get(0));
    }

    public Descriptor getRequestType() {
        Descriptor type = AdminRequest.getDescriptor();
        for (String name : fieldPath) {
            type = type.findFieldByName(name).getMessageType();
        }
        return type;
    }

    /** Returns the field of {@link AdminReply} that answers this route. */
    public FieldDescriptor getReplyField() {
        String name = fieldPath.get(0);
        return AdminReply.getDescriptor().findFieldByName(name.equals("outcome") ? "command" : name);
    }

    /** Returns the fields of the {@link AdminRequest} itself that this route takes. */
    List<String> listRequestFields() {
        return getKind().equals("begin_repository_job")
                ? List.of(TIMEOUT_FIELD, SECRETS_FIELD)
                : List.of(TIMEOUT_FIELD);
    }

    /** A dry run takes the body of its command, and ignores these fields. */
    boolean takesCommandFields() {
        return List.of("command", "plan", "node_plan").contains(fieldPath.get(0));
    }

    boolean matchesRequest(AdminRequest request) {
        return findPayload(request) != null;
    }

    /** Consumes {@code fields}, which no longer include {@code kind}. */
    AdminRequest bindRequest(Map<String, @Nullable Object> fields) {
        RequestFields.requireFields(fields, requiredFields);
        if (changesState()) {
            SelectorFields.requireValues(fields);
        }
        AdminRequest.Builder request = AdminRequest.newBuilder();
        List<Message.Builder> builders = new ArrayList<>(List.of(request));
        for (String name : fieldPath) {
            Message.Builder parent = builders.get(builders.size() - 1);
            builders.add(parent.newBuilderForField(findField(parent, name)));
        }
        ProtoBinder.STRICT.bindFields(removeFields(fields, listRequestFields()), request);
        if (builders.get(1) instanceof Command.Builder command) {
            ProtoBinder.STRICT.bindFields(removeFields(fields, COMMAND_FIELDS), command);
            // Protobuf cannot tell an absent list from an empty one, which removes the windows.
            if (fields.get(SCHEDULE_FIELD) instanceof Map<?, ?> schedule && schedule.get("windows") == null) {
                command.setKeepWindows(true);
            }
        } else if (takesCommandFields()) {
            ProtoBinder.STRICT.bindFields(removeFields(fields, COMMAND_FIELDS), Command.newBuilder());
        }
        ProtoBinder.STRICT.bindFields(fields, builders.get(fieldPath.size()));
        for (int depth = fieldPath.size() - 1; depth >= 0; depth--) {
            Message.Builder parent = builders.get(depth);
            parent.setField(
                    findField(parent, fieldPath.get(depth)),
                    builders.get(depth + 1).build());
        }
        return request.build();
    }

    /** Returns the fields that {@link #bindRequest} turns back into {@code request}. */
    Map<String, @Nullable Object> extractFields(AdminRequest request) {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        if (request.hasCommand() || request.hasPlan()) {
            Command command = request.hasCommand() ? request.getCommand() : request.getPlan();
            fields.putAll(removeFields(ProtoTrees.toTree(command), COMMAND_FIELDS));
        }
        Message payload = findPayload(request);
        if (payload != null) {
            fields.putAll(ProtoTrees.toTree(payload));
            // A node rejects a field that it does not know, so a request names only those that it needs.
            payload.getDescriptorForType().getFields().stream()
                    .filter(field -> !payload.getAllFields().containsKey(field))
                    .map(FieldDescriptor::getName)
                    .filter(name ->
                            !requiredFields.contains(name) && !path.template().contains("{" + name + "}"))
                    .forEach(fields::remove);
        }
        if (request.getCommand().getKeepWindows()) {
            fields.put(
                    SCHEDULE_FIELD,
                    Map.of(
                            "time_zone",
                            request.getCommand()
                                    .getUpdateSettings()
                                    .getSchedule()
                                    .getTimeZone()));
        }
        if (request.hasJobSecrets()) {
            fields.put(SECRETS_FIELD, ProtoTrees.toTree(request.getJobSecrets()));
        }
        if (request.getTimeoutMs() > 0) {
            fields.put(TIMEOUT_FIELD, request.getTimeoutMs());
        }
        return fields;
    }

    private @Nullable Message findPayload(AdminRequest request) {
        Message message = request;
        for (String name : fieldPath) {
            FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
            if (!message.hasField(field)) {
                return null;
            }
            message = (Message) message.getField(field);
        }
        return message;
    }

    private static FieldDescriptor findField(Message.Builder builder, String name) {
        return builder.getDescriptorForType().findFieldByName(name);
    }

    private static Map<String, @Nullable Object> removeFields(
            Map<String, @Nullable Object> fields, List<String> names) {
        Map<String, @Nullable Object> removed = new LinkedHashMap<>();
        for (String name : names) {
            removed.put(name, fields.remove(name));
        }
        return removed;
    }
}
