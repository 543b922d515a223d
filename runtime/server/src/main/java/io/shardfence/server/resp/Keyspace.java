package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.LatencyRecorder;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.routing.Caller;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.QueryResult;
import io.shardfence.routing.ScanCursors;
import java.util.function.Consumer;

/** The rows behind a RESP port. Each callback runs once, on the event loop, and never within the call. */
interface Keyspace {
    /** Above a failover or a cutover, and below the shortest default timeout of a stock client, Jedis's 2 s. */
    long TIMEOUT_MS = Long.getLong("shardfence.resp.timeoutMs", 1_800);

    /** Pending operations take effect in any order, except unconditional SETs of one key, which keep theirs. One that returns a value may end with {@link DataResult#NO_REPLY_SPACE} if {@code maxValueBytes} is below the limit of a value. */
    Cancellable execute(
            Caller caller,
            OperationKind kind,
            ByteString key,
            ByteString value,
            int maxValueBytes,
            long timeoutMs,
            Consumer<DataResult> callback);

    /** See {@link ClusterClient#admitsOperation}. */
    boolean admitsOperation(int callerOperationCount, int callerCount);

    /** See {@link ClusterClient#prepareAbandonment}. */
    Consumer<Caller> prepareAbandonment();

    void refreshServerTimes();

    void pollServerTimes();

    void scanKeys(ScanKeys scan, long timeoutMs, Consumer<QueryResult> callback);

    /** See {@link ClusterClient#estimateRowCount}. */
    void estimateRowCount(long timeoutMs, Consumer<QueryResult> callback);

    /** See {@link ScanCursors}. */
    long saveCursor(RowCursor cursor);

    void findCursor(long handle, Consumer<QueryResult> callback);

    /** Counts a finished read or write for the metrics. */
    default void recordLatency(boolean isWrite, long durationUs, boolean isFailure) {}

    static Keyspace create(ClusterClient client, LatencyRecorder latencies) {
        return new Keyspace() {
            @Override
            public void recordLatency(boolean isWrite, long durationUs, boolean isFailure) {
                latencies.recordOperation(isWrite, durationUs, isFailure);
            }

            @Override
            public Cancellable execute(
                    Caller caller,
                    OperationKind kind,
                    ByteString key,
                    ByteString value,
                    int maxValueBytes,
                    long timeoutMs,
                    Consumer<DataResult> callback) {
                return client.executeWithReplyLimit(caller, kind, key, value, maxValueBytes, timeoutMs, callback);
            }

            @Override
            public boolean admitsOperation(int callerOperationCount, int callerCount) {
                return client.admitsOperation(callerOperationCount, callerCount);
            }

            @Override
            public Consumer<Caller> prepareAbandonment() {
                return client.prepareAbandonment();
            }

            @Override
            public void pollServerTimes() {
                client.pollServerTimes();
            }

            @Override
            public void refreshServerTimes() {
                client.refreshServerTimes();
            }

            @Override
            public void scanKeys(ScanKeys scan, long timeoutMs, Consumer<QueryResult> callback) {
                client.scanKeys(scan, timeoutMs, callback);
            }

            @Override
            public void estimateRowCount(long timeoutMs, Consumer<QueryResult> callback) {
                client.estimateRowCount(timeoutMs, callback);
            }

            @Override
            public long saveCursor(RowCursor cursor) {
                return client.getScanCursors().saveCursor(cursor);
            }

            @Override
            public void findCursor(long handle, Consumer<QueryResult> callback) {
                client.getScanCursors().findCursor(handle, TIMEOUT_MS, callback);
            }
        };
    }
}
