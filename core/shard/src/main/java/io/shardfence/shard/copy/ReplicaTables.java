package io.shardfence.shard.copy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableReply;
import io.shardfence.protocol.wire.TableRequest;
import io.shardfence.protocol.wire.TableState;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Fetch;
import io.shardfence.transfer.FetchListener;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The table files of one replica's incoming copies, from their fetch until their ingestion. Losing one only causes a gap. */
public final class ReplicaTables {
    /** A replica that lags in applying fetches no more files, so the leader waits for it. */
    private static final int MAX_TABLE_COUNT = 32;
    /** A file whose entry has not come this long after the leader's last request is deleted. */
    private static final long ENTRY_TIMEOUT_MS = 30_000;
    /** The leader repeats its requests several times within this time. */
    private static final long ABANDONMENT_TIMEOUT_MS = 1_000;

    private static final Comparator<TableRequest> SCAN_ORDER = Comparator.comparingLong(TableRequest::getCopyId)
            .thenComparing(request -> request.getFrom().getScanCursor().getPosition(), Long::compareUnsigned)
            .thenComparing(
                    request -> request.getFrom().getScanCursor().getKey(),
                    ByteString.unsignedLexicographicalComparator());

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Long2ObjectLinkedOpenHashMap<Table> tables = new Long2ObjectLinkedOpenHashMap<>();
    private long compactionWaitEndMs = Long.MIN_VALUE;

