package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A few slow servers of many neither fail a backup nor delay it by its timeout. */
class SlowBackupServerTest {
    private static final int SERVER_COUNT = 10;
    private static final int SHARD_COUNT = 40;
    private static final long JOB_TIMEOUT_MS = 60_000;
    private static final String JOB = "job";

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(
                    3, SERVER_COUNT, SHARD_COUNT, 3, 80, SHARD_COUNT, 4, false, 256, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            64);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final ClusterClient client = cluster.startClient().client();

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
    }

    @Test
    void firstBackupGoesOnWithoutOneServerInTen() {
        repository.hangServer(listReplicas().get(0));

        Job job = runBackup(() -> {});

        assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(job.getNoticesList()).anyMatch(notice -> notice.contains("did not open the repository"));
        assertThat(job.getEndTimeUs() - job.getBeginTimeUs()).isLessThan(1_000 * JOB_TIMEOUT_MS);
        simulation.checkHistory();
    }

    @Test
    void firstBackupFailsWithoutTwoServersInTen() {
        listReplicas().subList(0, 2).forEach(repository::hangServer);

        assertThat(runBackup(() -> {}).getFailure().getReason()).contains("nine in ten live servers must open");
    }

    @Test
    void followerThatCannotApplyTheCutIsSkippedWithinAShortLeadership() {
        cluster.getNode(listReplicas().get(0)).getDisk().setWriteStalled(true);
        simulation.getScheduler().runFor(20_000);
        List<Long> uploadLeaderTerms = new ArrayList<>();

        Job job = runBackup(() -> {
            if (simulation.readJob(JOB).getStage().equals("uploading")) {
                uploadLeaderTerms.add(cluster.findCoordinatorLeader()
                        .orElseThrow()
                        .getCoordinator()
                        .getTerm());
                simulation.getOperator().requestStepDown(1_000);
            }
        });

        assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        uploadLeaderTerms.add(
                cluster.findCoordinatorLeader().orElseThrow().getCoordinator().getTerm());
        assertThat(uploadLeaderTerms).hasSizeGreaterThan(1).doesNotHaveDuplicates();
        simulation.checkHistory();
    }

    private List<Integer> listReplicas() {
        return cluster.getTopology().getShards(0).getReplicasList();
    }

    /** Runs {@code fault} every 3 s until the job has ended. */
    private Job runBackup(Runnable fault) {
        AdminRequest request = repository.createRequest(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                JOB_TIMEOUT_MS);
        simulation.<AdminReply>awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
        simulation.waitWhile(() -> {
            fault.run();
            simulation.getScheduler().runFor(3_000);
            Job job = simulation.readJob(JOB);
            return job.hasEndTimeUs() ? Optional.empty() : Optional.of(Protos.formatMessage(job));
        });
        return simulation.readJob(JOB);
    }
}
