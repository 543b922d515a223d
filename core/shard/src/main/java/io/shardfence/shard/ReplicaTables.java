package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.env.TableLabel;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Fetch;
import io.shardfence.transfer.FetchListener;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The table files of incoming copies that one replica holds or fetches. A file outlives its ingestion, because a replay
 * or a lagging peer needs it again.
 */
final class ReplicaTables {
    private static final int MAX_FETCH_COUNT = 16;
    /** Once ingested, a file shares its blocks with the store until a compaction, so it is in no hurry to go. */
    private static final long FLUSH_DELAY_MS = 5_000;
    /** Beyond this fraction of the disk, a lagging peer takes a snapshot instead of the files. */
    private static final double MAX_RETAINED_DISK_FRACTION = 0.1;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Long2ObjectLinkedOpenHashMap<Table> tables = new Long2ObjectLinkedOpenHashMap<>();
    private int fetchCount;

    ReplicaTables(ServerContext server, ShardState state, Replica replica) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        for (TableFiles.LabelledTable file : server.tableFiles().list()) {
            if (file.label().group() == state.getShard()) {
                tables.put(file.table().getId(), new Table(file.label()));
            }
        }
    }

    TableState getState(long tableId) {
        Table table = tables.get(tableId);
        if (table == null
                || (table.state == TableState.TABLE_STATE_HELD
                        && !server.tableFiles().has(tableId))) {
            return TableState.TABLE_STATE_ABSENT;
        }
        return table.state;
    }

    /** Starts to fetch the file unless it is held or on its way. {@code onEnd} runs when that fetch ends. */
    void fetchTable(TableRequest request, Runnable onEnd) {
        long tableId = request.getTable().getId();
        Table table = tables.computeIfAbsent(
                tableId,
                unused -> new Table(new TableLabel(state.getShard(), request.getCopyId(), request.getAppliedIndex())));
        if (request.hasFrom()) {
            table.from = request.getFrom();
        }
        table.onEnd = onEnd;
        boolean isNeeded = table.releaseIndex == 0 && !isObsolete(table);
        // The file that applying waits for, which has no cursor, is exempt from the limit.
        boolean blocksApplying = !request.hasFrom();
        if (table.fetch == null
                && getState(tableId) != TableState.TABLE_STATE_HELD
                && isNeeded
                && (fetchCount < MAX_FETCH_COUNT || blocksApplying)) {
            fetchCount++;
            table.state = TableState.TABLE_STATE_FETCHING;
            table.fetch =
                    server.transfers().fetchTable(request.getTable(), table.label, request.getSourcesList(), table);
        }
        if (table.fetch != null && blocksApplying) {
            table.fetch.setUrgent();
        }
    }

    void onRequest(int peer, TableRequest request) {
        long tableId = request.getTable().getId();
        if (request.getSourcesCount() > 0) {
            fetchTable(request, () -> sendReply(server, peer, request, getState(tableId)));
            sendReply(server, peer, request, getState(tableId));
        } else if (state.getCopies().hasDroppedTables(request.getCopyId())) {
            sendReply(server, peer, request, TableState.TABLE_STATE_DROPPED);
        } else if (server.tableFiles().isStored(tableId)) {
            sendReply(server, peer, request, TableState.TABLE_STATE_HELD);
        } else if (Math.min(replica.getAppliedIndex(), replica.getQuorumFlushedIndex()) > request.getAppliedIndex()) {
            sendReply(server, peer, request, TableState.TABLE_STATE_SUPERSEDED);
        } else {
            boolean isGone = replica.getAppliedIndex() > request.getAppliedIndex();
            sendReply(server, peer, request, isGone ? TableState.TABLE_STATE_GONE : TableState.TABLE_STATE_ABSENT);
        }
    }

    static void sendReply(ServerContext server, int peer, TableRequest request, TableState tableState) {
        TableReply.Builder reply = TableReply.newBuilder()
                .setShard(request.getShard())
                .setTableId(request.getTable().getId())
                .setState(tableState)
                .setAppliedIndex(request.getAppliedIndex());
        server.send(peer, Lane.DATA, Envelope.newBuilder().setTableReply(reply));
    }

    /** Deletes the files that neither this replica nor a peer will need. */
    void releaseTables() {
        for (var iterator = tables.long2ObjectEntrySet().fastIterator(); iterator.hasNext(); ) {
            var entry = iterator.next();
            Table table = entry.getValue();
            if (table.releaseIndex == 0 && isObsolete(table)) {
                cancelFetch(table);
                table.releaseIndex = replica.getAppliedIndex();
                table.releaseTimeMs = server.getNowMs();
            }
            if (table.releaseIndex != 0 && canDelete(entry.getLongKey(), table)) {
                server.tableFiles().delete(entry.getLongKey());
                iterator.remove();
            }
        }
    }

    void cancelFetches() {
        tables.values().forEach(this::cancelFetch);
    }

    private boolean canDelete(long tableId, Table table) {
        if (!server.tableFiles().isStored(tableId)) {
            return true;
        }
        boolean isDropped = state.getCopies().hasDroppedTables(table.label.copyId());
        if (replica.getDurableAppliedIndex() < table.releaseIndex) {
            if (isDropped || server.getNowMs() - table.releaseTimeMs >= FLUSH_DELAY_MS) {
                replica.requestStateFlush();
            }
            return false;
        }
        // Before a quorum has flushed, a peer that lacks the file could not safely give up its state for a snapshot.
        return isDropped
                || replica.getRetainedIndex() >= table.releaseIndex
                || (replica.getQuorumFlushedIndex() >= table.releaseIndex && isOverBudget());
    }

    private boolean isOverBudget() {
        return server.store().isDiskNearlyFull()
                || server.tableFiles().getTotalByteCount()
                        > MAX_RETAINED_DISK_FRACTION
                                * server.store().getDiskUsage().capacityBytes();
    }

    /** Returns whether no later entry can ingest the file, because its copy has ended or has passed its batch. */
    private boolean isObsolete(Table table) {
        if (replica.getAppliedIndex() < table.label.logIndex()) {
            return false;
        }
        Copy copy = state.getCopies().findById(table.label.copyId());
        return copy == null || copy.hasScannedPast(table.from);
    }

    private void cancelFetch(Table table) {
        if (table.fetch != null) {
            table.fetch.cancel();
            table.fetch = null;
            table.state = TableState.TABLE_STATE_ABSENT;
            fetchCount--;
        }
    }

    private final class Table implements FetchListener {
        final TableLabel label;
        /** A file recovered at start counts as absent until a fetch has verified it. */
        TableState state = TableState.TABLE_STATE_ABSENT;
        /** The cursor at which the file's batch begins, if known. */
        @Nullable
        CopyCursor from;

        @Nullable
        Fetch fetch;

        Runnable onEnd = () -> {};
        /** An applied index at which the file was obsolete, or 0. */
        long releaseIndex;

        long releaseTimeMs;

        Table(TableLabel label) {
            this.label = label;
        }

        @Override
        public void onFetched() {
            endFetch(TableState.TABLE_STATE_HELD);
        }

        @Override
        public void onUnavailable() {
            endFetch(TableState.TABLE_STATE_ABSENT);
        }

        @Override
        public void onNoSpace() {
            endFetch(TableState.TABLE_STATE_NO_SPACE);
        }

        private void endFetch(TableState result) {
            fetchCount--;
            fetch = null;
            state = result;
            onEnd.run();
        }
    }
}
