package io.shardfence.transport.auth;

import static io.shardfence.protocol.wire.UserRole.USER_ROLE_ADMIN;
import static io.shardfence.protocol.wire.UserRole.USER_ROLE_MONITOR;
import static io.shardfence.protocol.wire.UserRole.USER_ROLE_OPERATOR;
import static io.shardfence.protocol.wire.UserRole.USER_ROLE_READER;
import static io.shardfence.protocol.wire.UserRole.USER_ROLE_WRITER;

import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.UserRole;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What a request needs, on any protocol, and the roles that have it. An operator can export and import, and so has the rows. */
public enum Permission {
    CONNECT("connect", USER_ROLE_OPERATOR, USER_ROLE_MONITOR, USER_ROLE_READER, USER_ROLE_WRITER),
    READ_ROWS("read rows", USER_ROLE_OPERATOR, USER_ROLE_READER, USER_ROLE_WRITER),
    WRITE_ROWS("write rows", USER_ROLE_OPERATOR, USER_ROLE_WRITER),
    MONITOR("query the cluster's state", USER_ROLE_OPERATOR, USER_ROLE_MONITOR),
    OPERATE("run operator commands", USER_ROLE_OPERATOR),
    MANAGE_USERS("manage users and credentials");

    final String description;

    @SuppressWarnings("ImmutableEnumChecker") // It never changes after the constructor.
    private final Set<UserRole> roles = EnumSet.of(USER_ROLE_ADMIN);

    Permission(String description, UserRole... otherRoles) {
        this.description = description;
        roles.addAll(List.of(otherRoles));
    }

    public boolean isGrantedTo(UserRole role) {
        return roles.contains(role);
    }

    public static Permission forOperation(Operation operation) {
        return operation.getRestoreToken() != 0
                ? OPERATE
                : Transactions.isRead(operation.getKind()) ? READ_ROWS : WRITE_ROWS;
    }

    public static Permission forQuery(ShardQuery query) {
        if (query.getRestoreToken() != 0) {
            return OPERATE;
        }
        return query.hasListChunks() ? CONNECT : query.hasScanKeys() ? READ_ROWS : OPERATE;
    }

    /** Every client needs the topology and the routes. A command of an unknown kind needs OPERATE. */
    public static Permission forRequest(AdminRequest request) {
        Command command = request.getCommand();
        if (Users.changesUsers(command) || command.hasFailedLogins() || command.hasReloadCredentials()) {
            return MANAGE_USERS;
        } else if (request.hasCommand() || request.hasStepDown() || request.hasRecoverCoordinators()) {
            return OPERATE;
        }
        return request.hasTopology() || request.hasRoutePage() ? CONNECT : MONITOR;
    }
}
