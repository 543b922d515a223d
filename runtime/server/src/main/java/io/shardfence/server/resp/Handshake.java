package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.shardfence.protocol.Users;
import io.shardfence.transport.auth.Authenticator;
import io.shardfence.transport.auth.Permission;
import io.shardfence.transport.auth.Principal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's authentication, and the commands with which stock clients introduce themselves. */
final class Handshake {
    static final Reply AUTH_REQUIRED = Reply.createError("NOAUTH Authentication required.");

    /** Clients choose their command syntax by this version. */
    static final String REDIS_VERSION = "6.2.0";

    private static final int MAX_NAME_BYTES = 1 << 10;
    /** For all patterns of one CONFIG GET together, which are matched on the event loop. */
    private static final int MAX_CONFIG_PATTERN_BYTES = 1 << 10;

    private static final List<Parameter> PARAMETERS = List.of(
            new Parameter("save", ""),
            new Parameter("appendonly", "yes"),
            new Parameter("appendfsync", "always"),
            new Parameter("databases", "1"),
            new Parameter("maxmemory-policy", "noeviction"));

    private final @Nullable Authenticator authenticator;
    private final Channel channel;
    private final long connectionId;
    private @Nullable Principal principal;
    private Protocol protocol = Protocol.RESP2;
    private Reply clientName = Reply.NULL;

    private record Parameter(String name, String value) {}

    Handshake(@Nullable Authenticator authenticator, Channel channel, long connectionId) {
        this.authenticator = authenticator;
        this.channel = channel;
        this.connectionId = connectionId;
    }

    boolean isAuthenticated() {
        return authenticator == null || principal != null;
    }

    boolean isRevoked() {
        return principal != null && principal.isRevoked();
    }

    /** Returns the error for the command {@code name} if the connection's user may not run it, or null. */
    @Nullable
    Reply findRefusal(String name) {
        if (principal == null || principal.hasPermission(Permission.WRITE_ROWS)) {
            return null;
        }
        // An unlisted command counts as a write.
        Permission permission = switch (name) {
            case "AUTH", "HELLO", "PING", "ECHO", "SELECT", "CLIENT", "CONFIG", "COMMAND", "INFO", "DBSIZE" ->
                Permission.CONNECT;
            case "GET",
                    "MGET",
                    "EXISTS",
                    "STRLEN",
                    "TYPE",
                    "TTL",
                    "PTTL",
                    "SCAN",
                    "RANGE",
                    "WATCH",
                    "UNWATCH",
                    "MULTI",
                    "EXEC",
                    "DISCARD" -> Permission.READ_ROWS;
            default -> Permission.WRITE_ROWS;
        };
        return principal.hasPermission(permission)
                ? null
                : Reply.createError("NOPERM " + principal.describeRefusal(permission));
    }

    Protocol getProtocol() {
        return protocol;
    }

    /** Runs a command that touches no row. */
    Reply runCommand(String name, Request.Command command) {
        int count = command.getArgumentCount();
        return switch (name) {
            case "AUTH" -> count == 2 || count == 3 ? checkPassword(command, 1, count - 1) : command.createArityError();
            case "HELLO" -> runHello(command);
            case "PING" -> count == 1 ? Reply.createStatus("PONG") : runEcho(command);
            case "ECHO" -> runEcho(command);
            case "SELECT" -> count == 2 ? runSelect(command) : command.createArityError();
            case "CLIENT" -> count >= 2 ? runClient(command) : command.createArityError();
            case "CONFIG" -> count >= 3 ? runConfig(command) : command.createArityError();
            case "COMMAND" ->
                count == 2 && command.getKeyword(1).equals("COUNT")
                        ? Reply.createInteger(0)
                        : Reply.createArray(List.of());
            default ->
                Reply.createError("ERR unknown command '" + command.getText(0)
                        + "': Shardfence does not support it; docs/reference/data-api.md lists the supported commands");
        };
    }

    /** Checks the password at {@code passwordIndex}, and the user name at {@code firstIndex} if that is another. */
    private Reply checkPassword(Request.Command command, int firstIndex, int passwordIndex) {
        boolean hasUserName = firstIndex != passwordIndex;
        if (authenticator == null && !hasUserName) {
            return Reply.createError("ERR AUTH <password> called without any password configured for the default user."
                    + " Are you sure your configuration is correct?");
        } else if (authenticator == null) {
            // Redis accepts any password here, which would hide from a client that the cluster is open to everyone.
            return Reply.createError(
                    "ERR AUTH called without any password configured: this cluster has no credentials");
        }
        Principal found = authenticator.authenticatePassword(
                Authenticator.Protocol.RESP,
                hasUserName ? command.arguments().get(firstIndex).toStringUtf8() : Users.DEFAULT_RESP_USER,
                command.arguments().get(passwordIndex).toByteArray(),
                Authenticator.getRemoteHost(channel));
        if (found == null) {
            return Reply.createError("WRONGPASS invalid username-password pair");
        }
        principal = found;
        found.attachChannel(channel);
        return Reply.OK;
    }

