package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.repository.Catalog;
import io.shardfence.backup.repository.JobMarkers;
import io.shardfence.backup.repository.Repository;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Submits backup, verify and prune jobs for the CLI and the HTTP routes. {@code timeout} is also that of each job. */
public record JobLauncher(AdminClient admin, ClusterFile clusterFile, Duration timeout) {
    /** After this, a verification goes on without the cluster. */
    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(5);

    /** Returns why the servers should not verify or prune {@code repository}, if they should not. */
    public Optional<String> findObstacle(Repository repository) {
        RepositoryAccess access = repository.getAccess();
        if (!clusterFile.clusterId().equals(repository.getClusterId())) {
            return Optional.of(access.getLocation() + " holds the backups of cluster " + repository.getClusterId()
                    + ", not of " + clusterFile.clusterId());
        }
        return clusterFile.findRepositoryRefusal(access.getLocation(), access.getS3Endpoint());
    }

    /** Returns why the coordinators cannot be reached within {@link #CONTACT_TIMEOUT}, if they cannot. */
    public Optional<String> findContactFailure() {
        try {
            admin.withTimeout(timeout.compareTo(CONTACT_TIMEOUT) < 0 ? timeout : CONTACT_TIMEOUT)
                    .getBriefStatus();
        } catch (AdminException e) {
            return Optional.of(
                    "the coordinators do not answer: " + e.getOutcome().getReason());
        }
        return Optional.empty();
    }

    /** {@code command} has an id and a spec. If that id names a job already, it only hands the secrets over. */
    public SubmittedJob submitJob(Command.Builder command, Repository repository) throws IOException {
        String marker = JobMarkers.writeMarker(repository);
        command.getBeginRepositoryJobBuilder().getSubmissionBuilder().setMarker(marker);
        try {
            SubmittedJob job = SubmittedJob.submitJob(admin, command, repository.getAccess(), timeout);
            if (job.isReplayed()) {
                JobMarkers.deleteMarker(repository, marker);
            }
            return job;
        } catch (AdminException e) {
            // After a retryable outcome, the job may yet begin.
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                JobMarkers.deleteMarker(repository, marker);
            }
            throw e;
        }
    }

    /** Returns whether {@code ended} failed before any server could work on it. */
    public static boolean isUnstarted(Job ended) {
        return ended.getFailure().getStatus() == OutcomeStatus.OUTCOME_STATUS_RETRYABLE && !ended.hasStage();
    }

    /** Throws unless this process sees the backup that a job has just added, which the loss of its mount would hide. */
    public static void requireVisibleBackup(Repository repository, JobResult result) throws IOException {
        String id = result.getBackup().getBackup();
        if (new Catalog(repository).listBackupIds().stream().allMatch(listed -> listed.compareTo(id) < 0)) {
            throw Failures.createRejected(
                    "the servers have published backup " + id + ", but this command does not find it in "
                            + repository.getAccess().getLocation() + "; do they see a copy?");
        }
    }
}
