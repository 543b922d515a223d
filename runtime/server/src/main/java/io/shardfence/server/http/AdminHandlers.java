package io.shardfence.server.http;

import com.google.protobuf.Message;
import io.shardfence.httpapi.AdminRoute;
import io.shardfence.httpapi.AdminRoutes;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Queries;
import io.shardfence.protocol.RecoveryAdvice;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.WaitingGroup;
import io.shardfence.routing.ClusterClient;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Serves the {@link AdminRoutes} by sending each request to the coordinators. */
record AdminHandlers(
        ClusterClient client,
        Supplier<List<WaitingGroup>> waitingGroups,
        QueryGates gates,
        Supplier<List<NodeInfo>> knownNodes,
        Predicate<String> isFileSecretHash,
        Executor logicExecutor) {
    List<Route> createRoutes() {
        return AdminRoutes.ALL.stream()
                .map(AdminRoutes::findVariants)
                .distinct()
                .map(this::createRoute)
                .toList();
    }

    private Route createRoute(List<AdminRoute> variants) {
        AdminRoute first = variants.get(0);
        Route.Access access = first.path().template().startsWith("/v1/users") && first.changesState()
                ? Route.Access.ADMIN
                : first.changesState() ? Route.Access.OPERATOR : Route.Access.READ_ONLY;
        return new Route(first.method(), first.path(), access, request -> handleRequest(variants, request));
    }

    private CompletableFuture<Response> handleRequest(List<AdminRoute> variants, Request httpRequest) {
        AdminRequest request =
                stampCommand(AdminRoutes.decodeRequest(variants, httpRequest.parseFields()), httpRequest.caller());
        int timeoutMs = RequestTimeouts.getTimeoutMs(request.getTimeoutMs(), request.hasCommand());
        StartCommand start = request.getCommand().getStart();
        if (request.getCommand().hasStart() && start.getStopId().isEmpty() && !start.hasObservedHolds()) {
            throw new InvalidInputException(
                    "a start needs 'stop_id' or 'observed_holds', so that it cannot release a later stop; GET /v1/status lists the holds");
        } else if (Users.changesUsers(request.getCommand())
                && httpRequest.caller().principal() == null) {
            throw new InvalidInputException(
                    "this cluster has no credentials_directory, so it accepts everyone and has no users; create it with `shardfence init`");
        } else if (Users.changesUsers(request.getCommand())
                && isFileSecretHash.test(Users.getPasswordHash(request.getCommand()))) {
            throw new InvalidInputException(
                    "password_sha256 is that of a credential file, which would stay valid after `credentials retire`; generate a random password");
        } else if (Users.lacksPassword(request.getCommand())) {
            return sendWithNewPassword(request, timeoutMs);
        } else if (request.getCommand().hasRemoveUser()) {
            return sendUserRemoval(request, timeoutMs);
        } else if (variants.get(0).changesState()) {
            return sendRequest(request, timeoutMs, Runnable::run);
        }
        QueryGate gate = Queries.isLarge(request) ? gates.large() : gates.small();
        return gate.submitQuery(timeoutMs, (remainingMs, encoder) -> sendRequest(request, remainingMs, encoder));
    }

    private CompletableFuture<Response> sendRequest(AdminRequest request, int timeoutMs, Executor encoder) {
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        client.sendAdminRequest(request, timeoutMs, reply::complete);
        return reply.thenCompose(result -> encodeReply(request, result, encoder));
    }

    private CompletableFuture<Response> sendUserRemoval(AdminRequest request, int timeoutMs) {
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        client.sendAdminRequest(request, timeoutMs, reply::complete);
        return reply.thenCompose(result ->
                        addUnconfirmedNodes(result, TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime())))
                .thenCompose(result -> encodeReply(request, result, Runnable::run));
    }

    private CompletableFuture<AdminReply> addUnconfirmedNodes(AdminReply result, long remainingMs) {
        if (!result.getCommand().getOutcome().hasTopologyVersion()) {
            return CompletableFuture.completedFuture(result);
        }
        // A poll takes one interval, and its query at most another.
        long pollCount =
                Math.min(UnconfirmedNodes.MAX_POLL_COUNT, remainingMs / (2 * UnconfirmedNodes.POLL_INTERVAL_MS));
        return UnconfirmedNodes.findNames(
                        result.getCommand().getOutcome().getTopologyVersion(),
                        knownNodes.get().stream().map(NodeInfo::getName).toList(),
                        (int) pollCount,
                        this::pollShards)
                .thenApply(names -> result.toBuilder()
                        .setCommand(result.getCommand().toBuilder().addAllUnconfirmedNodes(names))
                        .build());
    }

    private CompletableFuture<AdminReply> pollShards() {
        AdminRequest query = AdminRequest.newBuilder()
                .setShards(ShardsQuery.getDefaultInstance())
                .build();
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        CompletableFuture.delayedExecutor(UnconfirmedNodes.POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, logicExecutor)
                .execute(() -> client.sendAdminRequest(query, UnconfirmedNodes.POLL_INTERVAL_MS, reply::complete));
        return reply;
    }

    private static AdminRequest stampCommand(AdminRequest request, HttpCaller caller) {
        AdminRequest.Builder stamped =
                Users.stampCaller(request, caller::formatCaller).toBuilder().setCredentialId(caller.getCredentialId());
        if (request.hasCommand() && request.getCommand().getInvocation() == 0) {
            stamped.getCommandBuilder()
                    .setInvocation(ThreadLocalRandom.current().nextLong());
        }
        return stamped.build();
    }

    /** The coordinators get only the hash of a password that this node generates. */
    private CompletableFuture<Response> sendWithNewPassword(AdminRequest request, int timeoutMs) {
        String password = Users.generatePassword(new SecureRandom());
        AdminRequest.Builder hashed = request.toBuilder();
        Users.setPassword(hashed.getCommandBuilder(), password);
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        client.sendAdminRequest(hashed.build(), timeoutMs, reply::complete);
        return reply.thenCompose(result -> {
            AdminReply.Builder shown = result.toBuilder();
            if (result.hasCommand()) {
                shown.setCommand(Users.addPassword(result.getCommand(), password));
            }
            return encodeReply(request, shown.build(), Runnable::run);
        });
    }

    private CompletableFuture<Response> encodeReply(AdminRequest request, AdminReply reply, Executor encoder) {
        int status = getHttpStatus(request, reply);
        Message body = addWaitingGroups(
                AdminRoutes.encodeReply(request, Users.omitUserTable(BackupResponses.decodeOutcome(request, reply))));
        String leaderId = String.valueOf(reply.getLeaderNode());
        return CompletableFuture.supplyAsync(
                () -> Response.createJson(status, body)
                        .withHeader(HttpApi.LEADER_HEADER, leaderId)
                        .withHeader(HttpApi.HISTORY_HEADER, Histories.formatId(reply.getHistoryId())),
                encoder);
    }

    /** A coordinator group that waits for recovery cannot answer, so the node adds what it knows by itself. */
    private Message addWaitingGroups(Message body) {
        if (body instanceof ErrorReply error
                && error.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
            return error.toBuilder()
                    .addAllWaitingGroups(RecoveryAdvice.replaceBootstrapAdvice(
                            waitingGroups.get(), error.getOutcome().getReason()))
                    .build();
        }
        return body;
    }

    private static int getHttpStatus(AdminRequest request, AdminReply reply) {
        if (!reply.hasError() && Queries.isCheck(request)) {
            return Queries.findCheck(reply).filter(CheckReply::getOk).isPresent() ? 200 : 409;
        }
        if (!reply.hasError() && !request.hasCommand()) {
            return 200;
        }
        return Outcomes.isReleasedStop(reply.getCommand())
                        || Outcomes.hasInconsistentVolumes(reply.getCommand().getOutcome())
                ? 409
                : HttpApi.getHttpStatus(Outcomes.getOutcome(reply).getStatus());
    }
}
