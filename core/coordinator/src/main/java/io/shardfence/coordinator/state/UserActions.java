package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AddUserCommand;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RotateUserCommand;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserPassword;
import io.shardfence.protocol.wire.UserRole;
import io.shardfence.protocol.wire.UserTable;

/** Changes the user table. The topology brings it to every node, which stores it, and so authenticates without the coordinators. */
final class UserActions {
    static final int MAX_USER_COUNT = 1_000;
    static final int MAX_PASSWORD_COUNT = 8;

    private static final long DEFAULT_GRACE_MS = 86_400_000;

    private final ClusterState state;
    private final StateContext context;

    UserActions(ClusterState state, StateContext context) {
        this.state = state;
        this.context = context;
    }

    Outcome addUser(AddUserCommand add) {
        if (findIndex(add.getName()) >= 0) {
            return Outcomes.createRejected(
                    "user " + add.getName() + " already exists; `user rotate` gives it a new password");
        } else if (getTable().getUsersCount() >= MAX_USER_COUNT) {
            return Outcomes.createRejected("a cluster has at most " + MAX_USER_COUNT + " users");
        }
        User.Builder user = User.newBuilder().setName(add.getName()).setRole(add.getRole());
        return addPassword(getTable().toBuilder().addUsers(user), getTable().getUsersCount(), add.getPasswordSha256());
    }

    Outcome rotateUser(RotateUserCommand rotate) {
        int index = findIndex(rotate.getName());
        if (index < 0) {
            return Users.isFileUser(rotate.getName())
                    ? Outcomes.createRejected(
                            rotate.getName() + " is a credential file; replace it with a user, and then retire it")
                    : createNotFound(rotate.getName());
        }
        // The cluster time can be far ahead of the clocks with which the nodes compare an expiry.
        long nowUs = context.timeUs + context.clockOffsetUs;
        long expiryUs = nowUs + 1_000 * (rotate.hasGraceMs() ? rotate.getGraceMs() : DEFAULT_GRACE_MS);
        UserTable.Builder table = getTable().toBuilder();
        User.Builder user = table.getUsersBuilder(index).clearPasswords();
        for (UserPassword password : getTable().getUsers(index).getPasswordsList()) {
            long ownExpiryUs = password.hasExpiryTimeUs() ? Math.min(password.getExpiryTimeUs(), expiryUs) : expiryUs;
            if (ownExpiryUs > nowUs) {
                user.addPasswords(password.toBuilder().setExpiryTimeUs(ownExpiryUs));
            }
        }
        if (user.getPasswordsCount() >= MAX_PASSWORD_COUNT) {
            return Outcomes.createRejected("user " + rotate.getName() + " already has " + MAX_PASSWORD_COUNT
                    + " valid passwords; wait until one expires, or end them all with a grace of 0");
        }
        return addPassword(table, index, rotate.getPasswordSha256());
    }

    Outcome removeUser(String name) {
        UserTable.Builder table = getTable().toBuilder();
        if (!Users.listNames(getTable()).contains(name)) {
            return Users.isFileUser(name)
                    ? Outcomes.createNotFound(name + " is already retired")
                    : createNotFound(name);
        } else if (Users.isFileUser(name)) {
            table.addRetiredFiles(name);
        } else {
            table.removeUsers(findIndex(name));
        }
        return Users.listUsers(table.build()).stream().anyMatch(user -> user.getRole() == UserRole.USER_ROLE_ADMIN)
                ? publishTable(table)
                : Outcomes.createRejected(name + " is the last user with the role admin; add another one first");
    }

    /** A bearer token has no name, so a password must identify one user. */
    private Outcome addPassword(UserTable.Builder table, int userIndex, String sha256) {
        if (getTable().getUsersList().stream()
                .flatMap(user -> user.getPasswordsList().stream())
                .anyMatch(password -> password.getSha256().equals(sha256))) {
            return Outcomes.createRejected("password_sha256 is already in use; generate a random password");
        }
        table.getUsersBuilder(userIndex).addPasswords(UserPassword.newBuilder().setSha256(sha256));
        return publishTable(table);
    }

    /** As a placement decision, so that no server takes the table of coordinators that have lost this change. */
    private Outcome publishTable(UserTable.Builder table) {
        state.membership.publishTopology(state.getTopology().toBuilder().setUserTable(table));
        state.membership.setPlacementDecision(state.decisions.recordDecision());
        state.volumes.recordProblem(VolumeActions.USERS_PROBLEM);
        context.listener.onSettingsChanged();
        return Outcomes.createOk()
                .setTopologyVersion(state.getTopology().getVersion())
                .build();
    }

    private UserTable getTable() {
        return state.getTopology().getUserTable();
    }

    private int findIndex(String name) {
        return getTable().getUsersList().stream().map(User::getName).toList().indexOf(name);
    }

    private static Outcome createNotFound(String name) {
        return Outcomes.createNotFound("user " + name + " does not exist");
    }
}
