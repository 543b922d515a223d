package io.shardfence.server;

import io.shardfence.protocol.Users;
import io.shardfence.transport.auth.Authenticator;
import java.util.Map;

public final class TestAuthenticators {
    private TestAuthenticators() {}

    /** Returns one that accepts the tokens "operator" and "reader", and {@code respPassword}. */
    public static Authenticator createForFiles(String respPassword) {
        Authenticator authenticator = new Authenticator(() -> 0);
        authenticator.setFileSecrets(Map.of(
                Users.OPERATOR_TOKEN, "operator", Users.READ_ONLY_TOKEN, "reader", Users.RESP_PASSWORD, respPassword));
        return authenticator;
    }
}
