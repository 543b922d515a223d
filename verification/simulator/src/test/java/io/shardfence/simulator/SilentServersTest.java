package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose first questions no server answers repeats them until its timeout. */
class SilentServersTest {
    private static final long JOB_TIMEOUT_MS = 30_000;
    private static final long SILENCE_MS = 12_000;
    private static final String JOB = "job";

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 4, 3, 16, 4, 4, false, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 64);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final ClusterClient client = cluster.startClient().client();
    private Predicate<JobCall> dropsCall = call -> false;

    @BeforeEach
    void startCluster() {
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        message.getJob().getCalls().getCallsList().stream().noneMatch(dropsCall));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupWaitsForPausedServers(boolean changesLeader) {
        listServers().forEach(server -> cluster.getNode(server).getProcess().pause());
        submitBackup();
        simulation.getScheduler().runFor(SILENCE_MS / 2);
        if (changesLeader) {
            simulation.getOperator().requestStepDown(3_000);
        }
        simulation.getScheduler().runFor(SILENCE_MS / 2);
        listServers().forEach(server -> cluster.getNode(server).getProcess().resume());

        Job job = awaitEnd();

        assertThat(job.getState()).as(job.getFailure().getReason()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        simulation.checkHistory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupFailsAtItsTimeoutIfNoProbeIsAnswered(boolean changesLeader) {
        dropsCall = call -> call.getTask().hasProbe();
        if (changesLeader) {
            simulation
                    .getScheduler()
                    .repeat(3_000, () -> simulation.getOperator().requestStepDown(3_000));
        }
        submitBackup();

        Job job = awaitEnd();

        assertThat(job.getFailure().getReason()).contains("no server could open");
        assertThat((job.getEndTimeUs() - job.getBeginTimeUs()) / 1_000).isBetween(JOB_TIMEOUT_MS, 2 * JOB_TIMEOUT_MS);
    }

    @Test
    void backupDoesNotWaitForOneSilentServer() {
        cluster.getNode(listServers().get(0)).getProcess().pause();
        submitBackup();

        Job job = awaitEnd();

        assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat((job.getEndTimeUs() - job.getBeginTimeUs()) / 1_000).isLessThan(JOB_TIMEOUT_MS);
    }

    @Test
    void scheduledBackupRepeatsAnUnansweredMarkerVote() {
        dropsCall =
                call -> call.getTask().hasMark() && !call.getTask().getMark().getWrites();
        sendRequest(repository.createScheduleRequest("on", 600_000));

        for (long elapsedMs = 0; elapsedMs < SILENCE_MS; elapsedMs += 500) {
            simulation.getScheduler().runFor(500);
            assertThat(simulation.readStatus().getBackupSchedule().getBackupFailure())
                    .isEmpty();
        }
        assertThat(repository.listPublishedIds()).isEmpty();
        dropsCall = call -> false;

        simulation.waitUntil(
                "the backup is published", () -> !repository.listPublishedIds().isEmpty());
    }

    private List<Integer> listServers() {
        return cluster.getTopology().getShards(0).getReplicasList();
    }

    private void submitBackup() {
        sendRequest(repository.createRequest(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                JOB_TIMEOUT_MS));
    }

    private void sendRequest(AdminRequest request) {
        simulation.<AdminReply>awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
    }

    private Job awaitEnd() {
        simulation.waitWhile(() -> {
            simulation.getScheduler().runFor(500);
            return simulation.readJob(JOB).hasEndTimeUs() ? Optional.empty() : Optional.of("the job has not ended");
        });
        return simulation.readJob(JOB);
    }
}
