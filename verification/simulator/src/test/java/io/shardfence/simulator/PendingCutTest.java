package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.CanRestartQuery;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.CheckReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.UpdateJobCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.OperatorClient;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Planned work or a stall takes two replicas of a shard away, while a backup has yet to upload that shard. */
class PendingCutTest implements SlowWorkers.Behavior {
    private static final String JOB = "backup";
    private static final long UPLOAD_DURATION_MS = 40_000;
    private static final long STALL_DURATION_MS = 20_000;

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(3, 5, 15, 3, 30, 15, 4, false, 256, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            32);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private long uploadDurationMs = UPLOAD_DURATION_MS;

    @BeforeEach
    void beginUploads() {
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        sendRequest(repository.createRequest(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200)),
                30_000));
        waitForJob(job -> job.getStage().equals("uploading"));
    }

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        return new SlowWorkers.Work(1, false, false, () -> {});
    }

    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        return new SlowWorkers.Work(uploadDurationMs, true, false, () -> {});
    }

    @Test
    void rollingRestartThatAsksFirstKeepsTheCut() {
        List<String> objections = new ArrayList<>();

        for (SimulatedNode server : listServers()) {
            for (CheckReply reply = checkRestart(server); !reply.getOk(); reply = checkRestart(server)) {
                objections.add(reply.getSummary());
                assertThat(objections).hasSizeLessThan(200);
            }
            server.getProcess().crash();
            simulation.startCluster();
        }

        assertFirstCutCommits();
        assertThat(objections).anyMatch(summary -> summary.startsWith("backup job backup would lose its cut"));
    }

    @Test
    void removalOfTwoServersWaitsForTheUploads() {
        for (SimulatedNode server : listServers().subList(0, 2)) {
            String name = server.getInfo().getName();
            simulation.requireOutcome(
                    Commands.createNodeChange(
                            name, ChangeNodeCommand.newBuilder().setRemove(name)),
                    OUTCOME_STATUS_OK);
        }

        assertFirstCutCommits();
        simulation.waitUntil("both servers have left", () -> listServers().size() == 3);
    }

    @Test
    void removalThatWaitsForAPausedBackupNamesIt() {
        String name = leaveTwoHolders().get(0).getInfo().getName();

        simulation.requireOutcome(
                Commands.createNodeChange(name, ChangeNodeCommand.newBuilder().setRemove(name)), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(UPLOAD_DURATION_MS);

        assertThat(simulation.readJob(name).getWaitingFor()).isEqualTo("the uploads of backup job " + JOB);
        resumeJob();
        assertFirstCutCommits();
        assertThat(simulation.readJob(name).hasEndTimeUs()).isTrue();
    }

    @Test
    void uploadWaitsForAStalledServerThatHasOneOfTheLastTwoCuts() {
        SimulatedNode holder = leaveTwoHolders().get(0);

        holder.getProcess().pause();
        resumeJob();
        simulation.getScheduler().runFor(STALL_DURATION_MS);
        assertThat(simulation.readJob(JOB).hasEndTimeUs()).isFalse();
        holder.getProcess().resume();

        assertFirstCutCommits();
    }

    @Test
    void uploadWaitsForTheLinkBetweenTheLastTwoHolders() {
        List<SimulatedNode> holders = leaveTwoHolders();

        cluster.getNetwork().blockLink(holders.get(0).getId(), holders.get(1).getId());
        cluster.getNetwork().blockLink(holders.get(1).getId(), holders.get(0).getId());
        resumeJob();
        simulation.getScheduler().runFor(STALL_DURATION_MS);
        assertThat(simulation.readJob(JOB).hasEndTimeUs()).isFalse();
        cluster.getNetwork().unblockAllLinks();

        assertFirstCutCommits();
    }

    @Test
    void backupTakesANewCutIfTheSilentHolderDoesNotReturn() {
        leaveTwoHolders().get(0).getProcess().crash();
        resumeJob();

        simulation.getScheduler().runFor(UPLOAD_DURATION_MS);

        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00001");
    }

    @Test
    void restartOfASilentHolderIsRefusedUntilAHeartbeatLacksTheCut() {
        SimulatedNode holder = leaveTwoHolders().get(0);

        holder.getProcess().pause();
        simulation.getScheduler().runFor(STALL_DURATION_MS);
        assertThat(checkRestart(holder).getSummary()).startsWith("backup job backup would lose its cut");

        holder.getProcess().resume();
        restartServer(holder);
        assertThat(checkRestart(holder).getOk()).isTrue();
    }

    @Test
    void outgoingReplicaOfAMoveDoesNotCountAsARemainingHolder() {
        List<Integer> replicas = cluster.getTopology().getShards(0).getReplicasList();
        SimulatedNode remaining = cluster.getNode(replicas.get(1));
        // The new replicas never become voters, so the moves stay in progress.
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> !message.hasTransfer());
        assertThat(checkRestart(remaining).getOk()).isTrue();

        String name = cluster.getNode(replicas.get(0)).getInfo().getName();
        simulation.requireOutcome(
                Commands.createNodeChange(name, ChangeNodeCommand.newBuilder().setRemove(name)), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the move has begun", () -> cluster.getTopology().getShards(0).getReplicasCount() > 3);

        assertThat(checkRestart(remaining).getSummary()).contains("backup job backup would lose its cut");
    }

    /** Pauses the job, restarts one replica of shard 0, and returns the two others. Later uploads are quick. */
    private List<SimulatedNode> leaveTwoHolders() {
        simulation.requireOutcome(
                Commands.createJobUpdate(
                        "pause", UpdateJobCommand.newBuilder().setJob(JOB).setPaused(true)),
                OUTCOME_STATUS_OK);
        uploadDurationMs = 1;
        List<SimulatedNode> replicas = cluster.getTopology().getShards(0).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
        restartServer(replicas.get(0));
        return replicas.subList(1, 3);
    }

    private void restartServer(SimulatedNode server) {
        server.getProcess().crash();
        simulation.startCluster();
        simulation.getScheduler().runFor(5_000);
    }

    private void resumeJob() {
        simulation.requireOutcome(Commands.createResume("resume", JOB), OUTCOME_STATUS_OK);
    }

    private void assertFirstCutCommits() {
        simulation.getScheduler().runFor(2 * UPLOAD_DURATION_MS);
        assertThat(waitForJob(Job::hasEndTimeUs).getResult().getBackup().getBackup())
                .isEqualTo("backup-00000");
    }

    private List<SimulatedNode> listServers() {
        return cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator())
                .toList();
    }

    private CheckReply checkRestart(SimulatedNode server) {
        return sendRequest(AdminRequest.newBuilder()
                        .setCanRestart(CanRestartQuery.newBuilder()
                                .setNode(server.getInfo().getName()))
                        .build())
                .getCanRestart();
    }

    private AdminReply sendRequest(AdminRequest request) {
        return simulation.requireReply(done -> simulation
                .getOperator()
                .getClient()
                .client()
                .sendAdminRequest(request, OperatorClient.MAX_TIMEOUT_MS, done));
    }

    private Job waitForJob(Predicate<Job> condition) {
        simulation.waitWhile(() ->
                Optional.of(simulation.readJob(JOB)).filter(condition.negate()).map(Job::toString));
        return simulation.readJob(JOB);
    }
}
