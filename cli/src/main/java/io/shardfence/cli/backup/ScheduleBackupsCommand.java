package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.backup.repository.JobMarkers;
import io.shardfence.backup.repository.Repository;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupSchedule;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobSubmission;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "schedule", description = "Have the cluster take backups by itself, and verify and prune them.")
final class ScheduleBackupsCommand extends ChangeCommand {
    private static final long POLL_INTERVAL_MS = 100;

    @Mixin
    private RepositoryOptions repositoryOptions;

    @Mixin
    private DestinationOptions destination = new DestinationOptions();

    @Mixin
    private RetentionOptions retentionOptions = new RetentionOptions();

    @Option(
            names = "--every",
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "The most that the newest published backup may age, like 5m.")
    private @Nullable Duration every;

    @Option(names = "--off", description = "Remove the schedule. Jobs that have begun go on.")
    private boolean off;

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        if (off == (every != null) || (off && (repositoryOptions.isPresent() || retentionOptions.isPresent()))) {
            throw new IllegalArgumentException("give either --repository and --every, or only --off");
        }
        var command = io.shardfence.protocol.wire.Command.newBuilder()
                .setSetBackupSchedule(
                        every == null ? BackupSchedule.getDefaultInstance() : createSchedule(admin, every));
        CommandReply reply = submitCommand(admin, "schedule", command);
        if (!off
                && ExitCodes.getExitCode(reply) == ExitCodes.OK
                && (!reply.getReplayed() || awaitsFirstBackup(admin))) {
            Optional<Outcome> failure = awaitFirstCut(admin);
            if (failure.isPresent()) {
                Outcome.Builder outcome = failure.get().toBuilder();
                reply = reply.toBuilder()
                        .setOutcome(
                                outcome.setReason("the schedule is set and will retry, but its first backup failed: "
                                        + outcome.getReason()))
                        .build();
            }
        }
        return reportReply(
                reply,
                () -> off ? "Removed the backup schedule." : "Set the backup schedule. `shardfence status` shows it.");
    }

    /** The recorded outcome says only that the schedule was set, also if the first call failed for its first backup. */
    private static boolean awaitsFirstBackup(AdminClient admin) {
        StatusReply status = admin.getStatus();
        return status.hasBackupSchedule() && status.getBackupSchedule().getCutTimeUs() == 0;
    }

    private BackupSchedule createSchedule(AdminClient admin, Duration interval) throws IOException {
        if (interval.toMillis() < Limits.MIN_BACKUP_INTERVAL_MS
                || interval.toMillis() > Limits.MAX_BACKUP_INTERVAL_MS) {
            throw new IllegalArgumentException("--every must be between 1s and 366d");
        }
        destination.checkOptions(repositoryOptions);
        BackupSchedule.Builder schedule =
                BackupSchedule.newBuilder().setEveryMs(interval.toMillis()).setBackup(destination.createSpec());
        if (retentionOptions.isPresent()) {
            schedule.setRetention(retentionOptions.createSpec());
        }
        try (Repository repository = destination.openRepository(repositoryOptions, getClusterFile(), admin)) {
            return schedule.setRepository(Repositories.getLocation(repository.getAccess()))
                    .setSubmission(JobSubmission.newBuilder()
                            .setMarker(JobMarkers.writeMarker(repository))
                            .setUsesServerKey(repositoryOptions.hasKey())
                            .setTimeoutMs(Math.max(1, getTimeout().toMillis())))
                    .build();
        }
    }

    /** The servers use their own key and credentials, so only a job can show that they have the right ones. Returns its failure. */
    private Optional<Outcome> awaitFirstCut(AdminClient admin) throws InterruptedException {
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < 2 * getTimeout().toNanos()) {
            String id = admin.getStatus().getBackupSchedule().getBackupJob();
            Job job = id.isEmpty() ? Job.getDefaultInstance() : admin.getJob(id);
            if (job.hasEndTimeUs() || job.getProgress().getItemsTotal() > 0) {
                return Optional.of(job).filter(Job::hasFailure).map(Job::getFailure);
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        printNotice("warning: the first scheduled backup has not cut yet; see `shardfence status`");
        return Optional.empty();
    }
}
