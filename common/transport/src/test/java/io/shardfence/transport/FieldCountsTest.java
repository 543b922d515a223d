package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import java.net.ProtocolException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class FieldCountsTest {
    @Test
    void frameOfEmptyOperationsIsRefusedEvenInARelay() {
        Envelope request = createRequest(500_000, Operation.getDefaultInstance());
        ByteString frame = DataRelays.wrapMessage(1, request).toByteString();

        assertThatThrownBy(() -> FieldCounts.checkFieldCount(frame)).isInstanceOf(ProtocolException.class);
    }

    @Test
    void valuesDoNotCountAsFields() {
        Operation write = Operation.newBuilder()
                .setValue(ByteString.copyFromUtf8("\n\0".repeat(500)))
                .build();
        ByteString frame = createRequest(Limits.MAX_BATCH_OPERATIONS, write).toByteString();

        assertThatCode(() -> FieldCounts.checkFieldCount(frame)).doesNotThrowAnyException();
    }

    private static Envelope createRequest(int operationCount, Operation operation) {
        return Envelope.newBuilder()
                .setDataRequest(
                        DataRequest.newBuilder().addAllOperations(Collections.nCopies(operationCount, operation)))
                .build();
    }
}
