package io.shardfence.shard;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.RecipientActions;
import io.shardfence.shard.state.RecipientActions.TableRows;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the entries of incoming copies with the table files that this replica has. It waits for no other machine. */
final class IncomingCopies {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingCopies.class);

    private final ServerContext server;
    private final KeyValueStore store;
    private final Replica replica;
    private final ReplicaTables tables;
    private final RecipientActions actions;
    private final StagingReporter reporter;
    /** Of the next entry, once that is known. */
    private @Nullable TableRows tableRows;

    private boolean pausedForIngestion;

    IncomingCopies(ServerContext server, ShardState state, KeyValueStore store, Replica replica, ReplicaTables tables) {
        this.server = server;
        this.store = store;
        this.replica = replica;
        this.tables = tables;
        actions = new RecipientActions(state, this::ingestTable);
        reporter = new StagingReporter(server, state, replica, tables);
    }

    /** Returns false to pause applying: for the local store, or until a snapshot replaces an incomplete state. */
    boolean prepareRequest(CopyRequest request) {
        if (request.getBatch().getTo().getScanComplete() && !prepareConfirmation(request)) {
            return false;
        }
        if (!actions.needsTable(request)
                || tables.holdsTable(request.getBatch().getTable().getId())) {
            tableRows = TableRows.IN_FILE;
        } else if (tableRows == null) {
            actions.locateTableRows(request, result -> {
                tableRows = result;
                replica.resumeApplying();
            });
            return false;
        }
        if (actions.confirmsIncompleteCopy(request, tableRows)) {
            LOG.warn(
                    "shard={} needs a snapshot, because it missed a table file of the confirmed copy={}",
                    request.getRecipient(),
                    request.getCopyId());
            server.env().tracer().hitProbe(ShardProbe.GAP_MET_CONFIRMATION);
            replica.requestRebuild();
            return false;
        }
        return true;
    }

    /** Returns false to pause applying until the copy's gaps are known, on which a rewind and a confirmation act. */
    boolean awaitIngestions(long copyId) {
        pausedForIngestion = tables.isIngesting(copyId);
        return !pausedForIngestion;
    }

    /** Must directly follow a call of {@link #prepareRequest} that returned true. */
    boolean applyRequest(long index, CopyRequest request) {
        TableRows rows = Objects.requireNonNull(tableRows);
        tableRows = null;
        actions.cancelRead();
        boolean accepted = actions.applyRequest(index, request, rows);
        if (CopyRequests.isTableScan(request)) {
            replica.announceCommitIndex();
            reporter.requestReport();
        }
        return accepted;
    }

    boolean applyRewind(long index, StagedCopy staged) {
        return actions.applyRewind(index, staged);
    }

    void onTick(long nowMs) {
        tables.deleteObsoleteTables();
        reporter.onTick(nowMs);
    }

    void close() {
        actions.cancelRead();
        reporter.close();
        tables.close();
        pausedForIngestion = false;
    }

    /** In the entries of data directory 3 the confirmation has a file of its own, which is therefore ingested ahead of its entry. */
    private boolean prepareConfirmation(CopyRequest request) {
        long tableId = request.getBatch().getTable().getId();
        if (actions.needsTable(request) && tables.holdsTable(tableId) && !tables.isIngesting(request.getCopyId())) {
            ingestTable(tableId, null, succeeded -> {});
        }
        return awaitIngestions(request.getCopyId());
    }

    private void ingestTable(long tableId, @Nullable FailureRecord failureRecord, Consumer<Boolean> onEnd) {
        Runnable deleteFile = tables.keepForIngestion(tableId);
        store.ingestTable(tableId, failureRecord, succeeded -> {
            deleteFile.run();
            onEnd.accept(succeeded);
            reporter.requestReport();
            if (pausedForIngestion) {
                replica.resumeApplying();
            }
        });
    }
}
