package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.ReleasePin;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.MemoryRepository;
import io.shardfence.simulator.workload.SlowWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job of a restore releases its pin without the command, and succeeds even if no server can. */
class RestorePinReleaseTest implements SlowWorkers.Behavior {
    private static final String JOB = "restore";
    private static final long RESTORE_ID = 7;

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(3, 3, 2, 3, 4, 2, 4, false, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 4);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<ReleasePin> releases = new ArrayList<>();
    private SlowWorkers.Work work = new SlowWorkers.Work(1, false, false, () -> {});

    @Override
    public SlowWorkers.Work startTask(RepositoryTask task) {
        releases.add(task.getReleasePin());
        return work;
    }

    @Override
    public SlowWorkers.Work startUpload(String backupId, int shard) {
        throw new AssertionError("a restore uploads nothing");
    }

    @ParameterizedTest
    @CsvSource({"1, false, 1", "1, true, 3", "3600000, false, 1"})
    void committedRestoreReleasesItsPin(long durationMs, boolean fails, int expectedAttemptCount) {
        work = new SlowWorkers.Work(durationMs, false, fails, () -> {});
        MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
        repository.wrapWorkers(workers -> new SlowWorkers(cluster.getScheduler(), workers, this));
        MemorySource source = new MemorySource(cluster, new Random(1), "restored");
        source.endFaults();
        simulation.startCluster();
        Command.Builder begin = Commands.createRestoreBegin("begin", "backup", 0).toBuilder();
        begin.getBeginRestoreBuilder()
                .setStage(RestoreStage.RESTORE_STAGE_LOADING)
                .setRestoreId(RESTORE_ID);
        simulation.requireOutcome(begin.build(), OUTCOME_STATUS_OK);
        LoadSpec.Builder spec =
                LoadSpec.newBuilder().setLoadId(RESTORE_ID).setRestoreVersion(1).setFinishId("finish");
        Command load = source.createCommand(JOB, BeginRepositoryJobCommand.Builder::setRestore, spec);
        AdminRequest request = repository.createRequest(JOB, load.getBeginRepositoryJob().toBuilder(), 5_000);

        simulation.requireReply(
                done -> simulation.getOperator().getClient().client().sendAdminRequest(request, 5_000, done));
        simulation.getScheduler().runFor(60_000);

        assertThat(simulation.readJob(JOB).hasResult()).isTrue();
        assertThat(releases)
                .hasSize(expectedAttemptCount)
                .containsOnly(ReleasePin.newBuilder()
                        .setBackupId("backup")
                        .setHistoryId(Topologies.getHistoryId(cluster.getTopology()))
                        .setClusterId(simulation.readStatus().getClusterId())
                        .setRestoreId(RESTORE_ID)
                        .build());
    }
}
