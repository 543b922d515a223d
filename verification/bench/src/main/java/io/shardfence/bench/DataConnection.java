package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.wire.OperationKind;
import java.time.Duration;
import java.util.function.Consumer;

/** Sends reads and writes. The callback runs exactly once, on a thread of the connection. */
interface DataConnection extends AutoCloseable {
    Duration TIMEOUT = Duration.ofSeconds(20);

    void executeOperation(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback);

    @Override
    void close();
}
