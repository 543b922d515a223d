package io.shardfence.simulator;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.workload.CommandGenerator;
import io.shardfence.simulator.workload.RestoreProbe;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Restores that are killed, aborted, discarded, resumed and overtaken, beside users, reshards and new shards. Users must get no answer from
 * the first loaded row until the end, and afterwards see every loaded row, and none that they have deleted.
 */
final class RestoreWorkload implements ClusterObserver {
    private static final long TIMEOUT_MS = 2_000;
    private static final int MAX_USER_INTERVAL_MS = 40;
    private static final int MAX_COMMAND_INTERVAL_MS = 1_500;
    private static final int MAX_RESTORER_INTERVAL_MS = 4_000;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final CommandGenerator commands;
    private final MemorySource source;
    private final List<Row> rows;
    private final List<SimulatedClient> users = new ArrayList<>();
    private final Set<Row> loadedRows = new LinkedHashSet<>();
    private final Set<Row> possiblyDeletedRows = new LinkedHashSet<>();
    private final Set<Row> deletedRows = new LinkedHashSet<>();
    private final Set<String> abortedJobs = new TreeSet<>();
    private String lastJobId = "";
    private boolean hasLoadingBegun;
    private boolean finished;
    private boolean abandoned;
    private boolean stopped;

    RestoreWorkload(Simulation simulation) {
        this.simulation = simulation;
        cluster = simulation.getCluster();
        random = cluster.getScheduler().createRandom();
        commands = new CommandGenerator(cluster, simulation.getRecorder(), random);
        source = new MemorySource(cluster, random, "restored");
        rows = source.getRows();
        users.add(cluster.startClient());
        users.add(cluster.startClient());
        cluster.addObserver(this);
        runNextUserRequest();
        runNextRestorer();
        runNextCommand();
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        if (accepted
                && action.hasConfigure()
                && action.getEffects().getOutcomes(0).getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
            abandoned |= action.getConfigure().hasAbandonRestore();
        }
        Job job = action.getEffects().getJob().getJob();
        if (job.getKind().equals("restore") && job.getState() == JobState.JOB_STATE_ABORTED) {
            cluster.hitProbe(RestoreProbe.RESTORE_JOB_ABORTED);
            abortedJobs.add(job.getId());
        } else if (job.getKind().equals("restore")
                && job.getFailure().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
            throw new Violation("LoadIsComplete", Timeline.formatMessage(job));
        }
        if (accepted && action.getJobStep().getCommits()) {
            if (abortedJobs.contains(action.getJobStep().getJob()) || loadedRows.size() != rows.size()) {
                throw new Violation(
                        "LoadIsComplete",
                        "job " + action.getJobStep().getJob() + " committed with " + loadedRows.size() + " of "
                                + rows.size() + " rows, after the aborts of " + abortedJobs);
            }
            finished = true;
        }
        if (isFenced() && action.getEffects().getCommittedMovesCount() > 0) {
            cluster.hitProbe(RestoreProbe.CHUNK_MOVED_DURING_RESTORE);
        }
    }

    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        boolean discards = entry.getDirective().getRestore().getStage() == RestoreStage.RESTORE_STAGE_DISCARDING;
        boolean commits = entry.getLoadStep().getCommittedCopyId() != 0;
        if (!accepted || !(discards || commits)) {
            return;
        }
        for (Row row : rows) {
            int chunk = state.getSpace().getChunk(Positions.hashKey(row.getKey()));
            if (state.getOwnership().findOwnedExtent(chunk) == null) {
                continue;
            }
            if (discards) {
                loadedRows.remove(row);
            } else if (chunk < state.getLoads().getProgress().getNextChunk()) {
                hasLoadingBegun = true;
                loadedRows.add(row);
            }
        }
    }

    /** Runs when all faults have ended. It finishes or abandons the restore, and then reads every row. */
    void endRestore() {
        stopped = true;
        source.endFaults();
        simulation.startCluster();
        boolean abandons = Draws.drawChance(random, 0.25);
        simulation.waitWhile(() -> {
            RestoreRecord latest = simulation.readStatus().getRestore();
            if (abandons && Restores.isUnfinished(latest)) {
                cluster.hitProbe(RestoreProbe.RESTORE_ABANDONED);
                simulation.runCommand(Commands.createRestoreAbandon(
                        simulation.getRecorder().createCommandId("abandon"), latest.getVersion()));
            } else if (!finished && !abandoned) {
                if (simulation.readStatus().getActiveJobsList().stream()
                        .noneMatch(job -> job.getKind().equals("restore"))) {
                    Restorer restorer = startRestorer(false);
                    simulation.waitUntil("a restore began its job", restorer::hasEnded);
                }
            }
            return finished || abandoned ? Optional.empty() : Optional.of("the restore has not ended: " + latest);
        });
        for (Row row : rows) {
            simulation.waitWhile(() -> Optional.of(simulation.<DataResult>awaitResult(
                            callback -> sendOperation(OperationKind.OPERATION_KIND_GET, row, callback)))
                    .filter(DataResult::isFailure)
                    .map(DataResult::reason));
        }
        requireRefusalOfEndedRestores();
    }

    /** The shards of all rows have just served a user, so each has seen the end of the restore. */
    private void requireRefusalOfEndedRestores() {
        long lastToken = simulation.readStatus().getRestore().getVersion();
        for (long token = 1; token <= lastToken; token++) {
            SimulatedClient client = cluster.startClient(token);
            Row row = Draws.pickOne(random, rows);
            DataResult result = simulation.awaitResult(callback -> client.client()
                    .execute(
                            OperationKind.OPERATION_KIND_SET_IF_ABSENT,
                            row.getKey(),
                            row.getValue(),
                            TIMEOUT_MS,
                            callback));
            if (!result.isFailure()) {
                throw new Violation(
                        "RestoredRowsAreExact",
                        "a write with the ended restore's token " + token + " returned " + result.status());
            } else if (result.reason().contains(Restores.describeRefusal(token))) {
                cluster.hitProbe(RestoreProbe.FORMER_RESTORER_REFUSED);
            }
        }
    }

    private void runNextRestorer() {
        if (!stopped) {
            Restorer restorer = startRestorer(random.nextInt(4) == 0);
            if (random.nextBoolean()) {
                cluster.getScheduler()
                        .schedule(Draws.drawLogUniform(random, 1, MAX_RESTORER_INTERVAL_MS), restorer::kill);
            }
            cluster.getScheduler().schedule(random.nextLong(MAX_RESTORER_INTERVAL_MS), this::runNextRestorer);
        }
    }

    private Restorer startRestorer(boolean discards) {
        Restorer restorer = new Restorer(simulation, source, discards);
        lastJobId = restorer.getJobId();
        return restorer;
    }

    private void runNextCommand() {
        if (!stopped) {
            Optional<Command> command = switch (random.nextInt(4)) {
                case 0 -> commands.drawShardAddition();
                case 1 ->
                    Optional.of(
                            Commands.createStartByHold(simulation.getRecorder().createCommandId("start"), "default"));
                case 2 ->
                    Optional.of(Commands.createAbort(simulation.getRecorder().createCommandId("abort"), lastJobId));
                default -> Optional.of(commands.drawReshard());
            };
            command.ifPresent(drawn -> simulation.getOperator().sendCommand(drawn, TIMEOUT_MS, reply -> {}));
            cluster.getScheduler().schedule(random.nextLong(MAX_COMMAND_INTERVAL_MS), this::runNextCommand);
        }
    }

    /** Users write only after the first loaded row, because a restore needs an empty cluster. */
    private void runNextUserRequest() {
        Row row = Draws.pickOne(random, rows);
        int choice = hasLoadingBegun ? random.nextInt(10) : 0;
        if (choice == 9) {
            scanKeys(row);
        } else if (choice == 8 && (finished || random.nextInt(10) == 0)) {
            sendOperation(OperationKind.OPERATION_KIND_DELETE, row, result -> {});
        } else {
            sendOperation(
                    choice < 6 ? OperationKind.OPERATION_KIND_GET : OperationKind.OPERATION_KIND_SET_IF_PRESENT,
                    row,
                    result -> {});
        }
        cluster.getScheduler().schedule(1 + random.nextLong(MAX_USER_INTERVAL_MS), this::runNextUserRequest);
    }

    private void sendOperation(OperationKind kind, Row row, Consumer<DataResult> callback) {
        boolean wasFenced = isFenced();
        boolean hadLoadingBegun = hasLoadingBegun;
        boolean wasDeleted = deletedRows.contains(row);
        boolean isDelete = kind == OperationKind.OPERATION_KIND_DELETE;
        boolean wasLoaded = loadedRows.contains(row);
        if (isDelete) {
            possiblyDeletedRows.add(row);
        }
        ByteString value = kind == OperationKind.OPERATION_KIND_SET_IF_PRESENT ? row.getValue() : ByteString.EMPTY;
        Draws.pickOne(random, users).client().execute(kind, row.getKey(), value, TIMEOUT_MS, result -> {
            String description = kind + " of " + row.getKey().toStringUtf8() + " returned " + result.status();
            if (!result.isFailure()) {
                checkAnswerIsAllowed(wasFenced, description);
                boolean exists = result.status() == DataResult.Status.OK;
                boolean isWrong = exists
                        ? wasDeleted
                                || (kind == OperationKind.OPERATION_KIND_GET
                                        && !result.value().equals(row.getValue()))
                        : ((wasLoaded && loadedRows.contains(row)) || (hadLoadingBegun && finished))
                                && !possiblyDeletedRows.contains(row);
                if (isWrong) {
                    throw new Violation("RestoredRowsAreExact", description);
                }
                if (isDelete) {
                    deletedRows.add(row);
                }
            } else if (result.reason().contains(Restores.UNFINISHED_REASON)) {
                cluster.hitProbe(RestoreProbe.USER_REFUSED);
            }
            callback.accept(result);
        });
    }

    private void scanKeys(Row first) {
        boolean wasFenced = isFenced();
        RowCursor from = RowCursor.newBuilder()
                .setPosition(Positions.hashKey(first.getKey()))
                .build();
        Draws.pickOne(random, users).client().scanKeys(from, 1, TIMEOUT_MS, result -> {
            if (result.isOk()) {
                checkAnswerIsAllowed(wasFenced, "a scan succeeded");
            }
        });
    }

    private void checkAnswerIsAllowed(boolean wasFenced, String description) {
        if (wasFenced && isFenced()) {
            throw new Violation(
                    "NoPartialRestore",
                    description + " with " + loadedRows.size() + " of " + rows.size() + " rows loaded");
        }
    }

    private boolean isFenced() {
        return hasLoadingBegun && !finished && !abandoned;
    }
}
