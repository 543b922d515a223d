package io.shardfence.httpapi;

import static io.shardfence.httpapi.JsonSchemas.createObject;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupOperationRequest;
import io.shardfence.protocol.wire.BriefStatusReply;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.HealthReply;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.LostNodesRequest;
import io.shardfence.protocol.wire.NodeReply;
import io.shardfence.protocol.wire.RecoverReply;
import io.shardfence.protocol.wire.RecoverRequest;
import io.shardfence.protocol.wire.ReloadCredentialsReply;
import io.shardfence.protocol.wire.ShardChunksQuery;
import io.shardfence.protocol.wire.ShardChunksReply;
import io.shardfence.protocol.wire.StatusReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Derives the OpenAPI 3.1 description from the route table and the message types that the server itself uses. */
public final class OpenApi {
    private final JsonSchemas schemas = new JsonSchemas();
    private final Map<String, Map<String, Object>> paths = new LinkedHashMap<>();

    private OpenApi() {}

    public static Map<String, Object> describeApi() {
        OpenApi api = new OpenApi();
        AdminRoutes.ALL.stream().map(AdminRoutes::findVariants).distinct().forEach(api::addAdminOperation);
        api.addNodeOperation(
                "GET",
                HttpApi.SHARD_CHUNKS_PATH,
                "shard_chunks",
                ShardChunksQuery.getDescriptor().getFields(),
                ShardChunksReply.getDescriptor());
        api.addNodeOperation("GET", HttpApi.HEALTH_PATH, "health", List.of(), HealthReply.getDescriptor());
        api.addNodeOperation("GET", HttpApi.READY_PATH, "ready", List.of(), HealthReply.getDescriptor());
        api.addNodeOperation("GET", HttpApi.NODE_PATH, "node", List.of(), NodeReply.getDescriptor());
        api.addNodeOperation(
                "POST",
                HttpApi.RECOVER_PATH,
                "recover",
                RecoverRequest.getDescriptor().getFields(),
                RecoverReply.getDescriptor());
        api.addNodeOperation(
                "POST",
                HttpApi.RELOAD_CREDENTIALS_PATH,
                "reload_credentials",
                List.of(),
                ReloadCredentialsReply.getDescriptor());
        api.addNodeOperation(
                "POST",
                HttpApi.LOST_NODES_PATH,
                "recover_lost_nodes",
                LostNodesRequest.getDescriptor().getFields(),
                LostNodesReply.getDescriptor());
        List.of(BackupOperation.values()).forEach(api::addBackupOperation);
        return createObject(
                "openapi", "3.1.0",
                "info", createObject("title", "Shardfence", "version", "1"),
                "security", List.of(createObject("token", List.of()), createObject()),
                "paths", api.paths,
                "components",
                        createObject(
                                "securitySchemes",
                                        createObject("token", createObject("type", "http", "scheme", "bearer")),
                                "schemas", api.schemas.getComponents()));
    }

    private void addAdminOperation(List<AdminRoute> variants) {
        AdminRoute first = variants.get(0);
        boolean hasKinds = variants.size() > 1;
        List<Input> inputs =
                variants.stream().map(route -> describeInput(route, hasKinds)).toList();
        String name = hasKinds ? first.fieldPath().get(0) + "_job" : first.getKind();
        addOperation(
                first.method(),
                first.path(),
                name,
                inputs,
                describeResponses(first.getReplyField().getMessageType()));
    }

    private void addNodeOperation(
            String method, PathTemplate path, String name, List<FieldDescriptor> fields, Descriptor reply) {
        addOperation(
                method, path, name, List.of(new Input(describeFields(fields), List.of())), describeResponses(reply));
    }

    private void addBackupOperation(BackupOperation operation) {
        List<FieldDescriptor> fields = operation.getFields().stream()
                .map(BackupOperationRequest.getDescriptor()::findFieldByName)
                .toList();
        Map<String, Object> responses = describeResponses(ErrorReply.getDescriptor());
        responses.put(
                "200", describeBody("The command's output under --json.", List.of(createObject("type", "object"))));
        addOperation(
                "POST",
                operation.getPath(),
                operation.getOperationId(),
                List.of(new Input(describeFields(fields), operation.getRequiredFields())),
                responses);
    }

    private static Input describeInput(AdminRoute route, boolean hasKinds) {
        List<FieldDescriptor> fields = new ArrayList<>(route.getRequestType().getFields());
        if (route.takesCommandFields()) {
            AdminRoute.COMMAND_FIELDS.forEach(
                    name -> fields.add(Command.getDescriptor().findFieldByName(name)));
        }
        route.listRequestFields()
                .forEach(name -> fields.add(AdminRequest.getDescriptor().findFieldByName(name)));
        Input input = new Input(describeFields(fields), new ArrayList<>(route.requiredFields()));
        if (hasKinds) {
            input.properties().put(AdminRoute.KIND_FIELD, createObject("const", route.getKind()));
            input.required().add(AdminRoute.KIND_FIELD);
        }
        return input;
    }

    private static Map<String, Object> describeFields(List<FieldDescriptor> fields) {
        Map<String, Object> properties = new LinkedHashMap<>();
        fields.forEach(field -> properties.put(field.getName(), JsonSchemas.describeRequestField(field)));
        return properties;
    }

    private void addOperation(
            String method, PathTemplate path, String name, List<Input> inputs, Map<String, Object> responses) {
        List<Object> parameters = new ArrayList<>();
        Input first = inputs.get(0);
        for (String field : List.copyOf(first.properties().keySet())) {
            boolean inPath = path.template().contains("{" + field + "}");
            if (inPath || method.equals("GET")) {
                parameters.add(createObject(
                        "name",
                        field,
                        "in",
                        inPath ? "path" : "query",
                        "required",
                        inPath || first.required().contains(field),
                        "schema",
                        Objects.requireNonNull(first.properties().remove(field))));
            }
        }
        Map<String, Object> operation = createObject("operationId", name, "parameters", parameters);
        if (method.equals("POST")) {
            List<Map<String, Object>> bodies = inputs.stream()
                    .map(input -> JsonSchemas.describeObject(input.properties(), input.required()))
                    .toList();
            operation.put("requestBody", describeBody("The request.", bodies));
        }
        operation.put("responses", responses);
        paths.computeIfAbsent(path.template(), template -> new LinkedHashMap<>())
                .put(method.toLowerCase(Locale.ROOT), operation);
    }

    private Map<String, Object> describeResponses(Descriptor reply) {
        List<Map<String, Object>> failures = new ArrayList<>(List.of(schemas.referToReply(ErrorReply.getDescriptor())));
        if (reply.equals(CommandReply.getDescriptor()) || reply.equals(CheckReply.getDescriptor())) {
            failures.add(schemas.referToReply(reply));
        }
        List<Map<String, Object>> successes = new ArrayList<>(List.of(schemas.referToReply(reply)));
        if (reply.equals(StatusReply.getDescriptor())) {
            successes.add(schemas.referToReply(BriefStatusReply.getDescriptor()));
        }
        return createObject(
                "200", describeBody("Done.", successes),
                "default", describeBody("See outcome.status. After 503, send the same id again.", failures));
    }

    private static Map<String, Object> describeBody(String description, List<Map<String, Object>> alternatives) {
        Object schema = alternatives.size() == 1 ? alternatives.get(0) : createObject("oneOf", alternatives);
        return createObject(
                "description",
                description,
                "content",
                createObject("application/json", createObject("schema", schema)));
    }

    private record Input(Map<String, Object> properties, List<String> required) {}
}
