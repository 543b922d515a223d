package io.shardfence.routing;

import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the row cursors that do not fit into the number of a RESP cursor, because they hold a key. A handle names the router
 * that keeps its cursor, so any router can look it up. See journal/bugs/stock-3.md.
 */
public final class ScanCursors {
    /** Of a handle: the low bits of a node id, followed by random ones. */
    public static final int HANDLE_BITS = 52;

    /** At most 16 MiB of keys. The least recently used cursor expires. */
    static final int MAX_CURSOR_COUNT = 1 << 14;

    private static final int RANDOM_BITS = 36;

    private final Environment env;
    private final TopologyCache topology;
    private final ShardQueries queries;
    private Table table = new Table();

    /** The threads of a router share it, because a scan may continue on any connection. */
    private static final class Table {
        private final Long2ObjectLinkedOpenHashMap<RowCursor> cursors = new Long2ObjectLinkedOpenHashMap<>();

        /** Returns false if {@code handle} is in use. */
        synchronized boolean addCursor(long handle, RowCursor cursor) {
            boolean isNew = cursors.putIfAbsent(handle, cursor) == null;
            if (cursors.size() > MAX_CURSOR_COUNT) {
                cursors.removeFirst();
            }
            return isNew;
        }

        synchronized @Nullable RowCursor findCursor(long handle) {
            return cursors.getAndMoveToLast(handle);
        }
    }

    ScanCursors(Environment env, TopologyCache topology, ShardQueries queries) {
        this.env = env;
        this.topology = topology;
        this.queries = queries;
    }

    void shareCursors(ScanCursors primary) {
        table = primary.table;
    }

    /** Returns a new handle. */
    public long saveCursor(RowCursor cursor) {
        // A copy, because the key would keep its whole page in memory.
        RowCursor copy = cursor.toBuilder()
                .setKey(UnsafeByteOperations.unsafeWrap(cursor.getKey().toByteArray()))
                .build();
        long handle;
        do {
            handle = getNodeBits(env.nodeId()) << RANDOM_BITS | env.random().nextLong(1L << RANDOM_BITS);
        } while (!table.addCursor(handle, copy));
        return handle;
    }

    /** The reply has the cursor as {@code next}, or the code SNAPSHOT_EXPIRED if its router no longer has it. */
    public void findCursor(long handle, long timeoutMs, Consumer<QueryResult> callback) {
        Optional<NodeInfo> keeper = table.findCursor(handle) != null
                ? Optional.empty()
                : topology.getTopology().getNodesList().stream()
                        .filter(node ->
                                node.getId() != env.nodeId() && getNodeBits(node.getId()) == handle >>> RANDOM_BITS)
                        .findFirst();
        if (keeper.isPresent()) {
            queries.sendToNode(
                    keeper.get().getId(), ShardQuery.newBuilder().setFindCursor(handle), timeoutMs, callback);
        } else {
            QueryResult result = new QueryResult(createReply(handle).build(), env.nodeId(), "");
            env.scheduler().defer(() -> callback.accept(result));
        }
    }

    void onQuery(int peer, ShardQuery query) {
        ShardQueryReply.Builder reply = createReply(query.getFindCursor()).setRequestId(query.getRequestId());
        env.network()
                .send(
                        peer,
                        Lane.DATA,
                        Envelope.newBuilder().setShardQueryReply(reply).build());
    }

    /** A cursor stays after its use, because a client may repeat a call whose reply it lost. */
    private ShardQueryReply.Builder createReply(long handle) {
        RowCursor cursor = table.findCursor(handle);
        return cursor == null
                ? ShardQueryReply.newBuilder().setCode(ResultCode.RESULT_CODE_SNAPSHOT_EXPIRED)
                : ShardQueryReply.newBuilder()
                        .setCode(ResultCode.RESULT_CODE_OK)
                        .setNext(cursor);
    }

    private static long getNodeBits(int node) {
        return node & ((1L << (HANDLE_BITS - RANDOM_BITS)) - 1);
    }
}
