package io.shardfence.server.http;

import io.shardfence.config.Credentials;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.NodeEventRecord;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ReloadCredentialsReply;
import io.shardfence.server.node.ListenerSecurity;
import io.shardfence.server.node.NodeContext;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The route that makes this node read its credential files again. It needs no quorum. */
record CredentialsHandler(NodeContext context, AuditOutbox outbox, Executor fileExecutor) {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialsHandler.class);

    Route createRoute() {
        return new Route("POST", HttpApi.RELOAD_CREDENTIALS_PATH, Route.Access.ADMIN, this::handleRequest);
    }

    private CompletableFuture<Response> handleRequest(Request request) {
        if (!request.parseFields().isEmpty()) {
            throw new InvalidInputException("this route takes no fields");
        }
        ListenerSecurity security = context.security();
        if (security == null) {
            throw new InvalidInputException("this cluster has no credentials_directory, so there is nothing to reload");
        }
        return CompletableFuture.supplyAsync(() -> reloadFiles(security, request.caller()), fileExecutor);
    }

    private Response reloadFiles(ListenerSecurity security, HttpCaller caller) {
        try {
            security.reloadFiles();
        } catch (IllegalArgumentException e) {
            return Response.createError(
                    OutcomeStatus.OUTCOME_STATUS_REJECTED, "the node keeps its earlier credentials: " + e.getMessage());
        }
        LOG.info("{} has reloaded the credentials", caller);
        Command record = Command.newBuilder()
                .setId("reload-" + Long.toHexString(ThreadLocalRandom.current().nextLong()))
                .setCaller(caller.formatCaller(""))
                .setReloadCredentials(NodeEventRecord.newBuilder()
                        .setNode(context.node().name())
                        .setWallTimeUs(System.currentTimeMillis() * 1_000))
                .build();
        var unused =
                outbox.saveCommand(record).thenRunAsync(() -> outbox.sendCommand(record, () -> {}), context.runtime());
        Map<String, List<X509Certificate>> certificates = security.certificates();
        Instant expiry = Objects.requireNonNull(certificates.get(Credentials.NODE_CERTIFICATE))
                .get(0)
                .getNotAfter()
                .toInstant();
        ReloadCredentialsReply.Builder reply = ReloadCredentialsReply.newBuilder()
                .setNode(context.node().name())
                .setCertificateExpiryTimeUs(expiry.toEpochMilli() * 1_000)
                .setAuthorityCount(Objects.requireNonNull(certificates.get(Credentials.CA_CERTIFICATE))
                        .size());
        return Response.createJson(200, reply.build());
    }
}
