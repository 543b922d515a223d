package io.shardfence.protocol;

import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserPassword;
import io.shardfence.protocol.wire.UserRole;
import io.shardfence.protocol.wire.UserTable;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names, passwords and callers of users. See journal/decisions/users.md. */
public final class Users {
    public static final String OPERATOR_TOKEN = "operator.token";
    public static final String READ_ONLY_TOKEN = "read-only.token";
    public static final String RESP_PASSWORD = "resp.password";
    public static final String CLIENT_KEY = "client.key";
    /** Cannot be retired, because its holder can act as a node. */
    public static final String NODE_KEY = "node.key";
    /** The name under which RESP clients present {@link #RESP_PASSWORD}. */
    public static final String DEFAULT_RESP_USER = "default";

    public static final String NAME_SYNTAX =
            "1 to 48 letters, digits, '.', '_' or '-', beginning with a letter or digit";

    /** With this a node refuses the operations of a Java client. Its users may be outdated, so other nodes may accept that client. */
    public static final String UNKNOWN_PASSWORD_REASON = "the password is not that of a user of this cluster";

    /** The credential files that count as users until they are retired. */
    public static final List<User> FILE_USERS = List.of(
            createFileUser(OPERATOR_TOKEN, UserRole.USER_ROLE_ADMIN),
            createFileUser(READ_ONLY_TOKEN, UserRole.USER_ROLE_MONITOR),
            createFileUser(RESP_PASSWORD, UserRole.USER_ROLE_WRITER),
            createFileUser(CLIENT_KEY, UserRole.USER_ROLE_OPERATOR));

    /** Shorter than a generated password, so that one which is sent as a name is never logged. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,47}");

    private static final Pattern ROLE_REFUSAL = Pattern.compile("user \\S+ has the role \\w+, which may not ");

    private static final int PASSWORD_BYTES = 32;

    private Users() {}

    public static boolean isValidName(String name) {
        return NAME.matcher(name).matches();
    }

    public static boolean isFileUser(String name) {
        return FILE_USERS.stream().anyMatch(user -> user.getName().equals(name));
    }

    public static boolean isReservedName(String name) {
        return isFileUser(name) || name.equals(NODE_KEY) || name.equals(DEFAULT_RESP_USER);
    }

    /** Returns the credential files that are not retired, and then the named users. */
    public static List<User> listUsers(UserTable table) {
        return Stream.concat(
                        FILE_USERS.stream()
                                .filter(user -> !table.getRetiredFilesList().contains(user.getName())),
                        table.getUsersList().stream())
                .toList();
    }

    public static List<String> listNames(UserTable table) {
        return listUsers(table).stream().map(User::getName).toList();
    }

    /** {@code random} must be cryptographically secure. */
    public static String generatePassword(RandomGenerator random) {
        byte[] bytes = new byte[PASSWORD_BYTES];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** A password has 256 random bits, so neither a salt nor a slow hash would add anything. */
    public static String hashPassword(byte[] password) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(password));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Returns whether {@code sha256} is what a script computes from an unset variable, with {@code printf} or {@code echo}. */
    public static boolean isEmptyPasswordHash(String sha256) {
        return sha256.equals(hashPassword(new byte[0])) || sha256.equals(hashPassword(new byte[] {'\n'}));
    }

    /** Returns {@code command}, an add_user or a rotate_user, with the hash of {@code password}. */
    public static Command.Builder setPassword(Command.Builder command, String password) {
        String hash = hashPassword(password.getBytes(StandardCharsets.UTF_8));
        return command.hasAddUser()
                ? command.setAddUser(command.getAddUser().toBuilder().setPasswordSha256(hash))
                : command.setRotateUser(command.getRotateUser().toBuilder().setPasswordSha256(hash));
    }

    /** Returns the {@code password_sha256} of an add_user or a rotate_user, or else the empty string. */
    public static String getPasswordHash(Command command) {
        return command.hasAddUser()
                ? command.getAddUser().getPasswordSha256()
                : command.getRotateUser().getPasswordSha256();
    }

