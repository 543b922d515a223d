package io.shardfence.shard;

import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.RecipientActions;
import io.shardfence.shard.state.RecipientActions.TableRows;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the entries of incoming copies with the table files that this replica has. It waits for no other machine. */
final class IncomingCopies {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingCopies.class);

    private final ServerContext server;
    private final Replica replica;
    private final ReplicaTables tables;
    private final RecipientActions actions;
    private final StagingReporter reporter;
    /** Of the next entry, once that is known. */
    private @Nullable TableRows tableRows;

    IncomingCopies(ServerContext server, ShardState state, Replica replica, ReplicaTables tables) {
        this.server = server;
        this.replica = replica;
        this.tables = tables;
        actions = new RecipientActions(state);
        reporter = new StagingReporter(server, state, replica, tables);
    }

    /** Returns false to pause applying: for a read of the local store, or until a snapshot replaces an incomplete state. */
    boolean prepareRequest(CopyRequest request) {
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

    /** Must directly follow a call of {@link #prepareRequest} that returned true. */
    boolean applyRequest(long index, CopyRequest request) {
        TableRows rows = Objects.requireNonNull(tableRows);
        tableRows = null;
        actions.cancelRead();
        boolean ingests = rows == TableRows.IN_FILE && actions.needsTable(request);
        boolean accepted = actions.applyRequest(index, request, rows);
        if (ingests) {
            tables.onIngestionStarted(request.getBatch().getTable().getId(), reporter::requestReport);
        }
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
    }
}
