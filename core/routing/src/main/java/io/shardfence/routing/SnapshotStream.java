package io.shardfence.routing;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.CloseSnapshot;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.OpenSnapshot;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ReadSnapshot;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.StatusReply;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one shard's snapshot. A released stop never returns, so a stop that two linearizable reads show as
 * acknowledged, one before the cut and one after it, was in effect at the cut.
 */
final class SnapshotStream {
    static final long WITNESS_POLL_INTERVAL_MS = 100;

    private final Environment env;
    private final SharedStatusReads statusReads;
    private final ShardQueries queries;
    private final SnapshotSlots slots;
    private final int shard;
    private final long timeoutMs;
    private final SnapshotSink sink;
    private @Nullable QueryResult cut;
    private @Nullable PagePipeline pages;
    private Runnable releaseOpeningSlot = () -> {};
    private boolean closed;

    SnapshotStream(
            Environment env,
            SharedStatusReads statusReads,
            ShardQueries queries,
            SnapshotSlots slots,
            int shard,
            long timeoutMs,
            SnapshotSink sink) {
        this.env = env;
        this.statusReads = statusReads;
        this.queries = queries;
        this.slots = slots;
        this.shard = shard;
        this.timeoutMs = timeoutMs;
        this.sink = sink;
    }

    void start() {
        readStatus(status -> {
            List<String> stopIds = getAcknowledgedStopIds(status);
            if (shard < 0 || shard >= status.getShardCount()) {
                failStream(
                        OutcomeStatus.OUTCOME_STATUS_INVALID,
                        "shard " + shard + " does not exist; the shards are 0 to " + (status.getShardCount() - 1));
            } else if (Restores.isUnfinished(status.getRestore())) {
                failStream(OutcomeStatus.OUTCOME_STATUS_REJECTED, Restores.UNFINISHED_REASON);
            } else if (stopIds.isEmpty()) {
                failStream(
                        OutcomeStatus.OUTCOME_STATUS_REJECTED,
                        "no acknowledged stop is in effect; run `shardfence stop` first");
            } else {
                slots.acquireForOpening(slot -> openSnapshot(status, slot));
            }
        });
    }

    /** Streams a backup's cut from {@code node}. Its taker has checked the stop that {@code header} names. */
    void startAtCut(int node, BackupQuery cutQuery, SnapshotSink.Header header) {
        queries.sendToNode(
                node,
                createQuery().setBackup(cutQuery.toBuilder().setAction(CutAction.CUT_ACTION_OPEN_SNAPSHOT)),
                timeoutMs,
                requireOk(opened -> {
                    cut = opened;
                    streamPages(opened, header);
                }));
    }

    private void openSnapshot(StatusReply statusBefore, SnapshotSlots.Slot slot) {
        releaseOpeningSlot = slot::release;
        ShardQuery.Builder query = createQuery().setOpenSnapshot(OpenSnapshot.getDefaultInstance());
        queries.sendToLeader(query, timeoutMs, requireOk(opened -> {
            cut = opened;
            readStatus(status -> confirmStop(opened, statusBefore, status));
        }));
    }

    private void confirmStop(QueryResult opened, StatusReply statusBefore, StatusReply status) {
        long restoreVersion = status.getRestore().getVersion();
        if (restoreVersion != statusBefore.getRestore().getVersion()) {
            failStream(
                    OutcomeStatus.OUTCOME_STATUS_REJECTED,
                    "a restore began while shard " + shard + " opened its snapshot");
            return;
        }
        List<Hold> stops = status.getHoldsList().stream()
                .filter(hold -> isInEffect(hold) && isAcknowledged(hold, statusBefore))
                .toList();
        if (stops.isEmpty()) {
            env.tracer().hitProbe(ClientProbe.STOP_RELEASED_DURING_SNAPSHOT_CUT);
            failStream(
                    OutcomeStatus.OUTCOME_STATUS_REJECTED,
                    "stop " + getAcknowledgedStopIds(statusBefore).get(0) + " was released while shard " + shard
                            + " opened its snapshot");
            return;
        }
        // The shard may not have applied a split yet. It is ahead only of a coordinator that has lost entries.
        ChunkSpace space =
                new ChunkSpace(Math.max(status.getChunkCount(), opened.reply().getChunkCount()));
        streamPages(
                opened,
                new SnapshotSink.Header(
                        status.getClusterId(),
                        shard,
                        status.getShardCount(),
                        space.chunkCount(),
                        stops.stream().map(Hold::getStopId).toList(),
                        status.getMapVersion(),
                        statusBefore.getTimeUs(),
                        space.refineRanges(
                                opened.reply().getChunksList(), opened.reply().getChunkCount()),
                        restoreVersion,
                        Histories.parseId(status.getHistoryId()),
                        stops.stream().map(Hold::getSinceUs).toList()));
    }