    public ReplicaTables(ServerContext server, ShardState state, Replica replica) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        adoptInheritedTables();
    }

    /** Returns the state for the leader. A held file counts as pending until the store can take it, so that its entry is not logged yet. */
    TableState getReportedState(long tableId) {
        TableState tableState = getState(tableId);
        if (tableState != TableState.TABLE_STATE_HELD || canIngest(tableId)) {
            return tableState;
        }
        compactionWaitEndMs = server.getNowMs() + ABANDONMENT_TIMEOUT_MS;
        return TableState.TABLE_STATE_PENDING;
    }

    /** Returns whether the store has just declined a file that the leader still asks for. */
    public boolean awaitsCompaction() {
        return server.getNowMs() < compactionWaitEndMs;
    }

    private boolean canIngest(long tableId) {
        return switch (server.store().requestIngestionCapacity()) {
            case UNLIMITED -> true;
            case ONE_FILE ->
                tables.values().stream().noneMatch(table -> table.ingesting) && tableId == findFirstRequestedId();
            case NONE -> false;
        };
    }

    /**
     * All members select the same file, in whatever order its requests arrived. One that the leader no longer asks for stays until it
     * expires, and must not keep the others waiting.
     */
    private long findFirstRequestedId() {
        long minExpiryTimeMs = server.getNowMs() + ENTRY_TIMEOUT_MS - ABANDONMENT_TIMEOUT_MS;
        return tables.values().stream()
                .filter(table -> table.expiryTimeMs >= minExpiryTimeMs)
                .map(table -> table.request)
                .min(SCAN_ORDER)
                .map(request -> request.getTable().getId())
                .orElse(0L);
    }

    private TableState getState(long tableId) {
        Table table = tables.get(tableId);
        if (table == null) {
            return TableState.TABLE_STATE_PENDING;
        }
        boolean isLost = table.state == TableState.TABLE_STATE_HELD
                && !server.tableFiles().has(tableId);
        return isLost ? TableState.TABLE_STATE_FAILED : table.state;
    }

    /** Returns 0 unless a fetch of the file is running. */
    long getReceivedByteCount(long tableId) {
        Table table = tables.get(tableId);
        return table == null || table.fetch == null ? 0 : table.fetch.getReceivedByteCount();
    }

    boolean holdsTable(long tableId) {
        return getState(tableId) == TableState.TABLE_STATE_HELD;
    }

    /** Returns whether an ingestion of the copy could still fail, or be undone by a crash. */
    boolean isIngesting(long copyId) {
        return tables.values().stream().anyMatch(table -> table.ingesting && table.request.getCopyId() == copyId);
    }

    /** Starts to fetch the file unless it is held or on its way. {@code onEnd} runs when that fetch ends. */
    void fetchTable(TableRequest request, Runnable onEnd) {
        long tableId = request.getTable().getId();
        Table known = tables.get(tableId);
        if (isObsolete(request) || (known == null ? tables.size() >= MAX_TABLE_COUNT : known.ingesting)) {
            return;
        }
        Table table = tables.computeIfAbsent(tableId, unused -> new Table(request));
        table.onEnd = onEnd;
        table.expiryTimeMs = server.getNowMs() + ENTRY_TIMEOUT_MS;
        if (table.fetch != null || holdsTable(tableId)) {
            return;
        }
        if (server.tableFiles().hasSpace(request.getTable(), false)) {
            // A source whose own file is damaged must not be asked first again.
            List<Integer> sources = new ArrayList<>(request.getSourcesList());
            Collections.rotate(sources, -table.failureCount);
            table.state = TableState.TABLE_STATE_PENDING;
            table.fetch = server.transfers().fetchTable(request.getTable(), sources, table);
        } else {
            table.state = TableState.TABLE_STATE_NO_SPACE;
        }
    }

    public void onRequest(int peer, TableRequest request) {
        fetchTable(request, () -> sendReply(peer, request.getTable().getId()));
        sendReply(peer, request.getTable().getId());
    }

    /** Keeps a held file for its ingestion. Returns the task that deletes it when that has ended. */
    Runnable keepForIngestion(long tableId) {
        Table table = tables.get(tableId);
        table.ingesting = true;
        return () -> deleteTable(table);
    }

    void deleteObsoleteTables() {
        deleteTables(table -> server.getNowMs() >= table.expiryTimeMs || isObsolete(table.request));
    }

    void close() {
        deleteTables(table -> true);
    }

    /** The unapplied entries of data directory 3 may name files that no other node has. These never expire. */
    private void adoptInheritedTables() {
        for (InheritedTable file : server.tableFiles().listInherited()) {
            if (file.group() == state.getShard()) {
                Table table = new Table(TableRequest.newBuilder()
                        .setCopyId(file.copyId())
                        .setAppliedIndex(file.logIndex())
                        .setTable(file.table())
                        .build());
                table.state = TableState.TABLE_STATE_HELD;
                tables.put(file.table().getId(), table);
            }
        }
    }

    /** Returns whether no later entry can ingest the file, because its copy has ended or has passed its batch. */
    private boolean isObsolete(TableRequest request) {
        Copy copy = state.getCopies().findById(request.getCopyId());
        return replica.getAppliedIndex() >= request.getAppliedIndex()
                && (copy == null
                        || copy.getCursor().getScanComplete()
                        || (request.hasFrom() && copy.hasScannedPast(request.getFrom())));
    }

    private void deleteTables(Predicate<Table> filter) {
        if (!tables.isEmpty()) {
            List.copyOf(tables.values()).stream()
                    .filter(table -> !table.ingesting && filter.test(table))
                    .forEach(this::deleteTable);
        }
    }

    private void deleteTable(Table table) {
        if (table.fetch != null) {
            table.fetch.cancel();
        }
        tables.remove(table.request.getTable().getId());
        server.tableFiles().delete(table.request.getTable().getId());
    }

    private void sendReply(int peer, long tableId) {
        TableReply.Builder reply = TableReply.newBuilder()
                .setShard(state.getShard())
                .setTableId(tableId)
                .setState(getReportedState(tableId))
                .setReceivedByteCount(getReceivedByteCount(tableId));
        server.send(peer, Lane.DATA, Envelope.newBuilder().setTableReply(reply));
    }

    private static final class Table implements FetchListener {
        final TableRequest request;
        TableState state = TableState.TABLE_STATE_PENDING;
        boolean ingesting;
        int failureCount;
        long expiryTimeMs = Long.MAX_VALUE;
        Runnable onEnd = () -> {};

        @Nullable
        Fetch fetch;

        Table(TableRequest request) {
            this.request = request;
        }

        @Override
        public void onFetched() {

            endFetch(TableState.TABLE_STATE_HELD);
        }

        @Override
        public void onUnavailable() {
            failureCount++;
            endFetch(TableState.TABLE_STATE_FAILED);
        }

        @Override
        public void onNoSpace() {
            endFetch(TableState.TABLE_STATE_NO_SPACE);
        }

        private void endFetch(TableState result) {
            fetch = null;
            state = result;
            onEnd.run();
        }
    }
}
