package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.AuditReply;
import io.shardfence.protocol.wire.PageQuery;
import io.shardfence.protocol.wire.TopologyQuery;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the cluster was replaced during a command, whose client follows it without an error. A recreation changes the
 * creation id. A restore of volumes removes the latest audit record, because the release of the snapshots' hold follows them.
 * See journal/bugs/outlive-1.md.
 */
public final class HistoryCheck {
    /** Coordinators without a leader delay the start by this much, and do not fail a command that does not need them. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

    private static final long POLL_INTERVAL_MS = 100;

    private final BiFunction<AdminRequest, Duration, CompletableFuture<AdminReply>> sender;
    private final Duration timeout;
    private long creationId;
    /** 0 if no leader answered. After a new bootstrap, the servers answer with another id than the coordinators. */
    private long leaderCreationId;

    private boolean hasReadAuditLog;
    private long lastIndex = -1;
    private @Nullable AuditRecord lastRecord;

    private HistoryCheck(BiFunction<AdminRequest, Duration, CompletableFuture<AdminReply>> sender, Duration timeout) {
        this.sender = sender;
        this.timeout = timeout;
    }

    /** Must precede the command's first read or write of a row. */
    public static HistoryCheck beginCheck(ShardfenceClient client, Duration timeout) throws InterruptedException {
        return beginCheck(client::sendAdminRequest, timeout);
    }

    static HistoryCheck beginCheck(
            BiFunction<AdminRequest, Duration, CompletableFuture<AdminReply>> sender, Duration timeout)
            throws InterruptedException {
        HistoryCheck check = new HistoryCheck(sender, timeout);
        check.creationId = check.readCreationId();
        check.leaderCreationId =
                check.readLeaderCreationId(check.getInitialTimeout()).orElse(0);
        check.hasReadAuditLog = check.leaderCreationId != 0 && check.findLastRecord();
        return check;
    }

    /** Must follow the last read or write. Throws {@code retryable} if the cluster was replaced since {@link #beginCheck}. */
    public void requireSameHistory(Consumer<String> noticePrinter) throws InterruptedException {
        OptionalLong leaderId = leaderCreationId == 0 ? OptionalLong.empty() : readLeaderCreationId(timeout);
        if (leaderId.isPresent() ? leaderId.getAsLong() != leaderCreationId : readCreationId() != creationId) {
            throw Failures.createRetryable("the cluster was created again during this command, so repeat it");
        }
        if (!hasReadAuditLog || leaderId.isEmpty() || (lastRecord != null && !confirmRecord(lastRecord))) {
            noticePrinter.accept("warning: the coordinators did not list their audit log,"
                    + " so a restore of volumes during this command cannot be excluded");
        }
    }

    /** Returns false if no leader answers. The outcome of a record changes at the end of its drain. */
    private boolean confirmRecord(AuditRecord expected) throws InterruptedException {
        Optional<AuditReply> page = readAuditPage(lastIndex, timeout);
        if (page.isPresent()
                && page.get().getCommandsList().stream()
                        .noneMatch(actual -> actual.getTimeUs() == expected.getTimeUs()
                                && actual.getCommand().equals(expected.getCommand()))) {
            throw Failures.createRetryable("the cluster was restored from volumes during this command, or its"
                    + " coordinators have lost entries, so repeat it");
        }
        return page.isPresent();
    }

    /** Any node answers, with 0 until it has a topology of the coordinators. */
    private long readCreationId() throws InterruptedException {
        AdminRequest request = AdminRequest.newBuilder()
                .setTopology(TopologyQuery.getDefaultInstance())
                .build();
        long startNs = System.nanoTime();
        while (true) {
            AdminReply reply = Failures.awaitResult(sender.apply(request, timeout), "read the topology");
            if (!reply.hasTopology()) {
                Failures.requireOk(reply.getError());
            }
            long id = Topologies.getHistoryId(reply.getTopology());
            if (id != 0) {
                return id;
            } else if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
                throw Failures.createRetryable("the cluster has not formed within the timeout");
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    /** Returns nothing if no leader answers. */
    private OptionalLong readLeaderCreationId(Duration replyTimeout) throws InterruptedException {
        AdminRequest request = AdminRequest.newBuilder()
                .setTopology(TopologyQuery.newBuilder().setLinearizable(true))
                .build();
        AdminReply reply = Failures.awaitResult(sender.apply(request, replyTimeout), "read the topology");
        return reply.hasTopology()
                ? OptionalLong.of(Topologies.getHistoryId(reply.getTopology()))
                : OptionalLong.empty();
    }

    private Duration getInitialTimeout() {
        return timeout.compareTo(LEADER_TIMEOUT) < 0 ? timeout : LEADER_TIMEOUT;
    }

    /** The log reports no length, so this doubles an index and then bisects. Returns false if no leader answers. */
    private boolean findLastRecord() throws InterruptedException {
        long absentIndex = Long.MAX_VALUE;
        while (lastIndex + 1 < absentIndex) {
            long index = absentIndex == Long.MAX_VALUE ? 2 * (lastIndex + 1) : (lastIndex + absentIndex) / 2;
            Optional<AuditReply> page = readAuditPage(index, getInitialTimeout());
            if (page.isEmpty()) {
                return false;
            } else if (page.get().getCommandsCount() == 0) {
                absentIndex = index;
            } else {
                lastIndex = index;
                lastRecord = page.get().getCommands(0);
                absentIndex = page.get().hasNext() ? absentIndex : index + 1;
            }
        }
        return true;
    }

    private Optional<AuditReply> readAuditPage(long index, Duration replyTimeout) throws InterruptedException {
        AdminRequest request = AdminRequest.newBuilder()
                .setAudit(PageQuery.newBuilder().setCursor(Long.toString(index)).setLimit(1))
                .build();
        AdminReply reply = Failures.awaitResult(sender.apply(request, replyTimeout), "read the audit log");
        return reply.hasAudit() ? Optional.of(reply.getAudit()) : Optional.empty();
    }
}
