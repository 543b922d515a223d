package io.shardfence.transport.auth;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserRole;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One valid password or certificate of a user, and the open connections that have presented it. Thread-safe. */
public final class Principal {
    private static final AttributeKey<Principal> CHANNEL_KEY = AttributeKey.valueOf(Principal.class, "principal");

    private final String name;
    private final UserRole role;
    private final String credentialId;
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
    private volatile boolean isRevoked;

    Principal(String name, UserRole role, String credentialId) {
        this.name = name;
        this.role = role;
        this.credentialId = credentialId;
    }

    /** Returns the value for {@code AdminRequest.credential_id}. */
    public String getCredentialId() {
        return credentialId;
    }

    public String getName() {
        return name;
    }

    public boolean isRevoked() {
        return isRevoked;
    }

    public boolean hasPermission(Permission permission) {
        return !isRevoked && permission.isGrantedTo(role);
    }

    public String describeRefusal(Permission permission) {
        return isRevoked
                ? "this credential of user " + name + " is no longer valid"
                : Users.describeRoleRefusal(name, role, permission.description);
    }

    /** Makes a revocation close {@code channel}, unless another principal has attached it since. Call it on the channel's event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the close.
    public void attachChannel(Channel channel) {
        Principal previous = channel.attr(CHANNEL_KEY).getAndSet(this);
        if (previous != null) {
            previous.channels.remove(channel);
        }
        channels.add(channel);
        if (previous == null) {
            channel.closeFuture()
                    .addListener(
                            closed -> channel.attr(CHANNEL_KEY).get().channels.remove(channel));
        } else if (!channel.isOpen()) {
            channels.remove(channel);
        }
        if (isRevoked) {
            abortChannel(channel);
        }
    }

    boolean isUser(User user) {
        return name.equals(user.getName()) && role == user.getRole();
    }

    /** The close is a task of its own, because the caller may be logic on a channel's event loop. */
    void revoke() {
        isRevoked = true;
        channels.forEach(channel -> channel.eventLoop().execute(() -> abortChannel(channel)));
    }

    /** Closes below the TLS handler, which would keep the connection working while it waits for a client that does not read. */
    private static void abortChannel(Channel channel) {
        channel.unsafe().close(channel.voidPromise());
    }
}
