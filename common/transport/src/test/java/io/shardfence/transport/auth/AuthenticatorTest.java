package io.shardfence.transport.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.FailedLogin;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserPassword;
import io.shardfence.protocol.wire.UserRole;
import io.shardfence.protocol.wire.UserTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    private long nowUs;
    private final Authenticator authenticator = new Authenticator(() -> nowUs);

    @Test
    void endOfTheGraceClosesOnlyTheConnectionsThatStillUseTheOldPassword() {
        setUser(createPassword("old"));
        EmbeddedChannel stale = new EmbeddedChannel();
        EmbeddedChannel renewed = new EmbeddedChannel();
        logIn("ada", "old").attachChannel(stale);
        logIn("ada", "old").attachChannel(renewed);
        setUser(createPassword("old").setExpiryTimeUs(100), createPassword("new"));
        logIn("ada", "new").attachChannel(renewed);

        nowUs = 99;
        authenticator.expirePasswords();
        assertThat(isOpen(stale)).isTrue();
        nowUs = 100;
        authenticator.expirePasswords();

        assertThat(isOpen(stale)).isFalse();
        assertThat(isOpen(renewed)).isTrue();
        assertThat(logIn("ada", "old")).isNull();
    }

    @Test
    void removalBetweenTheLoginAndTheAttachmentClosesTheConnection() {
        setUser(createPassword("old"));
        Principal principal = logIn("ada", "old");
        authenticator.setUserTable(UserTable.getDefaultInstance());
        EmbeddedChannel channel = new EmbeddedChannel();

        principal.attachChannel(channel);

        assertThat(isOpen(channel)).isFalse();
        assertThat(principal.hasPermission(Permission.CONNECT)).isFalse();
    }

    /** A node can miss the table between a user's removal and its addition with another role. */
    @Test
    void changeOfTheRoleClosesTheConnectionsOfAnUnchangedPassword() {
        setUser(createPassword("secret"));
        EmbeddedChannel channel = new EmbeddedChannel();
        logIn("ada", "secret").attachChannel(channel);

        authenticator.setUserTable(UserTable.newBuilder()
                .addUsers(User.newBuilder()
                        .setName("ada")
                        .setRole(UserRole.USER_ROLE_READER)
                        .addPasswords(createPassword("secret")))
                .build());

        assertThat(isOpen(channel)).isFalse();
        assertThat(logIn("ada", "secret").hasPermission(Permission.WRITE_ROWS)).isFalse();
    }

    @Test
    void passwordNeedsItsOwnNameAndIsNotItsHash() {
        setUser(createPassword("secret"));
        authenticator.setFileSecrets(Map.of(Users.RESP_PASSWORD, "shared"));

        assertThat(logIn("default", "shared").getName()).isEqualTo(Users.RESP_PASSWORD);
        assertThat(logIn("ada", "shared")).isNull();
        assertThat(logIn("default", "secret")).isNull();
        assertThat(logIn("bob", "secret")).isNull();
        assertThat(logIn("ada", createPassword("secret").getSha256())).isNull();
        assertThat(logIn(null, Users.CLIENT_KEY)).isNull();
    }

    @Test
    void tokensDoNotLogInOverResp() {
        authenticator.setFileSecrets(Map.of(Users.OPERATOR_TOKEN, "operator", Users.READ_ONLY_TOKEN, "monitor"));

        assertThat(logIn(Users.OPERATOR_TOKEN, "operator")).isNull();
        assertThat(logIn(Users.READ_ONLY_TOKEN, "monitor")).isNull();
        assertThat(logIn("default", "operator")).isNull();
        assertThat(authenticator.authenticatePassword(
                        Authenticator.Protocol.HTTP, null, "operator".getBytes(UTF_8), "host"))
                .isNotNull();
    }

    /** The TLS handler delays a close in this way while its client reads nothing. */
    @Test
    void removalClosesAConnectionWhoseHandlerDelaysTheClose() {
        setUser(createPassword("secret"));
        EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) {}
        });
        logIn("ada", "secret").attachChannel(channel);

        authenticator.setUserTable(UserTable.getDefaultInstance());

        assertThat(isOpen(channel)).isFalse();
    }

    @Test
    void failedLoginsAreBoundedAndOmitAPasswordThatWasSentAsTheName() {
        setUser(createPassword("secret"));
        logIn("secret", "ada");
        for (int index = 0; index < 1_000; index++) {
            logIn("user-" + index, "wrong");
        }

        List<FailedLogin> failures = authenticator.getFailedLogins().takeFailures();

        assertThat(failures).hasSize(FailedLogins.MAX_SOURCE_COUNT + 1);
        assertThat(failures.stream().mapToLong(FailedLogin::getCount).sum()).isEqualTo(1_001);
        assertThat(failures.toString()).doesNotContain("secret");
    }

    @Test
    void blankPasswordLogsNobodyIn() {
        setUser(createPassword(""), createPassword("\n"));

        assertThat(logIn("ada", "")).isNull();
        assertThat(logIn("ada", "\n")).isNull();
        assertThat(logIn(null, "")).isNull();
    }

    private Principal logIn(String name, String password) {
        return authenticator.authenticatePassword(Authenticator.Protocol.RESP, name, password.getBytes(UTF_8), "host");
    }

    private void setUser(UserPassword.Builder... passwords) {
        User.Builder user = User.newBuilder().setName("ada").setRole(UserRole.USER_ROLE_WRITER);
        List.of(passwords).forEach(user::addPasswords);
        authenticator.setUserTable(UserTable.newBuilder().addUsers(user).build());
    }

    private static UserPassword.Builder createPassword(String password) {
        return UserPassword.newBuilder().setSha256(Users.hashPassword(password.getBytes(UTF_8)));
    }

    private static boolean isOpen(EmbeddedChannel channel) {
        channel.runPendingTasks();
        return channel.isOpen();
    }
}
