package io.shardfence.simulator;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Row;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.workload.CommandGenerator;
import io.shardfence.simulator.workload.RestoreProbe;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One import beside users who write its keys, reshards before and after it, and new row versions. Each imported row must take effect as one
 * SET or SET NX between the job's begin and its commit, and a job that is aborted must apply no row twice. The job of
 * a command that was killed before the first commit must apply none.
 */
final class ImportWorkload implements ClusterObserver {
    private static final long TIMEOUT_MS = 2_000;
    private static final int MAX_USER_INTERVAL_MS = 40;
    private static final int MAX_COMMAND_INTERVAL_MS = 1_000;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final CommandGenerator commands;
    private final MemorySource source;
    private final SimulatedClient user;
    private final boolean overwrites;
    private final boolean isCommandKilled;
    private final List<KeyHistory> keys;

    private int refusalCount;
    private String jobId = "";
    private boolean committed;
    private boolean stopped;

    /** An empty {@code value} means no row. */
    private record KeyState(ByteString value, boolean isImported) {}

    /** A key has one operation at a time, so its possible states follow from the results alone. */
    private static final class KeyHistory {
        final Row row;
        /** Empty once a write has had an unknown outcome. */
        Set<KeyState> states = new LinkedHashSet<>(List.of(new KeyState(ByteString.EMPTY, false)));

        boolean isBusy;

        KeyHistory(Row row) {
            this.row = row;
        }
    }

    ImportWorkload(Simulation simulation, boolean isCommandKilled) {
        this.simulation = simulation;
        cluster = simulation.getCluster();
        random = cluster.getScheduler().createRandom();
        commands = new CommandGenerator(cluster, simulation.getRecorder(), random);
        source = new MemorySource(cluster, random, "imported");
        user = cluster.startClient();
        overwrites = random.nextBoolean();
        this.isCommandKilled = isCommandKilled;
        if (isCommandKilled) {
            source.ignoreProbes();
        }
        keys = source.getRows().stream().map(KeyHistory::new).toList();
        cluster.addObserver(this);
        runNextUserRequest();
        runNextCommand();
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        Job job = action.getEffects().getJob().getJob();
        if (jobId.isEmpty() && job.getKind().equals("import")) {
            jobId = job.getId();
        }
        committed |= accepted && action.getJobStep().getCommits();
    }

    /** Runs when all faults have ended. It awaits the job, and then reads every row. */
    void endImport() {
        stopped = true;
        source.endFaults();
        simulation.startCluster();
        if (!jobId.isEmpty()) {
            simulation.waitWhile(() -> Optional.of(simulation.readJob(jobId))
                    .filter(job -> !job.hasEndTimeUs())
                    .map(Timeline::formatMessage));
            if (simulation.readJob(jobId).getFailure().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                throw new Violation("LoadIsComplete", Timeline.formatMessage(simulation.readJob(jobId)));
            }
            cluster.hitProbe(committed ? RestoreProbe.IMPORT_COMMITTED : RestoreProbe.IMPORT_ABORTED);
        }
        simulation.waitUntil("no operation is pending", () -> keys.stream().noneMatch(key -> key.isBusy));
        for (KeyHistory key : keys) {
            simulation.waitWhile(() -> Optional.of(simulation.<DataResult>awaitResult(callback ->
                            sendOperation(key, OperationKind.OPERATION_KIND_GET, ByteString.EMPTY, callback)))
                    .filter(DataResult::isFailure)
                    .map(DataResult::reason));
        }
    }

    private void runNextCommand() {
        if (stopped) {
            return;
        }
        String id = simulation.getRecorder().createCommandId("import");
        int choice = random.nextInt(20);
        if (choice < 8 && jobId.isEmpty()) {
            submitImport();
        } else if (choice == 8 && !jobId.isEmpty()) {
            sendCommand(Commands.createAbort(id, jobId));
        } else if (choice < 14) {
            Command.Builder begin = Command.newBuilder().setId(id);
            begin.getRecordBackupBuilder().setEvent(BackupEvent.BACKUP_EVENT_BEGIN);
            sendCommand(begin.build());
        } else if (choice < 16) {
            sendCommand(commands.drawReshard());
        }
        cluster.getScheduler().schedule(random.nextLong(MAX_COMMAND_INTERVAL_MS), this::runNextCommand);
    }