    private void streamPages(QueryResult opened, SnapshotSink.Header header) {
        sink.onOpen(header);
        pages = new PagePipeline(
                env.scheduler(), (pageIndex, onPage) -> readPage(opened, pageIndex, onPage), sink, this::closeSnapshot);
        pages.requestPages();
        releaseOpeningSlot.run();
    }

    private void readPage(QueryResult opened, long pageIndex, Consumer<ShardQueryReply> onPage) {
        ShardQuery.Builder query = createQuery()
                .setReadSnapshot(ReadSnapshot.newBuilder()
                        .setSnapshotId(opened.reply().getSnapshotId())
                        .setPageIndex(pageIndex));
        slots.acquireForPage(slot -> {
            if (closed) {
                slot.release();
                return;
            }
            // The stream requests its next page before the release, so that no new stream takes its slot.
            Consumer<QueryResult> onResult = requireOk(result -> onPage.accept(result.reply()));
            queries.sendToNode(opened.node(), query, timeoutMs, onResult.andThen(result -> slot.release()));
        });
    }

    private void readStatus(Consumer<StatusReply> callback) {
        readStatusUntil(env.scheduler().getNowMs() + timeoutMs, callback);
    }

    /** A new leader cannot confirm a stop until the witness shards have accepted it, which says nothing about a release. */
    private void readStatusUntil(long deadlineMs, Consumer<StatusReply> callback) {
        statusReads.readStatus(timeoutMs, reply -> {
            StatusReply status = reply.getStatus();
            if (!reply.hasStatus()) {
                failStream(reply.getError().getStatus(), reply.getError().getReason());
            } else if (!getAcknowledgedStopIds(status).isEmpty()
                    || status.getHoldsList().stream().noneMatch(Hold::getAwaitsWitnesses)) {
                callback.accept(status);
            } else if (env.scheduler().getNowMs() < deadlineMs) {
                env.scheduler().schedule(WITNESS_POLL_INTERVAL_MS, () -> readStatusUntil(deadlineMs, callback));
            } else {
                failStream(
                        OutcomeStatus.OUTCOME_STATUS_RETRYABLE,
                        "the stop is in place, but most witness shards have not accepted the coordinators' leader"
                                + " within " + timeoutMs + " ms; see `shardfence status`");
            }
        });
    }

    private static boolean isInEffect(Hold hold) {
        return hold.getAcknowledged() && !hold.getAwaitsWitnesses();
    }

    /** A rollback of the coordinators lets a later stop have the same id, but not the same time. */
    private static boolean isAcknowledged(Hold stop, StatusReply status) {
        return status.getHoldsList().stream()
                .anyMatch(hold -> isInEffect(hold)
                        && hold.getStopId().equals(stop.getStopId())
                        && hold.getSinceUs() == stop.getSinceUs());
    }

    private static List<String> getAcknowledgedStopIds(StatusReply status) {
        return status.getHoldsList().stream()
                .filter(SnapshotStream::isInEffect)
                .map(Hold::getStopId)
                .toList();
    }

    private Consumer<QueryResult> requireOk(Consumer<QueryResult> callback) {
        return result -> {
            if (result.isOk()) {
                callback.accept(result);
            } else if (result.reply().getCode() == ResultCode.RESULT_CODE_INCOMPLETE_RANGE) {
                failStream(OutcomeStatus.OUTCOME_STATUS_REJECTED, result.reason());
            } else {
                failStream(OutcomeStatus.OUTCOME_STATUS_RETRYABLE, result.reason());
            }
        };
    }

    private ShardQuery.Builder createQuery() {
        return ShardQuery.newBuilder().setShard(shard);
    }

    /** The shard also closes an idle snapshot by itself, so this message may be lost. */
    private void closeSnapshot() {
        closed = true;
        releaseOpeningSlot.run();
        if (pages != null) {
            pages.close();
        }
        if (cut != null) {
            CloseSnapshot.Builder close =
                    CloseSnapshot.newBuilder().setSnapshotId(cut.reply().getSnapshotId());
            queries.sendOneWay(cut.node(), createQuery().setCloseSnapshot(close));
        }
    }

    private void failStream(OutcomeStatus status, String reason) {
        // Requests that were sent ahead may fail after the last page, or after the first failure.
        if (closed) {
            return;
        }
        closeSnapshot();
        sink.onFailure(Outcomes.createOutcome(status, reason));
    }
}
