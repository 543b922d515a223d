package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BackupLeaseTest {
    private static final Duration DURATION = Duration.ofSeconds(2);

    @Test
    void commandOfARemovedNodeDoesNotStart() {
        assertThat(createLease(CompletableFuture.completedFuture(false)).runCommand(() -> "started"))
                .isEmpty();
    }

    @Test
    void commandIsInterruptedOnceItsNodeIsRemoved() {
        BackupLease lease =
                createLease(CompletableFuture.completedFuture(true), CompletableFuture.completedFuture(false));

        assertThat(lease.runCommand(BackupLeaseTest::awaitInterrupt)).contains("interrupted");
    }

    @Test
    void commandThatIgnoresAnInterruptGetsAnother() {
        BackupLease lease =
                createLease(CompletableFuture.completedFuture(true), CompletableFuture.completedFuture(false));

        assertThat(lease.runCommand(() -> List.of(awaitInterrupt(), awaitInterrupt())))
                .contains(List.of("interrupted", "interrupted"));
    }

    @Test
    void nodeEndsIfACommandOutlastsItsLeaseAndTheExitTimeout() {
        Iterator<Boolean> answers = List.of(true, false).iterator();
        CompletableFuture<String> nodeExit = new CompletableFuture<>();
        BackupLease lease = new BackupLease(
                () -> CompletableFuture.completedFuture(answers.next()),
                DURATION,
                Duration.ofMillis(500),
                () -> nodeExit.complete("the node has exited"));

        // The call of join ignores interrupts.
        assertThat(lease.runCommand(() -> nodeExit.completeOnTimeout("the command has gone on", 1, TimeUnit.MINUTES)
                        .join()))
                .contains("the node has exited");
    }

    @Test
    void leaseEndsAtItsDeadlineIfTheCoordinatorsAreSilent() {
        BackupLease lease = createLease(CompletableFuture.completedFuture(true), new CompletableFuture<>());
        long startNs = System.nanoTime();

        assertThat(lease.runCommand(BackupLeaseTest::awaitInterrupt)).contains("interrupted");
        assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(DURATION.toNanos());
    }

    @Test
    void eachConfirmationExtendsTheLease() {
        List<Long> checkTimesNs = new ArrayList<>();
        BackupLease lease = new BackupLease(
                () -> {
                    checkTimesNs.add(System.nanoTime());
                    return checkTimesNs.size() <= 4
                            ? CompletableFuture.completedFuture(true)
                            : new CompletableFuture<>();
                },
                DURATION,
                BackupLease.EXIT_TIMEOUT,
                BackupLeaseTest::failOnNodeExit);

        assertThat(lease.runCommand(BackupLeaseTest::awaitInterrupt)).contains("interrupted");
        // The last confirmed check began after the third.
        assertThat(System.nanoTime() - checkTimesNs.get(2)).isGreaterThanOrEqualTo(DURATION.toNanos());
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static BackupLease createLease(CompletableFuture<Boolean>... answers) {
        return new BackupLease(
                List.of(answers).iterator()::next, DURATION, BackupLease.EXIT_TIMEOUT, BackupLeaseTest::failOnNodeExit);
    }

    private static void failOnNodeExit() {
        throw new AssertionError("the node exits although its command obeys interrupts");
    }

    private static String awaitInterrupt() {
        try {
            new CountDownLatch(1).await();
            return "ended";
        } catch (InterruptedException e) {
            return "interrupted";
        }
    }
}
