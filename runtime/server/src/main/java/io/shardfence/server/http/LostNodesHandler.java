package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.LostNodesRequest;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.raft.lost.LostNodeRecovery;
import io.shardfence.server.node.NodeContext;
import java.util.concurrent.CompletableFuture;

/** Runs {@code recover --lost-nodes} on this node, which needs no quorum. */
record LostNodesHandler(NodeContext context) {
    private static final long ADMIN_TIMEOUT_MS = 2_000;
    private static final int MAX_CALLER_LENGTH = 512;

    /** The longest round: a survey, and two requests to the coordinators. */
    private static final int ROUND_TIMEOUT_MS = 7_000;

    Route createRoute() {
        return new Route("POST", HttpApi.LOST_NODES_PATH, Route.Access.OPERATOR, this::recoverGroups);
    }

    private CompletableFuture<Response> recoverGroups(Request request) {
        LostNodesRequest.Builder body =
                ProtoBinder.STRICT.bindFields(request.parseFields(), LostNodesRequest.newBuilder());
        checkRequest(body);
        int timeoutMs = body.getTimeoutMs() == 0
                ? HttpApi.MAX_TIMEOUT_MS
                : Math.min(body.getTimeoutMs(), HttpApi.MAX_TIMEOUT_MS);
        body.setTimeoutMs(Math.max(0, timeoutMs - ROUND_TIMEOUT_MS))
                .setCaller(request.caller().formatCaller(body.getCaller()));
        CompletableFuture<Response> response = new CompletableFuture<>();
        LostNodeRecovery.Listener listener = new LostNodeRecovery.Listener() {
            @Override
            public void onReply(LostNodesReply reply) {
                response.complete(Response.createJson(200, reply));
            }

            @Override
            public void onRefusal(Outcome outcome) {
                response.complete(Response.createJson(
                        HttpApi.getHttpStatus(outcome.getStatus()),
                        ErrorReply.newBuilder().setOutcome(outcome).build()));
            }
        };
        context.getLostNodeRecovery()
                .runRequest(
                        body.build(),
                        (adminRequest, callback) ->
                                context.client().sendAdminRequest(adminRequest, ADMIN_TIMEOUT_MS, callback),
                        listener);
        return response;
    }

    private static void checkRequest(LostNodesRequest.Builder body) {
        if (body.getNodesCount() == 0) {
            throw new InvalidInputException("field 'nodes' must name at least one node");
        } else if (body.getDryRun() == body.getAcceptDataLoss()) {
            throw new InvalidInputException("exactly one of the fields 'dry_run' and 'accept_data_loss' must be true");
        } else if (body.getTimeoutMs() < 0) {
            throw new InvalidInputException("field 'timeout_ms' must not be negative");
        } else if (body.getCaller().length() > MAX_CALLER_LENGTH) {
            throw new InvalidInputException("field 'caller' must have at most " + MAX_CALLER_LENGTH + " characters");
        }
    }
}
