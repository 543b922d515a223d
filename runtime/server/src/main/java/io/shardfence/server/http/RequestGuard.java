package io.shardfence.server.http;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.shardfence.httpapi.HttpApi;
import io.shardfence.protocol.Users;
import io.shardfence.transport.auth.Authenticator;
import io.shardfence.transport.auth.Principal;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may reach its route. Each check returns the refusal, or null to admit the request.
 *
 * @param authenticator null in a loopback cluster without credentials
 */
record RequestGuard(
        String clusterId, String nodeHost, @Nullable Authenticator authenticator) {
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
        if (authenticator == null && host != null && !isOwnHost(host)) {
            return refuseRequest(403, "a node without credentials accepts only a loopback address in the Host header");
        }
        if (origin != null && !origin.equalsIgnoreCase((authenticator == null ? "http://" : "https://") + host)) {
            return refuseRequest(403, "requests from a web page of another origin are not allowed");
        }
        if (!headers.get(HttpApi.CLUSTER_HEADER, clusterId).equals(clusterId)) {
            return refuseRequest(421, "this node belongs to another cluster");
        }
        return null;
    }

    HttpCaller identifyCaller(HttpHeaders headers, Route.Access access, String host) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        // A request without a token is no attempt to log in: the page begins so.
        if (authenticator == null || access == Route.Access.PUBLIC || authorization.isEmpty()) {
            return new HttpCaller(host, null, null);
        }
        String token = authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? authorization.substring(BEARER_PREFIX.length()).strip()
                : "";
        Principal principal = authenticator.authenticatePassword(
                Authenticator.Protocol.HTTP, null, token.getBytes(StandardCharsets.UTF_8), host);
        return new HttpCaller(host, principal, principal == null ? null : token);
    }

    @Nullable
    Response checkAccess(HttpCaller caller, Route.Access access) {
        Principal principal = caller.principal();
        if (authenticator == null || access == Route.Access.PUBLIC) {
            return null;
        } else if (principal == null || principal.isRevoked()) {
            return refuseToken();
        } else if (principal.hasPermission(access.permission)) {
            return null;
        }
        return refuseRequest(
                403,
                principal.getName().equals(Users.READ_ONLY_TOKEN)
                        ? "the request changes state, so it needs the operator token or the password of a user who may"
                        : principal.describeRefusal(access.permission));
    }

    static Response refuseToken() {
        return refuseRequest(
                        401,
                        "the request needs 'Authorization: Bearer TOKEN' with a token of this cluster, or a user's password")
                .withHeader("WWW-Authenticate", "Bearer");
    }

    private boolean isOwnHost(String hostHeader) {
        String host = PORT_SUFFIX.matcher(hostHeader).replaceFirst("");
        return LOOPBACK_HOST.matcher(host).matches() || host.equalsIgnoreCase(nodeHost);
    }

    private static Response refuseRequest(int status, String reason) {
        return Response.createError(status, OUTCOME_STATUS_REJECTED, reason);
    }
}