    /** Returns whether {@code command} is an add_user or a rotate_user whose password has yet to be generated. */
    public static boolean lacksPassword(Command command) {
        return (command.hasAddUser() || command.hasRotateUser())
                && getPasswordHash(command).isEmpty();
    }

    /** Returns {@code reply} with {@code password}, unless its command was refused. One with an unknown outcome may have set it. */
    public static CommandReply addPassword(CommandReply reply, String password) {
        return switch (reply.getOutcome().getStatus()) {
            case OUTCOME_STATUS_OK, OUTCOME_STATUS_RETRYABLE ->
                reply.toBuilder().setPassword(password).build();
            default -> reply;
        };
    }

    /** {@code action} completes "may not". */
    public static String describeRoleRefusal(String name, UserRole role, String action) {
        return "user " + name + " has the role "
                + role.name().replace("USER_ROLE_", "").toLowerCase(Locale.ROOT) + ", which may not " + action;
    }

    /** Returns whether {@code reason} is from {@link #describeRoleRefusal}, so that no repetition can succeed. */
    public static boolean isRoleRefusal(String reason) {
        return ROLE_REFUSAL.matcher(reason).find();
    }

    public static boolean changesUsers(Command command) {
        return command.hasAddUser() || command.hasRotateUser() || command.hasRemoveUser();
    }

    public static User omitHashes(User user) {
        User.Builder copy = user.toBuilder();
        copy.getPasswordsBuilderList().forEach(UserPassword.Builder::clearSha256);
        return copy.build();
    }

    /** Returns {@code reply} as a client may see it. A client compares topologies, so deltas must give it no table either. */
    public static AdminReply omitUserTable(AdminReply reply) {
        if (!reply.hasTopologyDeltas() && !reply.getTopology().hasUserTable()) {
            return reply;
        }
        AdminReply.Builder copy = reply.toBuilder();
        if (reply.hasTopology()) {
            copy.getTopologyBuilder().clearUserTable();
        } else {
            copy.getTopologyDeltasBuilder()
                    .getDeltasBuilderList()
                    .forEach(delta ->
                            delta.clearKeepsUserTable().getChangesBuilder().clearUserTable());
        }
        return copy.build();
    }

    /**
     * Returns the caller of a request, which begins with the authenticated {@code user}. People share a credential file, so its name is followed
     * by the {@code claimedName} of the account.
     *
     * @param user null in a cluster without credentials
     */
    public static String formatCaller(@Nullable String user, String claimedName, String host) {
        if (user == null) {
            return claimedName + "@" + host;
        }
        return (isReservedName(user) ? user + "/" + claimedName : user) + "@" + host;
    }

    /** Returns the name with which {@code caller} begins. */
    public static String getCallerName(String caller) {
        return caller.split("[/@]", 2)[0];
    }

    /** Releases up to 0.6.2 recorded a caller without its credential file. */
    public static boolean isSameCaller(String recordedCaller, String caller) {
        String name = getCallerName(caller);
        return caller.equals(recordedCaller) || (isFileUser(name) && caller.equals(name + "/" + recordedCaller));
    }

    /** Returns {@code request} with the caller that {@code formatter} makes of the claimed one, if it has a caller. */
    public static AdminRequest stampCaller(AdminRequest request, UnaryOperator<String> formatter) {
        AdminRequest.Builder stamped = request.toBuilder();
        if (request.hasCommand()) {
            stamped.getCommandBuilder()
                    .setCaller(formatter.apply(request.getCommand().getCaller()));
        } else if (request.hasStepDown()) {
            stamped.getStepDownBuilder()
                    .setCaller(formatter.apply(request.getStepDown().getCaller()));
        } else if (request.hasRecoverCoordinators()) {
            stamped.getRecoverCoordinatorsBuilder()
                    .setCaller(formatter.apply(request.getRecoverCoordinators().getCaller()));
        }
        return stamped.build();
    }

    private static User createFileUser(String name, UserRole role) {
        return User.newBuilder().setName(name).setRole(role).build();
    }
}
