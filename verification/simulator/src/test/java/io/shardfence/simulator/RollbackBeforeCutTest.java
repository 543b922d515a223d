package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.BackupState;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.workload.MemoryRepository;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup has chosen its base when its only server restarts, on its own disk or on one that lacks the base's cut. */
class RollbackBeforeCutTest {
    private static final long TIMEOUT_MS = 120_000;

    private final Simulation simulation = new Simulation(
            1, new ClusterShape(1, 1, 2, 1, 4, 2, 4, true, 256, 4_096, RaftOptions.DEFAULT), RuleSet.PRODUCTION, 16);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final MemoryRepository repository = new MemoryRepository(cluster, simulation.getRecorder());
    private final List<JobCall> droppedCalls = new ArrayList<>();
    private Predicate<JobCall> dropsCall = call -> false;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupIsIncrementalOnlyIfItsCutContinuesTheBase(boolean rollsBack) {
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !droppedCalls.addAll(message.getJob().getCalls().getCallsList().stream()
                                .filter(dropsCall)
                                .toList()));
        simulation.startCluster();
        cluster.allowRollback();
        SimulatedNode server = cluster.getNode(2);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        FakeDisk oldDisk = server.getDisk().copy();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        submitBackup("base");
        simulation.waitWhile(() -> Optional.of(simulation.readJob("base"))
                .filter(job -> !job.hasResult())
                .map(Object::toString));
        dropsCall = call -> call.getQuery().getBackup().hasTakeCut();
        submitBackup("next");
        simulation.waitUntil("the prepared backup requests its cut", () -> !droppedCalls.isEmpty());

        server.getProcess().crash();
        if (rollsBack) {
            server.replaceDisk(oldDisk);
        }
        droppedCalls.clear();
        dropsCall = call -> call.getTask().hasAssembleBackup();
        simulation.startCluster();
        simulation.waitUntil("the uploads end", () -> !droppedCalls.isEmpty());

        BackupState backup = droppedCalls.get(0).getTask().getAssembleBackup();
        assertThat(repository.listPublishedIds()).containsExactly(backup.getPredecessorId());
        assertThat(backup.getContinuesPredecessor()).isEqualTo(!rollsBack);
        assertThat(backup.getBaseRowVersion() == 0).as("the backup is full").isEqualTo(rollsBack);
    }

    private void submitBackup(String job) {
        BeginRepositoryJobCommand.Builder spec = BeginRepositoryJobCommand.newBuilder()
                .setBackup(BackupSpec.newBuilder().setMaxPauseMs(200));
        Operators.sendRequest(simulation, repository.createRequest(job, spec, TIMEOUT_MS), TIMEOUT_MS);
    }
}