    private Reply runHello(Request.Command command) {
        int count = command.getArgumentCount();
        if (count > 1 && !command.getText(1).equals("2") && !command.getText(1).equals("3")) {
            return Reply.createError("NOPROTO unsupported protocol version; this server speaks 2 and 3");
        }
        int index = 2;
        while (index < count) {
            Reply optionReply = Reply.createError("ERR syntax error in HELLO at argument " + index);
            if (command.getKeyword(index).equals("AUTH") && index + 2 < count) {
                optionReply = checkPassword(command, index + 1, index + 2);
                index += 3;
            } else if (command.getKeyword(index).equals("SETNAME") && index + 1 < count) {
                optionReply = setClientName(command.arguments().get(index + 1));
                index += 2;
            }
            if (!optionReply.equals(Reply.OK)) {
                return optionReply;
            }
        }
        if (!isAuthenticated()) {
            return AUTH_REQUIRED;
        } else if (count > 1) {
            protocol = command.getText(1).equals("3") ? Protocol.RESP3 : Protocol.RESP2;
        }
        return describeServer();
    }

    private Reply describeServer() {
        List<Reply> fields = new ArrayList<>();
        addField(fields, "server", Reply.createBulk("shardfence"));
        addField(fields, "version", Reply.createBulk(REDIS_VERSION));
        addField(fields, "proto", Reply.createInteger(protocol == Protocol.RESP3 ? 3 : 2));
        addField(fields, "id", Reply.createInteger(connectionId));
        addField(fields, "mode", Reply.createBulk("standalone"));
        addField(fields, "role", Reply.createBulk("master"));
        addField(fields, "modules", Reply.createArray(List.of()));
        return Reply.createMap(fields);
    }

    private static void addField(List<Reply> fields, String name, Reply value) {
        fields.add(Reply.createBulk(name));
        fields.add(value);
    }

    private static Reply runEcho(Request.Command command) {
        return command.getArgumentCount() == 2
                ? new Reply.Bulk(command.arguments().get(1))
                : command.createArityError();
    }

    private static Reply runSelect(Request.Command command) {
        return command.getText(1).equals("0")
                ? Reply.OK
                : Reply.createError("ERR DB index is out of range; only database 0 exists");
    }

    private Reply runClient(Request.Command command) {
        return switch (command.getKeyword(1)) {
            case "ID" -> Reply.createInteger(connectionId);
            case "GETNAME" -> clientName;
            case "SETNAME" ->
                command.getArgumentCount() == 3
                        ? setClientName(command.arguments().get(2))
                        : command.createArityError();
            case "SETINFO" -> Reply.OK;
            default ->
                Reply.createError("ERR unknown subcommand '" + command.getText(1)
                        + "' of CLIENT: Shardfence does not support it");
        };
    }

    private Reply setClientName(ByteString name) {
        if (name.size() > MAX_NAME_BYTES) {
            return Reply.createError("ERR name of " + name.size() + " bytes exceeds the limit of " + MAX_NAME_BYTES);
        }
        clientName = new Reply.Bulk(name);
        return Reply.OK;
    }

    private static Reply runConfig(Request.Command command) {
        if (!command.getKeyword(1).equals("GET")) {
            return Reply.createError(
                    "ERR unknown subcommand '" + command.getText(1) + "' of CONFIG: Shardfence supports only GET");
        }
        List<GlobPattern> patterns =
                command.arguments().stream().skip(2).map(GlobPattern::new).toList();
        int patternBytes =
                patterns.stream().mapToInt(pattern -> pattern.pattern().size()).sum();
        if (patternBytes > MAX_CONFIG_PATTERN_BYTES) {
            return Reply.createError(
                    "ERR patterns of " + patternBytes + " bytes exceed the limit of " + MAX_CONFIG_PATTERN_BYTES);
        }
        List<Reply> elements = new ArrayList<>();
        for (Parameter parameter : PARAMETERS) {
            ByteString name = ByteString.copyFromUtf8(parameter.name());
            if (patterns.stream().anyMatch(pattern -> pattern.matches(name))) {
                addField(elements, parameter.name(), Reply.createBulk(parameter.value()));
            }
        }
        return Reply.createMap(elements);
    }
}
