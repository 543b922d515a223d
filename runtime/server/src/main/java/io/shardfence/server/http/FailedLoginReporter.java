package io.shardfence.server.http;

import io.shardfence.httpapi.Json;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.FailedLogin;
import io.shardfence.protocol.wire.NodeEventRecord;
import io.shardfence.transport.auth.FailedLogins;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a node's failed logins into the audit log, at a rate that no client can raise. It runs on the logic thread. */
final class FailedLoginReporter {
    static final int MAX_BURST_RECORD_COUNT = 30;
    static final long RECORD_INTERVAL_MS = 30 * 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(FailedLoginReporter.class);
    private static final long POLL_INTERVAL_MS = 1_000;

    private final Scheduler scheduler;
    private final String nodeName;
    private final FailedLogins failedLogins;
    private final BiConsumer<Command, Runnable> sender;
    /** When the whole burst is available again. Each record moves it by one interval. */
    private long refillTimeMs;

    /** {@code sender} runs its second argument once the coordinators have answered. Failures add up until then. */
    FailedLoginReporter(
            Scheduler scheduler, String nodeName, FailedLogins failedLogins, BiConsumer<Command, Runnable> sender) {
        this.scheduler = scheduler;
        this.nodeName = nodeName;
        this.failedLogins = failedLogins;
        this.sender = sender;
        refillTimeMs = scheduler.getNowMs();
    }

    /** Call it once. It schedules itself. */
    void reportFailures() {
        long nowMs = scheduler.getNowMs();
        boolean isPermitted = refillTimeMs - nowMs <= (MAX_BURST_RECORD_COUNT - 1) * RECORD_INTERVAL_MS;
        List<FailedLogin> failures = isPermitted ? failedLogins.takeFailures() : List.of();
        Runnable schedulePoll = () -> scheduler.schedule(POLL_INTERVAL_MS, this::reportFailures);
        if (failures.isEmpty()) {
            schedulePoll.run();
            return;
        }
        refillTimeMs = Math.max(refillTimeMs, nowMs) + RECORD_INTERVAL_MS;
        NodeEventRecord record = NodeEventRecord.newBuilder()
                .setNode(nodeName)
                .setWallTimeUs(scheduler.getWallTimeUs())
                .addAllFailedLogins(failures)
                .build();
        LOG.warn("failed logins: {}", new String(Json.formatBytes(failures), StandardCharsets.UTF_8).strip());
        sender.accept(
                Command.newBuilder()
                        .setId("failed-logins-"
                                + Long.toHexString(ThreadLocalRandom.current().nextLong()))
                        .setCaller(nodeName)
                        .setFailedLogins(record)
                        .build(),
                schedulePoll);
    }
}
