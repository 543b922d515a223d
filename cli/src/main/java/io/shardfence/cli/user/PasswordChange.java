package io.shardfence.cli.user;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that gives a user a new password, and prints it or writes it to a file. */
abstract class PasswordChange extends UserChange {
    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description =
                    "Write the password to FILE, once it is valid, and do not print it. Only the owner may read a new file.")
    private @Nullable Path passwordFile;

    final int submitWithPassword(
            AdminClient admin, String idPrefix, Command.Builder command, String name, String successText)
            throws IOException {
        checkName(name);
        String password = Users.generatePassword(new SecureRandom());
        // The caller may log in with passwordFile, which must keep the earlier password until the new one is valid.
        // The pending file has the new one from before the request, so that no failure loses it.
        Path pendingFile = passwordFile == null ? null : writePendingFile(passwordFile, password);
        CommandReply.Builder reply = submitChange(admin, idPrefix, Users.setPassword(command, password)).toBuilder();
        String rotation = formatCommand("user rotate " + name);
        switch (reply.getOutcome().getStatus()) {
            case OUTCOME_STATUS_OK -> {
                if (passwordFile != null) {
                    writePasswordFile(passwordFile, password, Objects.requireNonNull(pendingFile));
                }
                deletePendingFile(pendingFile);
            }
            case OUTCOME_STATUS_RETRYABLE -> {
                if (pendingFile != null) {
                    extendReason(reply, "If the command takes effect, the password is that in " + pendingFile);
                } else if (!isJson()) {
                    getOut().println("If the command takes effect, the password is:\n" + password);
                }
            }
            case OUTCOME_STATUS_ID_CONFLICT -> {
                extendReason(reply, "Each call generates a password. If the earlier call's was lost, run: " + rotation);
                deletePendingFile(pendingFile);
            }
            default -> deletePendingFile(pendingFile);
        }
        return passwordFile == null
                ? reportReply(
                        Users.addPassword(reply.build(), password),
                        () -> successText + " The password is shown only now:\n" + password)
                : reportReply(reply.build(), () -> successText + " The password is in " + passwordFile + ".");
    }

    /** Each call has a file of its own, because that of an earlier call with an unknown outcome may have the valid password. */
    private static Path writePendingFile(Path file, String password) throws IOException {
        Path target = DurableFiles.resolveReplaceableFile(file);
        Path pendingFile = target.resolveSibling(target.getFileName() + "." + System.currentTimeMillis() + ".pending");
        DurableFiles.replaceSecretFile(pendingFile, password + "\n");
        return pendingFile;
    }

    /** The command has taken effect, so a failure must name {@code pendingFile}. */
    static void writePasswordFile(Path file, String password, Path pendingFile) throws IOException {
        try {
            DurableFiles.replaceSecretFile(file, password + "\n");
        } catch (UncheckedIOException e) {
            throw new IOException(
                    "the new password is valid, and is in " + pendingFile + "; copy it to " + file
                            + ", which could not be replaced: " + e.getCause(),
                    e);
        }
    }

    private static void deletePendingFile(@Nullable Path pendingFile) throws IOException {
        if (pendingFile != null) {
            Files.delete(pendingFile);
        }
    }

    private static void extendReason(CommandReply.Builder reply, String sentence) {
        reply.getOutcomeBuilder().setReason(reply.getOutcome().getReason() + ". " + sentence);
    }
}
