package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schedule that keeps one backup, in a repository that has space for {@code maxBackupCount}. */
class FullRepositoryTest {
    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 3, 3, 12, 3, 4, false, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 64);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final ClusterClient client = cluster.startClient().client();
    private int maxBackupCount = 3;

    @BeforeEach
    void startCluster() {
        repository.wrapWorkers(LimitedWorkers::new);
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    @Test
    void schedulePrunesAfterAFailedBackupAndResumes() {
        for (int index = 0; index < maxBackupCount; index++) {
            String job = "backup-" + index;
            sendRequest(repository.createRequest(
                    job,
                    BeginRepositoryJobCommand.newBuilder()
                            .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                    30_000));
            simulation.waitWhile(() -> simulation.readJob(job).hasResult() ? Optional.empty() : Optional.of(job));
        }
        sendRequest(repository.createScheduleRequest("on", 600_000));

        simulation.getScheduler().runFor(180_000);

        assertThat(repository.listPublishedIds()).doesNotContain("backup-00000", "backup-00001");
        assertThat(simulation.readStatus().getBackupSchedule().getBackup()).isEqualTo("backup-00003");
    }

    @Test
    void repositoryWithoutBackupsIsNotCalledDamaged() {
        maxBackupCount = 0;
        sendRequest(repository.createScheduleRequest("on", 600_000));

        simulation.getScheduler().runFor(180_000);

        BackupScheduleState schedule = simulation.readStatus().getBackupSchedule();
        assertThat(simulation.readJob(schedule.getVerifyJob()).hasFailure()).isTrue();
        assertThat(schedule.getNeedsFullBackup()).isFalse();
        assertThat(schedule.getPruneJob()).isEmpty();
    }

    private void sendRequest(AdminRequest request) {
        AdminReply reply = simulation.awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
        assertThat(Outcomes.getOutcome(reply).getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
    }

    private final class LimitedWorkers implements BackupWorkers {
        private final BackupWorkers delegate;

        LimitedWorkers(BackupWorkers delegate) {
            this.delegate = delegate;
        }

        @Override
        public Scheduler.Cancellable startUpload(
                String backupId, RepositoryAccess access, CutSource source, Consumer<WorkProgress> listener) {
            return delegate.startUpload(backupId, access, source, listener);
        }

        @Override
        public Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener) {
            int backupCount = repository.listPublishedIds().size();
            if (task.hasPrepareBackup() && backupCount >= maxBackupCount) {
                return failTask(Outcomes.createRetryable("No space left on device"), listener);
            } else if (task.hasPlanVerify() && backupCount == 0) {
                return failTask(Outcomes.createRejected("the repository has no backup"), listener);
            }
            return delegate.startTask(task, listener);
        }

        private Scheduler.Cancellable failTask(Outcome failure, BiConsumer<WorkProgress, TaskResult> listener) {
            return cluster.getScheduler()
                    .schedule(
                            1,
                            () -> listener.accept(
                                    WorkProgress.newBuilder().setComplete(true).build(),
                                    TaskResult.newBuilder().setOutcome(failure).build()));
        }
    }
}
