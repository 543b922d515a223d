package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BackupLeaseTest {
    private final OutputStream nodeOutput;
    private final InputStream childInput;

    BackupLeaseTest() throws IOException {
        Pipe pipe = Pipe.open();
        nodeOutput = Channels.newOutputStream(pipe.sink());
        childInput = Channels.newInputStream(pipe.source());
    }

    @AfterEach
    void closePipe() throws IOException {
        nodeOutput.close();
        childInput.close();
    }

    @Test
    void childOfARemovedNodeGetsNoLease() throws IOException {
        BackupLease.renewLease(nodeOutput, () -> false);

        assertThat(BackupLease.acquireLease(childInput)).isDone();
    }

    @Test
    void leaseEndsAtItsLastDeadlineAlthoughThePipeStaysOpen() throws Exception {
        DataOutputStream deadlines = new DataOutputStream(nodeOutput);
        deadlines.writeLong(System.nanoTime() - 1);
        deadlines.writeLong(System.nanoTime() + Duration.ofDays(1).toNanos());
        CompletableFuture<Void> end = BackupLease.acquireLease(childInput);
        assertThat(end).isNotDone();

        deadlines.writeLong(System.nanoTime());

        end.get();
    }
}
