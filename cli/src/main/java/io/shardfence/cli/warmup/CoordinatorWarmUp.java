package io.shardfence.cli.warmup;

import java.io.PrintStream;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs failovers, stops and aborts on a {@link WarmUpCluster} when a coordinator starts, so that their code is loaded,
 * linked and compiled before the first real one. See journal/decisions/tail-latency.md.
 * It is in this module because it uses the fakes, on which {@code server} must not depend.
 */
public final class CoordinatorWarmUp {
    static final int MAX_ROUND_COUNT = 30;

    private static final long MAX_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(1_200);
    private static final ThreadLocal<Boolean> MUTED = ThreadLocal.withInitial(() -> false);

    private CoordinatorWarmUp() {}

    @SuppressWarnings("ThreadPriorityCheck") // On a busy core the event loop runs first.
    public static void startThread() {
        // The logger prints to System.err, where the simulated leaders and jobs would pass for real ones.
        System.setErr(new PrintStream(System.err, true) {
            @Override
            public void println(@Nullable String line) {
                if (!MUTED.get()) {
                    super.println(line);
                }
            }
        });
        Thread thread = new Thread(CoordinatorWarmUp::runRounds, "shardfence-warm-up");
        thread.setDaemon(true);
        thread.setPriority(Thread.MIN_PRIORITY);
        thread.start();
    }

    private static void runRounds() {
        MUTED.set(true);
        try {
            long startNs = System.nanoTime();
            WarmUpCluster cluster = new WarmUpCluster();
            int roundCount = 0;
            do {
                cluster.runRound();
            } while (++roundCount < MAX_ROUND_COUNT && System.nanoTime() - startNs < MAX_DURATION_NS);
        } catch (RuntimeException | AssertionError e) {
            MUTED.set(false);
            LoggerFactory.getLogger(CoordinatorWarmUp.class)
                    .warn("the warm-up failed, so the first failover will be slower", e);
        }
    }
}
