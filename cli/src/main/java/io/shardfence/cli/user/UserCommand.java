package io.shardfence.cli.user;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Table;
import io.shardfence.cli.support.Text;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.AddUserCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.RotateUserCommand;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserPassword;
import io.shardfence.protocol.wire.UserRole;
import io.shardfence.protocol.wire.UsersReply;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
        description = "Add, list, rotate or remove users.",
        subcommands = {
            UserCommand.AddUser.class,
            UserCommand.ListUsers.class,
            UserCommand.RotateUser.class,
            UserCommand.RemoveUser.class
        })
public final class UserCommand extends CommandGroup {
    @CommandLine.Command(name = "add", description = "Add a user, and print its password once.")
    static final class AddUser extends PasswordChange {
        @Parameters(paramLabel = "NAME", description = "The user's name.")
        private String name;

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "admin, operator, monitor, reader or writer.")
        private String role;

        @Override
        protected int runCommand(AdminClient admin) throws IOException {
            UserRole parsedRole = Stream.of(UserRole.values())
                    .filter(candidate -> candidate != UserRole.UNRECOGNIZED && candidate.getNumber() > 0)
                    .filter(candidate -> ProtoTrees.formatEnum(candidate).equalsIgnoreCase(role))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "--role must be admin, operator, monitor, reader or writer, but is '" + role + "'"));
            Command.Builder command = Command.newBuilder()
                    .setAddUser(AddUserCommand.newBuilder().setName(name).setRole(parsedRole));
            return submitWithPassword(
                    admin,
                    "add-user",
                    command,
                    name,
                    "Added user " + name + " with the role " + ProtoTrees.formatEnum(parsedRole) + ".");
        }
    }

    @CommandLine.Command(
            name = "list",
            description = "List the users, and the credential files that are still accepted.")
    static final class ListUsers extends ClusterCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            if (getClusterFile().getCredentials() == null) {
                throw new IllegalArgumentException(
                        "this cluster has no credentials_directory, so it accepts everyone and has no users");
            }
            UsersReply reply = admin.getUsers();
            printResult(reply, () -> describeUsers(reply));
            return ExitCodes.OK;
        }

        private static String describeUsers(UsersReply reply) {
            Table table = new Table("NAME", "ROLE", "CREDENTIAL");
            for (User user : reply.getUsersList()) {
                table.addRow(user.getName(), ProtoTrees.formatEnum(user.getRole()), describeCredential(user));
            }
            return table
                    + (reply.getRetiredFilesCount() == 0
                            ? ""
                            : "\nRetired: " + String.join(", ", reply.getRetiredFilesList()));
        }

        private static String describeCredential(User user) {
            long graceEndUs = user.getPasswordsList().stream()
                    .mapToLong(UserPassword::getExpiryTimeUs)
                    .max()
                    .orElse(0);
            if (user.getPasswordsCount() == 0) {
                return "file";
            }
            return graceEndUs > System.currentTimeMillis() * 1_000
                    ? "password; an earlier one works until " + Text.formatTime(graceEndUs)
                    : "password";
        }
    }

    @CommandLine.Command(name = "rotate", description = "Give a user a new password, and print it once.")
    static final class RotateUser extends PasswordChange {
        @Parameters(paramLabel = "NAME", description = "The user's name.")
        private String name;

        @Option(
                names = "--grace",
                paramLabel = "DURATION",
                converter = Durations.AllowingZero.class,
                description =
                        "How long the earlier passwords and their connections keep working (default: 24h). 0 ends them at once.")
        private @Nullable Duration grace;

        @Override
        protected int runCommand(AdminClient admin) throws IOException {
            RotateUserCommand.Builder rotate = RotateUserCommand.newBuilder().setName(name);
            if (grace != null) {
                rotate.setGraceMs(grace.toMillis());
            }
            return submitWithPassword(
                    admin,
                    "rotate-user",
                    Command.newBuilder().setRotateUser(rotate),
                    name,
                    "Rotated the password of " + name + "; `user list` shows until when the earlier one works.");
        }
    }

    @CommandLine.Command(name = "remove", description = "Remove a user, and close its connections.")
    static final class RemoveUser extends UserChange {
        @Parameters(paramLabel = "NAME", description = "A name from `user list`.")
        private String name;

        @Override
        protected int runCommand(AdminClient admin) {
            return submitRemoval(admin, name);
        }
    }
}
