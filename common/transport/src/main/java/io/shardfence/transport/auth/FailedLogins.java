package io.shardfence.transport.auth;

import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.FailedLogin;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts a node's failed logins by their source, in bounded memory. Thread-safe. */
public final class FailedLogins {
    static final int MAX_SOURCE_COUNT = 16;

    /** By an entry without its count. */
    private final Map<FailedLogin, Long> counts = new LinkedHashMap<>();

    synchronized void recordFailure(Authenticator.Protocol protocol, String host, String claimedName) {
        FailedLogin source = FailedLogin.newBuilder()
                .setProtocol(protocol.name().toLowerCase(Locale.ROOT))
                .setHost(host)
                .setUser(Users.isValidName(claimedName) ? claimedName : "")
                .build();
        boolean isListed = counts.size() < MAX_SOURCE_COUNT || counts.containsKey(source);
        counts.merge(isListed ? source : FailedLogin.getDefaultInstance(), 1L, Long::sum);
    }

    /** Returns the failures since the previous call. */
    public synchronized List<FailedLogin> takeFailures() {
        List<FailedLogin> failures = counts.entrySet().stream()
                .map(entry ->
                        entry.getKey().toBuilder().setCount(entry.getValue()).build())
                .toList();
        counts.clear();
        return failures;
    }
}
