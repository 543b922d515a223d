package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ChangeCounter;
import org.junit.jupiter.api.Test;

class OrderedOutputTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");
    private static final ByteString LARGE_VALUE = ByteString.copyFrom(new byte[(int) OrderedOutput.MAX_BUFFER_BYTES]);

    @Test
    void taskWithAFullBufferWaitsForTheEarlierTask() throws InterruptedException {
        ChangeCounter counter = new ChangeCounter();
        OrderedOutput output = new OrderedOutput(counter);
        OrderedOutput.TaskBuffer first = output.new TaskBuffer(0);
        OrderedOutput.TaskBuffer second = output.new TaskBuffer(1);

        // With this flag, a wait throws at once.
        Thread.currentThread().interrupt();
        second.acceptDelete(KEY);
        assertThatThrownBy(() -> second.acceptRow(KEY, LARGE_VALUE)).isInstanceOf(InterruptedException.class);

        first.acceptRow(KEY, LARGE_VALUE);
        assertThat(counter.getRows().getRowCount()).isEqualTo(1);
        assertThat(counter.getDeleteCount()).isZero();
        first.finishTask();
        second.finishTask();
        assertThat(counter.getRows().getRowCount()).isEqualTo(2);
        assertThat(counter.getDeleteCount()).isEqualTo(1);
    }
}