    /** The id changes only after a refusal, as by an active reshard, so at most one job begins. */
    private void submitImport() {
        int attempt = refusalCount;
        LoadSpec.Builder spec = LoadSpec.newBuilder()
                .setLoadId(1)
                .setServedManifest(ByteString.copyFromUtf8("manifest"))
                .setOverwrite(overwrites);
        simulation
                .getOperator()
                .sendCommand(
                        source.createCommand(
                                "import-job-" + attempt, BeginRepositoryJobCommand.Builder::setImport, spec),
                        TIMEOUT_MS,
                        reply -> {
                            if (reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                                refusalCount = Math.max(refusalCount, attempt + 1);
                            }
                        });
    }

    private void sendCommand(Command command) {
        simulation.getOperator().sendCommand(command, TIMEOUT_MS, reply -> {});
    }

    private void runNextUserRequest() {
        if (stopped) {
            return;
        }
        KeyHistory key = Draws.pickOne(random, keys);
        int choice = random.nextInt(4);
        if (!key.isBusy && choice == 0) {
            sendOperation(
                    key,
                    OperationKind.OPERATION_KIND_SET,
                    ByteString.copyFromUtf8("user-" + random.nextInt()),
                    result -> {});
        } else if (!key.isBusy) {
            sendOperation(
                    key,
                    choice == 1 ? OperationKind.OPERATION_KIND_DELETE : OperationKind.OPERATION_KIND_GET,
                    ByteString.EMPTY,
                    result -> {});
        }
        cluster.getScheduler().schedule(1 + random.nextLong(MAX_USER_INTERVAL_MS), this::runNextUserRequest);
    }

    private void sendOperation(KeyHistory key, OperationKind kind, ByteString value, Consumer<DataResult> callback) {
        boolean wasCommitted = committed;
        key.isBusy = true;
        user.client().execute(kind, key.row.getKey(), value, TIMEOUT_MS, result -> {
            key.isBusy = false;
            if (!result.isFailure()) {
                checkResult(key, kind, value, result, wasCommitted);
            } else if (kind != OperationKind.OPERATION_KIND_GET) {
                key.states.clear();
            }
            callback.accept(result);
        });
    }

    private void checkResult(
            KeyHistory key, OperationKind kind, ByteString value, DataResult result, boolean wasCommitted) {
        Set<KeyState> nextStates = new LinkedHashSet<>();
        for (KeyState earlier : key.states) {
            KeyState imported =
                    new KeyState(overwrites || earlier.value().isEmpty() ? key.row.getValue() : earlier.value(), true);
            for (KeyState state : earlier.isImported() || jobId.isEmpty() || isCommandKilled
                    ? List.of(earlier)
                    : List.of(earlier, imported)) {
                boolean matches = switch (kind) {
                    case OPERATION_KIND_GET -> state.value().equals(result.value());
                    case OPERATION_KIND_DELETE -> state.value().isEmpty() == (result.status() != DataResult.Status.OK);
                    default -> true;
                };
                if (matches && (state.isImported() || !wasCommitted)) {
                    nextStates.add(
                            kind == OperationKind.OPERATION_KIND_GET ? state : new KeyState(value, state.isImported()));
                }
            }
        }
        if (nextStates.isEmpty() && !key.states.isEmpty()) {
            throw new Violation(
                    "ImportIsOneWrite",
                    kind + " of " + key.row.getKey().toStringUtf8() + " returned " + result + " after one of "
                            + key.states);
        }
        key.states = nextStates;
    }
}
