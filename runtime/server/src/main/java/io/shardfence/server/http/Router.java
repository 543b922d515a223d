package io.shardfence.server.http;

import static io.shardfence.httpapi.InvalidInputException.quoteInput;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_INVALID;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.transport.auth.Principal;
import java.net.URLDecoder;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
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

    private static final int MAX_REASON_LENGTH = 200;

    /** What the head of a request decides. */
    sealed interface Match {}

    record Refused(Response response) implements Match {}

    record Admitted(Route route, Map<String, String> pathVariables, QueryStringDecoder target, HttpCaller caller)
            implements Match {}

    /** Needs no body, so that a request without credentials holds none. */
    Match matchRequest(HttpRequest head, String clientHost) {
        try {
            return findRoute(head, clientHost);
        } catch (RuntimeException e) {
            return new Refused(createFailureResponse(e));
        }
    }

    static Refused refuseMalformed(String reason) {
        // Netty's message may quote a whole line of the input.
        String shortReason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
        return new Refused(Response.createError(OUTCOME_STATUS_INVALID, "malformed HTTP request: " + shortReason));
    }

    /** The future never completes exceptionally. */
    static CompletableFuture<Response> runHandler(Match match, byte[] body) {
        if (!(match instanceof Admitted admitted)) {
            return completedFuture(((Refused) match).response());
        }
        Principal principal = admitted.caller().principal();
        if (principal != null && principal.isRevoked()) {
            // The body can arrive long after the head.
            return completedFuture(RequestGuard.refuseToken());
        }
        try {
            if (admitted.route().method().equals("GET") && body.length > MAX_GET_BODY_BYTES) {
                throw new InvalidInputException("the body of a GET is larger than " + MAX_GET_BODY_BYTES + " bytes");
            }
            Request request =
                    new Request(admitted.pathVariables(), admitted.target().parameters(), body, admitted.caller());
            return admitted.route().handler().handleRequest(request).exceptionally(Router::reportFailure);
        } catch (RuntimeException e) {
            return completedFuture(createFailureResponse(e));
        }
    }

    private Match findRoute(HttpRequest head, String clientHost) {
        Throwable decodeError = head.decoderResult().cause();
        if (decodeError != null) {
            return refuseMalformed(String.valueOf(decodeError.getMessage()));
        }
        Response refusal = guard.checkSender(head.headers());
        if (refusal != null) {
            return new Refused(refusal);
        }
        String expectation = head.headers().get(HttpHeaderNames.EXPECT);
        if (expectation != null && !HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(expectation)) {
            return new Refused(Response.createError(
                    417,
                    OUTCOME_STATUS_INVALID,
                    "the Expect header must be 100-continue, not " + quoteInput(expectation)));
        }
        requireUtf8(head.uri());
        QueryStringDecoder target = new QueryStringDecoder(head.uri());
        String method =
                head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> variables = route.path().matchPath(target.rawPath());
            if (variables != null && route.method().equals(method)) {
                HttpCaller caller = guard.identifyCaller(head.headers(), route.access(), clientHost);
                refusal = guard.checkAccess(caller, route.access());
                return refusal != null ? new Refused(refusal) : new Admitted(route, variables, target, caller);
            }
            if (variables != null) {
                allowedMethods.add(route.method());
            }
        }
        return new Refused(refuseTarget(target.rawPath(), String.join(", ", allowedMethods)));
    }

    /** The decoders of paths and queries replace what is not percent-encoded UTF-8, so that one id would become another. */
    private static void requireUtf8(String target) {
        try {
            US_ASCII.newEncoder().encode(CharBuffer.wrap(target));
            UTF_8.newDecoder().decode(ISO_8859_1.encode(URLDecoder.decode(target, ISO_8859_1)));
        } catch (CharacterCodingException | IllegalArgumentException e) {
            throw new InvalidInputException("malformed percent-encoding in " + quoteInput(target)
                    + ": every character outside ASCII must be percent-encoded as UTF-8");
        }
    }

    private static Response refuseTarget(String path, String allowedMethods) {
        if (allowedMethods.isEmpty()) {
            return Response.createError(OUTCOME_STATUS_NOT_FOUND, "no route has the path " + quoteInput(path));
        }
        return Response.createError(405, OUTCOME_STATUS_INVALID, quoteInput(path) + " accepts only " + allowedMethods)
                .withHeader("Allow", allowedMethods);
    }

    private static Response createFailureResponse(RuntimeException failure) {
        return failure instanceof InvalidInputException
                ? Response.createError(OUTCOME_STATUS_INVALID, String.valueOf(failure.getMessage()))
                : reportFailure(failure);
    }

    private static Response reportFailure(Throwable failure) {
        LOG.error("HTTP handler failed", failure);
        return Response.createError(500, OUTCOME_STATUS_RETRYABLE, "internal error; see the log of the node");
    }
}
