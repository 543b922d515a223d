package io.shardfence.server.http;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.server.node.ListenerSecurity;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may reach its route. Each check returns the refusal, or null to admit the request.
 *
 * @param security null in a loopback cluster without credentials
 */
record RequestGuard(
        String clusterId, String nodeHost, @Nullable ListenerSecurity security) {
    private static final Pattern LOOPBACK_HOST =
            Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|\\[::1]", Pattern.CASE_INSENSITIVE);
    private static final Pattern PORT_SUFFIX = Pattern.compile(":[0-9]{1,5}$");
    private static final String BEARER_PREFIX = "Bearer ";

    /** Refuses requests that a web page of another origin caused, and requests meant for another cluster. */
    @Nullable
    Response checkSender(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST);
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        // A page whose DNS name was rebound to loopback is same-origin, and only its Host header gives it away.
        if (security == null && host != null && !isOwnHost(host)) {
            return refuseRequest(403, "a node without credentials accepts only a loopback address in the Host header");
        }
        if (origin != null && !origin.equalsIgnoreCase((security == null ? "http://" : "https://") + host)) {
            return refuseRequest(403, "requests from a web page of another origin are not allowed");
        }
        if (!headers.get(HttpApi.CLUSTER_HEADER, clusterId).equals(clusterId)) {
            return refuseRequest(421, "this node belongs to another cluster");
        }
        return null;
    }

    @Nullable
    Response checkToken(HttpHeaders headers, Route.Access access) {
        if (security == null || access == Route.Access.PUBLIC) {
            return null;
        }
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        String token = authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? authorization.substring(BEARER_PREFIX.length()).strip()
                : "";
        if (matchesSecret(token, security.operatorToken())) {
            return null;
        }
        if (!matchesSecret(token, security.readOnlyToken())) {
            return refuseRequest(401, "the request needs 'Authorization: Bearer TOKEN' with a token of this cluster")
                    .withHeader("WWW-Authenticate", "Bearer");
        }
        return access == Route.Access.READ_ONLY
                ? null
                : refuseRequest(403, "the request changes state, so it needs the operator token");
    }

    private boolean isOwnHost(String hostHeader) {
        String host = PORT_SUFFIX.matcher(hostHeader).replaceFirst("");
        return LOOPBACK_HOST.matcher(host).matches() || host.equalsIgnoreCase(nodeHost);
    }

    /** Takes a time that depends only on the length of {@code token}. */
    private static boolean matchesSecret(String token, String secret) {
        return MessageDigest.isEqual(token.getBytes(StandardCharsets.UTF_8), secret.getBytes(StandardCharsets.UTF_8));
    }

    private static Response refuseRequest(int status, String reason) {
        return Response.createError(status, OUTCOME_STATUS_REJECTED, reason);
    }
}
