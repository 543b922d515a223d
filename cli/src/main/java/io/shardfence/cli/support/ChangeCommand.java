package io.shardfence.cli.support;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that changes the cluster's state, and therefore carries an id. */
public abstract class ChangeCommand extends ClusterCommand {
    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "The command id; a retry with it returns the original outcome (default: generated).")
    private @Nullable String id;

    private boolean hasTakenEffect;

    /** The refusal of a later request, such as for a rotated token, must not pass for that of the command. */
    @Override
    public Integer call() throws Exception {
        try {
            return super.call();
        } catch (AdminException e) {
            if (!hasTakenEffect) {
                throw e;
            }
            throw new AdminException(
                    Outcomes.createRetryable("the command has taken effect, but a later request failed: "
                            + e.getOutcome().getReason()));
        }
    }

    /** Returns the id. A generated one is printed first, so that the user can retry whatever happens next. */
    protected final String getId(String prefix) {
        if (id == null) {
            id = CommandIds.generateId(prefix);
            printNotice("id: " + id);
        }
        return id;
    }

    /** Returns null if there is no {@code --id}, and none has been generated yet. */
    protected final @Nullable String findId() {
        return id;
    }

    protected final CommandReply submitCommand(AdminClient admin, String idPrefix, Command.Builder command) {
        CommandReply reply = admin.executeCommand(command.setId(getId(idPrefix)).build());
        hasTakenEffect |= ExitCodes.getExitCode(reply) == ExitCodes.OK;
        return reply;
    }

    /** Prints the reply and returns its exit code. {@code successText} is used only if that is 0. */
    protected final int reportReply(CommandReply reply, Supplier<String> successText) {
        int exitCode = ExitCodes.getExitCode(reply);
        if (exitCode == ExitCodes.OK || isJson()) {
            printResult(reply, () -> successText.get() + (reply.getReplayed() ? "\n" + OutcomeText.REPLAY_NOTE : ""));
        } else {
            getErr().println(OutcomeText.describeFailure(reply));
        }
        return exitCode;
    }
}
