package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.JobMessage;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.ClusterClient;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a backup's cut costs the coordinator's leader and the users' writes. */
class CutCostTest {
    private static final int SERVER_COUNT = 12;
    private static final String JOB = "job";

    private final List<JobMessage> messages = new ArrayList<>();
    private Predicate<BackupQuery> dropsQuery = query -> false;
    private Simulation simulation;

    /** The leader prepares the calls of 512 shards in one turn. */
    @Test
    void cutOfManyShardsTakesAboutOneMessageEachWayForEachServer() {
        startBackup(600);
        awaitCommit();

        assertThat(messages)
                .filteredOn(message -> streamQueries(message).anyMatch(BackupQuery::hasTakeCut))
                .hasSize(SERVER_COUNT);
        assertThat(messages)
                .filteredOn(message -> message.getReplies().getRepliesList().stream()
                        .anyMatch(reply -> reply.getBackup().getCut().getIndex() > 0))
                .hasSizeBetween(SERVER_COUNT, 2 * SERVER_COUNT);
        assertThat(messages.stream().flatMap(CutCostTest::streamQueries))
                .filteredOn(query -> query.getUpload().getIsFirstUpload())
                .hasSize(600);
    }

    @Test
    void newLeaderEndsThePauseOfAnInterruptedAttempt() {
        Predicate<BackupQuery> confirms = query -> query.getAction() == CutAction.CUT_ACTION_CONFIRM;
        dropsQuery = confirms;
        startBackup(12);
        simulation.waitUntil(
                "every shard has cut",
                () -> messages.stream().flatMap(CutCostTest::streamQueries).anyMatch(confirms));
        long startMs = simulation.getScheduler().getNowMs();

        simulation.getOperator().requestStepDown(1_000);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());

        assertThat(simulation.getScheduler().getNowMs() - startMs).isLessThan(Limits.MAX_CUT_PAUSE_MS / 4);
        dropsQuery = query -> false;
        awaitCommit();
    }

    private void startBackup(int shardCount) {
        simulation = new Simulation(
                1,
                new ClusterShape(
                        3,
                        SERVER_COUNT,
                        shardCount,
                        3,
                        shardCount,
                        shardCount,
                        4,
                        false,
                        256,
                        4_096,
                        RaftOptions.DEFAULT),
                RuleSet.PRODUCTION,
                64);
        SimulatedCluster cluster = simulation.getCluster();
        MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
        ClusterClient client = cluster.startClient().client();
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> {
            if (message.hasJob()) {
                messages.add(message.getJob());
            }
            return streamQueries(message.getJob()).noneMatch(dropsQuery);
        });
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        AdminRequest request = repository.createRequest(
                JOB,
                BeginRepositoryJobCommand.newBuilder()
                        .setBackup(BackupSpec.newBuilder().setMaxPauseMs(Limits.MAX_CUT_PAUSE_MS)),
                60_000);
        simulation.<AdminReply>awaitResult(done -> client.sendAdminRequest(request, 30_000, done));
    }

    private void awaitCommit() {
        while (!simulation.readJob(JOB).hasEndTimeUs()) {
            simulation.getScheduler().runFor(250);
        }
        assertThat(simulation.readJob(JOB).getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        simulation.checkHistory();
    }

    private static Stream<BackupQuery> streamQueries(JobMessage message) {
        return message.getCalls().getCallsList().stream()
                .map(call -> call.getQuery().getBackup());
    }
}
