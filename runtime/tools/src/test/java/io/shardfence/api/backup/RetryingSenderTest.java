package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.wire.OperationKind;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetryingSenderTest {
    private final Queue<Status> results = new ConcurrentLinkedQueue<>();
    private final AtomicLong nowNs = new AtomicLong();
    private final RetryingSender sender = new RetryingSender(
            (kind, key, value) -> CompletableFuture.completedFuture(new DataResult(results.remove(), value, "")),
            nowNs::get);

    @Test
    void overloadIsRetriedUntilNothingHasSucceededForTheStallTimeout() {
        nowNs.set(RetryingSender.STALL_TIMEOUT_NS - 1);
        assertThat(sendOperation(Status.OVERLOADED, Status.UNKNOWN, Status.OVERLOADED, Status.OK))
                .isEqualTo(Status.OK);
        nowNs.addAndGet(RetryingSender.STALL_TIMEOUT_NS - 1);
        assertThat(sendOperation(Status.OVERLOADED, Status.NO_MATCH)).isEqualTo(Status.NO_MATCH);
        nowNs.addAndGet(RetryingSender.STALL_TIMEOUT_NS);
        assertThat(sendOperation(Status.OVERLOADED, Status.OK)).isEqualTo(Status.OVERLOADED);
    }

    @Test
    void unavailableClusterIsNotRetried() {
        assertThat(sendOperation(Status.UNAVAILABLE, Status.OK)).isEqualTo(Status.UNAVAILABLE);
    }

    private Status sendOperation(Status... attemptResults) {
        results.addAll(List.of(attemptResults));
        return sender.sendOperation(OperationKind.OPERATION_KIND_LOAD, ByteString.EMPTY, ByteString.EMPTY)
                .join()
                .status();
    }
}
