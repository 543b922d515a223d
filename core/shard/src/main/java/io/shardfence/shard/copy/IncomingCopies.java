package io.shardfence.shard.copy;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.KeyValueStore.FailureRecord;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.StagedCopy;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.OwnershipRepair;
import io.shardfence.shard.state.RecipientActions;
import io.shardfence.shard.state.RecipientActions.TableRows;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the entries of incoming copies with the table files that this replica has. It waits for no other machine. */
public final class IncomingCopies {
    private static final Logger LOG = LoggerFactory.getLogger(IncomingCopies.class);

    private final ServerContext server;
    private final ShardState state;
    private final KeyValueStore store;
    private final Replica replica;
    private final ReplicaTables tables;
    private final RecipientActions actions;
    private final StagingReporter reporter;
    /** Of the next entry, once that is known. */
    private @Nullable TableRows tableRows;

    private boolean pausedForIngestion;
    private boolean rebuildRequested;

    public IncomingCopies(
            ServerContext server, ShardState state, KeyValueStore store, Replica replica, ReplicaTables tables) {
        this.server = server;
        this.state = state;
        this.store = store;
        this.replica = replica;
        this.tables = tables;
        actions = new RecipientActions(state, this::ingestTable);
        reporter = new StagingReporter(server, state, replica, tables);
    }

    /** Returns false to pause applying for the local store. */
    public boolean prepareRequest(CopyRequest request) {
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
        return true;
    }

    /** Returns false to pause applying until a snapshot replaces the state, if {@code directive} commits a copy that has a gap. */
    public boolean prepareDirective(Directive directive) {
        if (OwnershipRepair.isCorrection(state, directive)) {
            return new OwnershipRepair(state, directive)
                    .listAssignedCopyIds().stream().allMatch(this::prepareCorrectedCommit);
        }
        for (CopyDirective listed : directive.getCopiesList()) {
            if (listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED && !prepareCommit(listed.getCopyId())) {
                return false;
            }
        }
        return true;
    }

    /** As {@link #prepareDirective}, for an entry that commits the copy {@code copyId}. */
    public boolean prepareCommit(long copyId) {
        boolean hasGap = state.getCopies().listPreparedWithGap().contains(copyId);
        if (hasGap) {
            server.env().tracer().hitProbe(ShardProbe.GAP_MET_COMMIT);
            requestRebuild(copyId);
        }
        return !hasGap;
    }

    /** A sole voter has no source for a snapshot, so it commits the rows that it has, and reports the range as incomplete. */
    private boolean prepareCorrectedCommit(long copyId) {
        if (state.getCopies().findGap(copyId) == null
                || replica.getVoters().equals(List.of(server.env().nodeId()))) {
            return true;
        }
        requestRebuild(copyId);
        return false;
    }

    /** Returns false to pause applying until the copy's gaps are known, on which a rewind and a confirmation act. */
    public boolean awaitIngestions(long copyId) {
        pausedForIngestion = tables.isIngesting(copyId);
        return !pausedForIngestion;
    }

    /** Must directly follow a call of {@link #prepareRequest} that returned true. */
    public boolean applyRequest(long index, CopyRequest request) {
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

    public boolean applyRewind(long index, StagedCopy staged) {
        return actions.applyRewind(index, staged);
    }

    public boolean applyFailure(long copyId) {
        return actions.applyFailure(copyId);
    }

    public void onLeadershipChange() {
        reporter.requestReport();
    }

    public void onTick(long nowMs) {
        rebuildIfUndecided();
        tables.deleteObsoleteTables();
        reporter.onTick(nowMs);
    }

    public void close() {
        actions.cancelRead();
        reporter.close();
        tables.close();
        pausedForIngestion = false;
    }

    /**
     * A copy that is prepared at the end of the log may have committed, so a replica that lacks its rows must not count as recovered.
     * A leader goes on, because it may be the only replica that can still log the copy's end.
     */
    private void rebuildIfUndecided() {
        List<Long> incompleteIds = state.getCopies().listPreparedWithGap();
        if (!incompleteIds.isEmpty()
                && replica.getLeader() != 0
                && replica.getLeader() != server.env().nodeId()
                && replica.getUnappliedByteCount() == 0
                && !replica.isReplayingLog()) {
            requestRebuild(incompleteIds.get(0));
        }
    }

    private void requestRebuild(long copyId) {
        if (!rebuildRequested) {
            rebuildRequested = true;
            LOG.warn(
                    "shard={} needs a snapshot, because it missed a table file of the prepared copy={}",
                    state.getShard(),
                    copyId);
            replica.requestRebuild();
        }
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
