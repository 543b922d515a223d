package io.shardfence.transport.auth;

import io.netty.channel.Channel;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserPassword;
import io.shardfence.protocol.wire.UserRole;
import io.shardfence.protocol.wire.UserTable;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Maps a node's passwords and certificates to users, for all of its ports. Thread-safe, and a successful login takes no lock. */
public final class Authenticator {
    private final LongSupplier wallClockUs;
    private final FailedLogins failedLogins = new FailedLogins();
    private final Principal nodePrincipal = new Principal(Users.NODE_KEY, UserRole.USER_ROLE_ADMIN, Users.NODE_KEY);

    /** By the hash of the password, or by {@link Users#CLIENT_KEY}. The map is immutable. */
    private volatile Map<String, Principal> principals = Map.of();

    private volatile UserTable table = UserTable.getDefaultInstance();
    /** By the name of the credential file. */
    private Map<String, String> fileHashes = Map.of();

    private long nextExpiryUs = Long.MAX_VALUE;

    public enum Protocol {
        HTTP,
        RESP,
        PEER
    }

    public Authenticator(LongSupplier wallClockUs) {
        this.wallClockUs = wallClockUs;
        updatePrincipals();
    }

    public synchronized void setUserTable(UserTable next) {
        if (!next.equals(table)) {
            table = next;
            updatePrincipals();
        }
    }

    /** {@code secrets} has the content of the token and password files, by their names. */
    public synchronized void setFileSecrets(Map<String, String> secrets) {
        fileHashes = new HashMap<>(secrets);
        fileHashes.replaceAll((name, secret) -> Users.hashPassword(secret.getBytes(StandardCharsets.UTF_8)));
        updatePrincipals();
    }

    /** Revokes the passwords whose grace has ended. The owner calls it periodically. */
    public synchronized void expirePasswords() {
        if (wallClockUs.getAsLong() >= nextExpiryUs) {
            updatePrincipals();
        }
    }

    /** Returns whether {@code sha256} is the hash of one of this node's token or password files, also of a retired one. */
    public synchronized boolean isFileSecretHash(String sha256) {
        return fileHashes.containsValue(sha256);
    }

    public FailedLogins getFailedLogins() {
        return failedLogins;
    }

    /** Returns null, and records the failure, unless {@code password} is that of a user. {@code name} is null except in RESP. */
    public @Nullable Principal authenticatePassword(
            Protocol protocol, @Nullable String name, byte[] password, String host) {
        String hash = Users.hashPassword(password);
        // One secret can be in a token file and in resp.password, so each has its own key.
        Principal principal =
                Users.DEFAULT_RESP_USER.equals(name) ? principals.get(createRespKey(hash)) : principals.get(hash);
        // An earlier release accepted the hash of a blank password, which is also what a header without a token yields.
        if (principal != null
                && !new String(password, StandardCharsets.UTF_8).isBlank()
                && (name == null || name.equals(Users.DEFAULT_RESP_USER) || isNamedUser(principal, name))) {
            return principal;
        }
        failedLogins.recordFailure(protocol, host, name == null || isSecret(name) ? "" : name);
        return null;
    }

    /** For a client whose certificate TLS has verified. Returns null, and records the failure, if client.key is retired. */
    public @Nullable Principal authenticateCertificate(boolean isNodeCertificate, String host) {
        Principal principal = isNodeCertificate ? nodePrincipal : principals.get(Users.CLIENT_KEY);
        if (principal == null) {
            failedLogins.recordFailure(Protocol.PEER, host, Users.CLIENT_KEY);
        }
        return principal;
    }

    /** Returns whether a credential that any node has accepted is valid here. This node need not have the credential file that it names. */
    public boolean isValidCredential(String credentialId) {
        return Users.isReservedName(credentialId)
                ? !table.getRetiredFilesList().contains(credentialId)
                : principals.containsKey(credentialId);
    }

    public static String getRemoteHost(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "unknown";
    }

    /** The name of a token file is no user name, because tokens grant nothing over RESP. */
    private static boolean isNamedUser(Principal principal, String name) {
        return name.equals(principal.getName()) && !Users.isFileUser(name);
    }

    /** A client may have swapped the name and the password. */
    private boolean isSecret(String name) {
        String hash = Users.hashPassword(name.getBytes(StandardCharsets.UTF_8));
        return principals.containsKey(hash) || principals.containsKey(createRespKey(hash));
    }

    private static String createRespKey(String hash) {
        return Users.RESP_PASSWORD + ":" + hash;
    }

    private synchronized void updatePrincipals() {
        Map<String, Principal> previous = principals;
        Map<String, Principal> next = new HashMap<>();
        long nowUs = wallClockUs.getAsLong();
        nextExpiryUs = Long.MAX_VALUE;
        for (User user : Users.listUsers(table)) {
            for (String key : listKeys(user, nowUs)) {
                Principal known = previous.get(key);
                String credentialId = Users.isFileUser(user.getName()) ? user.getName() : key;
                next.putIfAbsent(
                        key,
                        known != null && known.isUser(user)
                                ? known
                                : new Principal(user.getName(), user.getRole(), credentialId));
            }
        }
        principals = next;
        previous.forEach((key, principal) -> {
            if (!principal.equals(next.get(key))) {
                principal.revoke();
            }
        });
    }

    private List<String> listKeys(User user, long nowUs) {
        String fileHash = fileHashes.get(user.getName());
        if (user.getName().equals(Users.CLIENT_KEY)) {
            return List.of(Users.CLIENT_KEY);
        } else if (fileHash != null) {
            return List.of(user.getName().equals(Users.RESP_PASSWORD) ? createRespKey(fileHash) : fileHash);
        }
        List<String> hashes = new ArrayList<>();
        for (UserPassword password : user.getPasswordsList()) {
            long expiryUs = password.hasExpiryTimeUs() ? password.getExpiryTimeUs() : Long.MAX_VALUE;
            if (expiryUs > nowUs) {
                hashes.add(password.getSha256());
                nextExpiryUs = Math.min(nextExpiryUs, expiryUs);
            }
        }
        return hashes;
    }
}
