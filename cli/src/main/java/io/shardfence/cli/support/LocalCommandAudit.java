package io.shardfence.cli.support;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.LocalCommandRecord;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the beginning of a command that reads or changes rows without a job. Such a command must also work while the coordinators are
 * down, so a failure is only a warning to {@code notices}.
 */
public record LocalCommandAudit(
        Supplier<ClusterFile> fileLoader,
        Consumer<String> notices,
        @Nullable Duration timeoutOption) {
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_TEXT_LENGTH = 1_000;

    /** For a command that uses only a repository, and so needs no role. */
    public void recordCommand(String name, String source, String destination) {
        recordCommand(name, source, destination, /* needsCluster= */ false);
    }

    /**
     * Returns whether the record is confirmed. Throws if {@code needsCluster}, and the caller's role may not run operator commands, as its last
     * requests would show.
     */
    public boolean recordCommand(String name, String source, String destination, boolean needsCluster) {
        Command command = Command.newBuilder()
                .setId(CommandIds.generateId(name))
                .setLocalCommand(LocalCommandRecord.newBuilder()
                        .setName(name)
                        .setSource(limitText(source))
                        .setDestination(limitText(destination)))
                .build();
        Outcome outcome;
        try (AdminClient admin = AdminClient.connect(fileLoader.get()).withTimeout(getTimeout())) {
            outcome = admin.executeCommand(command).getOutcome();
        } catch (ConfigException e) {
            outcome = Outcomes.createRejected(String.valueOf(e.getMessage()));
        }
        if (needsCluster && Users.isRoleRefusal(outcome.getReason())) {
            throw new AdminException(outcome);
        } else if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            notices.accept("warning: the audit log may lack this " + name + ": " + outcome.getReason());
        }
        return outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK;
    }

    /** While the coordinators are down, each such command waits this long before it begins. */
    Duration getTimeout() {
        return timeoutOption == null
                ? MIN_TIMEOUT
                : Collections.max(List.of(MIN_TIMEOUT, Collections.min(List.of(timeoutOption, MAX_TIMEOUT))));
    }

    private static String limitText(String text) {
        String printable = Text.escapeUnprintable(text);
        return printable.length() <= MAX_TEXT_LENGTH ? printable : printable.substring(0, MAX_TEXT_LENGTH) + "...";
    }
}
