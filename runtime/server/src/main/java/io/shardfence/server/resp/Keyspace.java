package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.DataResult;
import io.shardfence.routing.QueryResult;
import java.util.function.Consumer;

/** The rows behind a RESP port. Each callback runs once, on the event loop, and never within the call. */
interface Keyspace {
    /** Long enough for any single failover or cutover. */
    long TIMEOUT_MS = 10_000;

    /** Pending operations take effect in any order, except unconditional SETs of one key, which keep theirs. */
    void execute(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback);

    void scanKeys(RowCursor from, int maxKeyCount, Consumer<QueryResult> callback);

    static Keyspace create(ClusterClient client) {
        return new Keyspace() {
            @Override
            public void execute(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback) {
                client.execute(kind, key, value, TIMEOUT_MS, callback);
            }

            @Override
            public void scanKeys(RowCursor from, int maxKeyCount, Consumer<QueryResult> callback) {
                client.scanKeys(from, maxKeyCount, TIMEOUT_MS, callback);
            }
        };
    }
}
