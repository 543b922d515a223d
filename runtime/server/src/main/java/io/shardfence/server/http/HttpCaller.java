package io.shardfence.server.http;

import io.shardfence.protocol.Users;
import io.shardfence.transport.auth.Principal;
import org.jspecify.annotations.Nullable;

/** The sender of a request. {@code principal} and {@code token} are null for a public route, and in a cluster without credentials. */
record HttpCaller(
        String host,
        @Nullable Principal principal,
        @Nullable String token) {
    /** Returns the caller for the audit log. {@code claimedName} is the request's field {@code caller}. */
    String formatCaller(String claimedName) {
        return Users.formatCaller(
                principal == null ? null : principal.getName(), claimedName.isEmpty() ? "http" : claimedName, host);
    }

    String getCredentialId() {
        return principal == null ? "" : principal.getCredentialId();
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return formatCaller("");
    }
}
