package io.shardfence.server.http;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a {@link BackupProcess} run only while its node is confirmed as a member. The node writes deadlines into the
 * child's input, as values of {@link System#nanoTime}, which on Linux is the same clock in every process.
 */
final class BackupLease {
    static final Duration DURATION = Duration.ofSeconds(60);
    /** Bounds the child's cleanup after the end of its lease. */
    static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);
    /** No child of a node runs this long after the node's removal. The margin covers clock rates and scheduling. */
    static final Duration REMOVAL_DELAY = DURATION.plus(EXIT_TIMEOUT).plusSeconds(15);

    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);
    private static final Logger LOG = LoggerFactory.getLogger(BackupLease.class);

    private BackupLease() {}

    /** Runs in the node, until {@code membershipCheck} returns false or the thread is interrupted. Closes {@code childInput}. */
    static void renewLease(OutputStream childInput, Callable<Boolean> membershipCheck) {
        try (DataOutputStream output = new DataOutputStream(childInput)) {
            for (long startNs = System.nanoTime(); membershipCheck.call(); startNs = System.nanoTime()) {
                output.writeLong(startNs + DURATION.toNanos());
                output.flush();
                TimeUnit.NANOSECONDS.sleep(startNs + RENEWAL_INTERVAL.toNanos() - System.nanoTime());
            }
            LOG.warn("ending a backup operation, because the coordinators do not confirm this node as a member");
        } catch (IOException | InterruptedException e) {
            // The child has exited.
        } catch (Exception e) {
            LOG.warn("ending a backup operation, because the membership check failed: {}", e.toString());
        }
    }

    /** Runs in the child. Blocks until it has a lease. The result completes when that expires or {@code nodeOutput} ends. */
    static CompletableFuture<Void> acquireLease(InputStream nodeOutput) throws IOException {
        DataInputStream input = new DataInputStream(nodeOutput);
        CompletableFuture<Void> end = new CompletableFuture<>();
        long deadlineNs;
        try {
            do {
                deadlineNs = input.readLong();
            } while (deadlineNs - System.nanoTime() <= 0);
        } catch (EOFException e) {
            return CompletableFuture.completedFuture(null);
        }
        long firstDeadlineNs = deadlineNs;
        Thread reader = new Thread(() -> readRenewals(input, firstDeadlineNs, end), "node-watchdog");
        reader.setDaemon(true);
        reader.start();
        return end;
    }

    private static void readRenewals(DataInputStream input, long firstDeadlineNs, CompletableFuture<Void> end) {
        long deadlineNs = firstDeadlineNs;
        try {
            while (true) {
                CompletableFuture<Boolean> renewed = new CompletableFuture<Boolean>()
                        .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
                var unused = renewed.thenAccept(isRenewed -> {
                    if (!isRenewed) {
                        end.complete(null);
                    }
                });
                deadlineNs = input.readLong();
                renewed.complete(true);
            }
        } catch (IOException e) {
            end.complete(null);
        }
    }
}
