package io.shardfence.httpapi;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BriefStatusReply;
import io.shardfence.protocol.wire.ErrorReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routes that the coordinators answer. The server decodes requests by this table and the client encodes them. */
public final class AdminRoutes {
    public static final List<AdminRoute> ALL = List.of(
            createRoute("POST", "/v1/stop", "command.stop", "id"),
            createRoute("POST", "/v1/start", "command.start", "id"),
            createRoute("POST", "/v1/jobs", "command.reshard", "id", "range", "to"),
            createRoute("POST", "/v1/jobs", "command.drain", "id", "shard"),
            createRoute("POST", "/v1/repository-jobs", "command.begin_repository_job", "id"),
            createRoute("POST", "/v1/backup-schedule", "command.set_backup_schedule", "id", "every_ms"),
            createRoute("POST", "/v1/jobs/{job}/abort", "command.abort", "id"),
            createRoute("POST", "/v1/jobs/{job}/update", "command.update_job", "id"),
            createRoute("POST", "/v1/settings", "command.update_settings", "id"),
            createRoute("POST", "/v1/rules/{rule}/remove", "command.remove_rule", "id"),
            createRoute("POST", "/v1/nodes", "command.change_node", "id"),
            createRoute("POST", "/v1/nodes/{node}/maintenance", "command.maintenance", "id", "duration_ms"),
            createRoute("POST", "/v1/maintenance", "command.domain_maintenance", "id", "duration_ms"),
            createRoute("POST", "/v1/shards", "command.add_shards", "id", "count"),
            createRoute("POST", "/v1/restore/begin", "command.begin_restore", "id", "backup"),
            createRoute("POST", "/v1/restore/finish", "command.finish_restore", "id", "version"),
            createRoute("POST", "/v1/restore/abandon", "command.abandon_restore", "id", "version", "mode"),
            createRoute("POST", "/v1/restore/volumes", "command.restore_volumes", "id"),
            createRoute("POST", "/v1/recover/resume-history", "command.resume_history", "id"),
            createRoute("POST", "/v1/backups/{backup}/record", "command.record_backup", "id", "event"),
            createRoute("POST", "/v1/repair/approve", "command.approve_repair", "id"),
            createRoute("POST", "/v1/repair/accept-loss", "command.accept_loss", "id"),
            createRoute("POST", "/v1/scrub", "command.start_scrub", "id"),
            createRoute("POST", "/v1/upgrade/finalize", "command.finalize_upgrade", "id"),
            createRoute("POST", "/v1/users", "command.add_user", "id", "name", "role"),
            createRoute("POST", "/v1/users/{name}/rotate", "command.rotate_user", "id"),
            createRoute("POST", "/v1/users/{name}/remove", "command.remove_user", "id"),
            createRoute("GET", "/v1/users", "users"),
            createRoute("POST", "/v1/audit", "command.local_command", "id", "name"),
            createRoute("GET", "/v1/upgrade", "upgrade"),
            createRoute("POST", "/v1/step-down", "step_down"),
            createRoute("POST", "/v1/recover/coordinators", "recover_coordinators"),
            createRoute("POST", "/v1/plan", "plan.reshard", "range", "to"),
            createRoute("POST", "/v1/plan", "plan.drain", "shard"),
            createRoute("POST", "/v1/nodes/plan", "node_plan"),
            createRoute("GET", "/v1/chunks/top", "top_chunks"),
            createRoute("GET", "/v1/status", "status"),
            createRoute("GET", "/v1/health", "cluster_health"),
            createRoute("GET", "/v1/nodes/{node}/can-restart", "can_restart"),
            createRoute("GET", "/v1/can-restart", "can_restart_domain"),
            createRoute("GET", "/v1/shards", "shards"),
            createRoute("GET", "/v1/jobs", "jobs"),
            createRoute("GET", "/v1/jobs/{job}", "job"),
            createRoute("GET", "/v1/moves", "moves"),
            createRoute("GET", "/v1/history", "history"),
            createRoute("GET", "/v1/map", "map"),
            createRoute("GET", "/v1/outcomes/{id}", "outcome"),
            createRoute("GET", "/v1/audit", "audit"),
            createRoute("GET", "/v1/rules", "rules"),
            createRoute("GET", "/v1/timeline", "timeline"),
            createRoute("GET", "/v1/routes", "route_page.chunks", "start", "end"),
            createRoute("GET", "/v1/topology", "topology"));

