package io.shardfence.simulator;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowList;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.RestoreProbe;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of {@code shardfence restore}, with the steps of {@code Restore}. Any failure ends it. */
final class Restorer {
    private static final long TIMEOUT_MS = 10_000;
    private static final int MAX_BATCH_ROW_COUNT = 6;
    private static final int MAX_BATCH_INTERVAL_MS = 200;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final List<Row> rows;
    private final Consumer<Row> onRowLoaded;
    private long token;
    private boolean ended;

    /** {@code rows} are in row order. */
    Restorer(Simulation simulation, RandomGenerator random, List<Row> rows, Consumer<Row> onRowLoaded) {
        this.simulation = simulation;
        this.random = random;
        this.rows = rows;
        this.onRowLoaded = onRowLoaded;
        cluster = simulation.getCluster();
        simulation.getOperator().readStatus(TIMEOUT_MS, reply -> {
            RestoreRecord latest = reply.getStatus().getRestore();
            if (reply.hasStatus() && (latest.getVersion() == 0 || Restores.isUnfinished(latest))) {
                beginRestore(latest.getVersion());
            } else {
                ended = true;
            }
        });
    }

    boolean hasEnded() {
        return ended;
    }

    /** What it has sent stays in flight. */
    void kill() {
        if (!ended) {
            cluster.hitProbe(RestoreProbe.RESTORER_KILLED);
        }
        ended = true;
    }

    private void beginRestore(long expectedVersion) {
        token = expectedVersion + 1;
        sendCommand(Commands.createRestoreBegin(createId(), "backup", expectedVersion), () -> {
            if (expectedVersion > 0) {
                cluster.hitProbe(RestoreProbe.RESTORE_RESUMED);
            }
            loadBatch(cluster.startClient(token), 0);
        });
    }

    private void loadBatch(SimulatedClient client, int start) {
        if (start == rows.size()) {
            sendCommand(Commands.createRestoreFinish(createId(), token), () -> ended = true);
            return;
        }
        int end = Math.min(rows.size(), start + random.nextInt(1, MAX_BATCH_ROW_COUNT + 1));
        List<Row> batch = rows.subList(start, end);
        Runnable loadNextBatch = () ->
                cluster.getScheduler().schedule(random.nextLong(MAX_BATCH_INTERVAL_MS), () -> loadBatch(client, end));
        ByteString encodedRows = RowList.newBuilder().addAllRows(batch).build().toByteString();
        sendOperation(client, OperationKind.OPERATION_KIND_LOAD, batch.get(0).getKey(), encodedRows, result -> {
            if (result.status() == DataResult.Status.OK) {
                cluster.hitProbe(RestoreProbe.BATCH_LOADED);
                batch.forEach(onRowLoaded);
                loadNextBatch.run();
            } else {
                cluster.hitProbe(RestoreProbe.BATCH_SENT_ROW_BY_ROW);
                loadRows(client, batch, loadNextBatch);
            }
        });
    }

    private void loadRows(SimulatedClient client, List<Row> batch, Runnable onDone) {
        if (batch.isEmpty()) {
            onDone.run();
            return;
        }
        Row row = batch.get(0);
        sendOperation(client, OperationKind.OPERATION_KIND_SET_IF_ABSENT, row.getKey(), row.getValue(), result -> {
            onRowLoaded.accept(row);
            loadRows(client, batch.subList(1, batch.size()), onDone);
        });
    }

    private void sendOperation(
            SimulatedClient client,
            OperationKind kind,
            ByteString key,
            ByteString value,
            Consumer<DataResult> onSuccess) {
        if (ended) {
            return;
        }
        client.client().execute(kind, key, value, TIMEOUT_MS, result -> {
            if (!result.isFailure()) {
                onSuccess.accept(result);
                return;
            }
            if (result.reason().contains(Restores.describeRefusal(token))) {
                cluster.hitProbe(RestoreProbe.FORMER_RESTORER_REFUSED);
            }
            ended = true;
        });
    }

    private void sendCommand(Command command, Runnable onSuccess) {
        if (ended) {
            return;
        }
        simulation.getOperator().sendCommand(command, TIMEOUT_MS, reply -> {
            if (reply.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
                onSuccess.run();
            } else {
                ended = true;
            }
        });
    }

    private String createId() {
        return simulation.getRecorder().createCommandId("restore");
    }
}
