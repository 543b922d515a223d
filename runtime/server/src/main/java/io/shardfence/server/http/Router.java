package io.shardfence.server.http;

import static io.shardfence.httpapi.InvalidInputException.quoteInput;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_INVALID;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.shardfence.httpapi.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the route of a request, applies the guard, and turns every failure into a response. */
record Router(RequestGuard guard, List<Route> routes) {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);

    /** No valid one comes near this, and parsing a long one would let readers occupy the event loop. */
    private static final int MAX_GET_BODY_BYTES = 8 << 10;

    /** The future never completes exceptionally. {@code onCommand} runs if the route is one that changes the cluster. */
    CompletableFuture<Response> routeRequest(FullHttpRequest request, String clientHost, Runnable onCommand) {
        try {
            return dispatchRequest(request, clientHost, onCommand).exceptionally(Router::reportFailure);
        } catch (InvalidInputException e) {
            return completedFuture(Response.createError(OUTCOME_STATUS_INVALID, String.valueOf(e.getMessage())));
        } catch (RuntimeException e) {
            return completedFuture(reportFailure(e));
        }
    }

    private CompletableFuture<Response> dispatchRequest(
            FullHttpRequest request, String clientHost, Runnable onCommand) {
        Throwable decodeError = request.decoderResult().cause();
        if (decodeError != null) {
            throw new InvalidInputException("malformed HTTP request: " + decodeError.getMessage());
        }
        Response refusal = guard.checkSender(request.headers());
        if (refusal != null) {
            return completedFuture(refusal);
        }
        QueryStringDecoder target = new QueryStringDecoder(request.uri());
        // The codec omits the body of a response to HEAD.
        String method = request.method().equals(HttpMethod.HEAD)
                ? "GET"
                : request.method().name();
        if (method.equals("GET") && request.content().readableBytes() > MAX_GET_BODY_BYTES) {
            throw new InvalidInputException("the body of a GET is larger than " + MAX_GET_BODY_BYTES + " bytes");
        }
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> variables = route.path().matchPath(target.rawPath());
            if (variables != null && route.method().equals(method)) {
                refusal = guard.checkToken(request.headers(), route.access());
                if (route.access() == Route.Access.OPERATOR) {
                    onCommand.run();
                }
                byte[] body = ByteBufUtil.getBytes(request.content());
                return refusal != null
                        ? completedFuture(refusal)
                        : route.handler().handleRequest(new Request(variables, decodeQuery(target), body, clientHost));
            }
            if (variables != null) {
                allowedMethods.add(route.method());
            }
        }
        return completedFuture(refuseTarget(target.rawPath(), String.join(", ", allowedMethods)));
    }

    private static Map<String, List<String>> decodeQuery(QueryStringDecoder target) {
        try {
            return target.parameters();
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("malformed percent-encoding in " + quoteInput(target.rawQuery()));
        }
    }

    private static Response refuseTarget(String path, String allowedMethods) {
        if (allowedMethods.isEmpty()) {
            return Response.createError(OUTCOME_STATUS_NOT_FOUND, "no route has the path " + quoteInput(path));
        }
        return Response.createError(405, OUTCOME_STATUS_INVALID, quoteInput(path) + " accepts only " + allowedMethods)
                .withHeader("Allow", allowedMethods);
    }

    private static Response reportFailure(Throwable failure) {
        LOG.error("HTTP handler failed", failure);
        return Response.createError(500, OUTCOME_STATUS_RETRYABLE, "internal error; see the log of the node");
    }
}