    private AdminRoutes() {}

    /** Binds {@code fields} to one of {@code routes}, which share a method and a path and differ in their kind. */
    public static AdminRequest decodeRequest(List<AdminRoute> routes, Map<String, @Nullable Object> fields) {
        if (routes.size() == 1) {
            return routes.get(0).bindRequest(fields);
        }
        Object kind = fields.remove(AdminRoute.KIND_FIELD);
        for (AdminRoute route : routes) {
            if (route.getKind().equals(kind)) {
                return route.bindRequest(fields);
            }
        }
        throw new InvalidInputException("field 'kind' must be one of "
                + routes.stream().map(AdminRoute::getKind).toList());
    }

    public static HttpCall encodeRequest(AdminRequest request) {
        AdminRoute route = findRoute(request);
        Map<String, @Nullable Object> fields = route.extractFields(request);
        if (findVariants(route).size() > 1) {
            fields.put(AdminRoute.KIND_FIELD, route.getKind());
        }
        return HttpCall.encodeFields(route.method(), route.path(), fields);
    }

    /** Returns the message that is the HTTP body of {@code reply}. */
    public static Message encodeReply(AdminRequest request, AdminReply reply) {
        if (reply.hasError()) {
            return ErrorReply.newBuilder().setOutcome(reply.getError()).build();
        } else if (request.getStatus().getBrief()) {
            BriefStatusReply.Builder brief = BriefStatusReply.newBuilder();
            reply.getStatus().getAllFields().forEach((field, value) -> {
                FieldDescriptor briefField = BriefStatusReply.getDescriptor().findFieldByName(field.getName());
                if (briefField != null) {
                    brief.setField(briefField, value);
                }
            });
            return brief.build();
        }
        return (Message) reply.getField(
                AdminReply.getDescriptor().findFieldByNumber(reply.getKindCase().getNumber()));
    }

    /** Parses the body of a response to {@code request}. A failed command is a {@code command}, not an error. */
    public static AdminReply decodeReply(AdminRequest request, byte[] body) {
        Map<String, @Nullable Object> tree = Json.parseObject(body);
        AdminReply.Builder reply = AdminReply.newBuilder();
        if (tree.containsKey("outcome") && !tree.containsKey("replayed")) {
            return Outcomes.createFailure(
                    request,
                    ProtoBinder.LENIENT
                            .bindFields(tree, ErrorReply.newBuilder())
                            .getOutcome());
        }
        FieldDescriptor field = findRoute(request).getReplyField();
        Message payload = ProtoBinder.LENIENT
                .bindFields(tree, reply.newBuilderForField(field))
                .build();
        return reply.setField(field, payload).build();
    }

    /** Returns the routes with the method and path of {@code route}, including itself. */
    public static List<AdminRoute> findVariants(AdminRoute route) {
        List<AdminRoute> variants = new ArrayList<>();
        for (AdminRoute other : ALL) {
            if (other.method().equals(route.method())
                    && other.path().template().equals(route.path().template())) {
                variants.add(other);
            }
        }
        return variants;
    }

    private static AdminRoute findRoute(AdminRequest request) {
        for (AdminRoute route : ALL) {
            if (route.matchesRequest(request)) {
                return route;
            }
        }
        throw new InvalidInputException("the request is incomplete: no route accepts " + request.getKindCase());
    }

    private static AdminRoute createRoute(String method, String path, String fieldPath, String... requiredFields) {
        return new AdminRoute(method, new PathTemplate(path), List.of(fieldPath.split("\\.")), List.of(requiredFields));
    }
}
