package io.shardfence.server.http;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a command that changes rows or files run only while its node is confirmed as a member. Another node may then give the final answer
 * for the operation of a removed node. See journal/bugs/removed-node-operation.md.
 */
final class BackupLease {
    static final Duration DURATION = Duration.ofSeconds(60);

    /** For the command's cleanup after the end of its lease. The node then exits, because nothing else ends a thread. */
    static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);

    /** No command of a node runs this long after the node's removal. The margin covers clock rates and scheduling. */
    static final Duration REMOVAL_DELAY = DURATION.plus(EXIT_TIMEOUT).plusSeconds(15);

    private static final int RENEWALS_PER_DURATION = 12;
    private static final Logger LOG = LoggerFactory.getLogger(BackupLease.class);

    private final Supplier<CompletableFuture<Boolean>> membershipCheck;
    private final long durationNs;
    private final long exitTimeoutNs;
    private final Runnable nodeExit;
    private long deadlineNs;

    /** {@code nodeExit} runs if the command has not ended {@code exitTimeout} after its lease. */
    BackupLease(
            Supplier<CompletableFuture<Boolean>> membershipCheck,
            Duration duration,
            Duration exitTimeout,
            Runnable nodeExit) {
        this.membershipCheck = membershipCheck;
        this.nodeExit = nodeExit;
        exitTimeoutNs = exitTimeout.toNanos();
        durationNs = duration.toNanos();
    }

    /** Runs {@code command} on a new thread, which is interrupted when the lease ends, and waits for it. Empty if there was no lease. */
    <T> Optional<T> runCommand(Supplier<T> command) {
        deadlineNs = System.nanoTime() + durationNs;
        if (!renewLease()) {
            return Optional.empty();
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread thread = new Thread(
                () -> {
                    var unused = result.completeAsync(command, Runnable::run);
                },
                "backup-command");
        thread.setDaemon(true);
        thread.start();
        long intervalNs = durationNs / RENEWALS_PER_DURATION;
        while (!awaitEnd(result, Math.min(intervalNs, deadlineNs - System.nanoTime()))) {
            if (!renewLease()) {
                LOG.warn("ending a backup operation, because the coordinators do not confirm this node as a member");
                endCommand(thread, result, intervalNs);
                break;
            }
        }
        return Optional.of(result.join());
    }

    private void endCommand(Thread thread, CompletableFuture<?> result, long intervalNs) {
        long exitTimeNs = System.nanoTime() + exitTimeoutNs;
        // A retry loop may take one interrupt for the failure of one attempt.
        do {
            if (exitTimeNs - System.nanoTime() <= 0) {
                nodeExit.run();
                return;
            }
            thread.interrupt();
        } while (!awaitEnd(result, Math.min(intervalNs, exitTimeNs - System.nanoTime())));
    }

    private static boolean awaitEnd(CompletableFuture<?> result, long timeoutNs) {
        return result.handle((value, failure) -> true)
                .completeOnTimeout(false, timeoutNs, TimeUnit.NANOSECONDS)
                .join();
    }

    /** The lease counts from the start of the check, whose answer may be old by the time it arrives. */
    private boolean renewLease() {
        long startNs = System.nanoTime();
        boolean isMember = membershipCheck
                .get()
                .exceptionally(failure -> false)
                .completeOnTimeout(false, deadlineNs - startNs, TimeUnit.NANOSECONDS)
                .join();
        deadlineNs = startNs + durationNs;
        return isMember;
    }
}
