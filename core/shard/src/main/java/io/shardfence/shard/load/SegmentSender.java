package io.shardfence.shard.load;

import io.shardfence.protocol.wire.BuiltTable;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.TableSpec;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.copy.CopyReceiver;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Acts as the donor of one segment of a load, at the shard's own leader. It divides the segment into pieces by position, has their table
 * files built in parallel, and passes them to the {@link CopyReceiver} in order. It holds no state that a safety rule depends on: after any
 * refusal it starts again from the segment's replicated cursor.
 */
final class SegmentSender {
    private static final long REPLY_TIMEOUT_MS = 4_000;
    private static final long RETRY_DELAY_MS = 200;

    private final LoadContext server;
    private final ShardState state;
    private final CopyReceiver receiver;
    private final BuilderSelector builders;
    private final Copy segment;
    private final LoadSizes sizes;
    private final List<Piece> pieces = new ArrayList<>();
    /** The ids of the requests since the last restart. */
    private final LongLinkedOpenHashSet requestIds = new LongLinkedOpenHashSet();

    /** The segment's cursor at which the first of {@link #pieces} begins. */
    private CopyCursor baseCursor;
    /** Where the next piece begins, or null if the last one is planned. */
    private @Nullable RowCursor plannedEnd;

    /** Since the cursor last changed. */
    private int restartCount;

    private long replyTimeMs;
    private long retryTimeMs = Long.MIN_VALUE;
    private CopyReply lastRefusal = CopyReply.getDefaultInstance();

    private static final class Piece {
        final RowCursor from;
        final long lastPosition;

        @Nullable
        RequestedTable table;
        /** The cursor that the piece's batch reaches, once that is sent. */
        @Nullable
        CopyCursor sentCursor;

        long requestId;

        Piece(RowCursor from, long lastPosition) {
            this.from = from;
            this.lastPosition = lastPosition;
        }
    }

    SegmentSender(LoadContext server, ShardState state, CopyReceiver receiver, BuilderSelector builders, Copy segment) {
        this.server = server;
        this.state = state;
        this.receiver = receiver;
        this.builders = builders;
        this.segment = segment;
        sizes = new LoadSizes(server, state);
        baseCursor = segment.getCursor();
        restartAtCursor();
    }

    /** Returns whether every remaining file has been requested. */
    boolean isFullyRequested() {
        return plannedEnd == null && pieces.stream().allMatch(piece -> piece.table != null);
    }

    Stream<RequestedTable> streamTables() {
        return pieces.stream().map(piece -> piece.table).filter(Objects::nonNull);
    }

    /** Returns whether a file of this segment has been read or transferred further since {@code timeMs}. */
    boolean hasAdvancedSince(long timeMs) {
        return restartCount < LoadDriver.MAX_ADVANCING_ATTEMPT_COUNT
                && (receiver.hasFetchedSince(segment.getId(), timeMs)
                        || streamTables().anyMatch(table -> table.getReadTimeMs() >= timeMs));
    }

    /** Returns the last refusal or report of a full disk, unless the segment has advanced since. */
    CopyReply getLastRefusal() {
        return lastRefusal;
    }

    /** With {@code isOldest}, the first piece needs no free slot if later ones, which wait for it, hold some. */
    void advanceSegment(boolean isOldest, boolean holdsSlots) {
        followCursor();
        long nowMs = server.getNowMs();
        if (!requestIds.isEmpty() && nowMs - replyTimeMs >= REPLY_TIMEOUT_MS) {
            restartAtCursor();
        }
        if (nowMs < retryTimeMs || segment.getState() != CopyState.COPY_STATE_COPYING) {
            return;
        }
        CopyCursor cursor = segment.getCursor();
        if (!cursor.getAwaitsConfirmation() && !cursor.getScanComplete()) {
            requestTables(isOldest && holdsSlots);
            sendBuiltPieces();
        } else if (requestIds.isEmpty() && cursor.getScanComplete()) {
            sendRequest(CopyRequest.newBuilder()
                    .setPrepare(PrepareMove.getDefaultInstance())
                    .setUrgent(true));
        } else if (requestIds.isEmpty()) {
            sendRequest(CopyRequest.newBuilder()
                    .setBatch(createBatch(cursor)
                            .setTo(cursor.toBuilder().clearAwaitsConfirmation().setScanComplete(true))));
        }
    }

    void onCopyReply(CopyReply reply) {
        if (!requestIds.contains(reply.getRequestId())) {
            return;
        }
        replyTimeMs = server.getNowMs();
        if (reply.getPending() && reply.getDiskFull()) {
            lastRefusal = reply;
        } else if (!reply.getPending() && !reply.getAccepted()) {
            restartAtCursor();
            lastRefusal = reply;
            retryTimeMs = replyTimeMs + RETRY_DELAY_MS;
        }
    }

    void close() {
        streamTables().forEach(RequestedTable::close);
        pieces.clear();
        requestIds.clear();
    }

    /** Releases the pieces whose batches were applied. Any other change of the cursor, such as a rewind, voids all of them. */
    private void followCursor() {
        CopyCursor cursor = segment.getCursor();
        if (cursor.equals(baseCursor)) {
            return;
        }
        lastRefusal = CopyReply.getDefaultInstance();
        restartCount = 0;
        replyTimeMs = server.getNowMs();
        if (pieces.stream().noneMatch(piece -> cursor.equals(piece.sentCursor))) {
            restartAtCursor();
        }
        while (!cursor.equals(baseCursor)) {
            Piece applied = pieces.remove(0);
            Objects.requireNonNull(applied.table).close();
            requestIds.remove(applied.requestId);
            baseCursor = Objects.requireNonNull(applied.sentCursor);
        }
    }

    private void restartAtCursor() {
        close();
        restartCount++;
        baseCursor = segment.getCursor();
        plannedEnd =
                baseCursor.getAwaitsConfirmation() || baseCursor.getScanComplete() ? null : baseCursor.getScanCursor();
    }

    private void requestTables(boolean exceedsSlots) {
        // A file that the receiver is about to refuse would be read from the source in vain.
        boolean requestsMore = receiver.acceptsTables();
        for (int index = 0; index < pieces.size() || plannedEnd != null; index++) {
            RequestedTable table = index < pieces.size() ? pieces.get(index).table : null;
            if (table != null) {
                table.advanceRequest();
            } else if (requestsMore && (server.tableBuilds().hasFreeSlot() || (index == 0 && exceedsSlots))) {
                Piece piece = index < pieces.size() ? pieces.get(index) : planPiece();
                TableSpec spec = state.getLoads()
                        .describeTable(
                                segment, RaftHost.getGroupPrefix(state.getShard()), piece.from, piece.lastPosition)
                        .setMaxFileBytes(sizes.getMaxFileBytes())
                        .build();
                piece.table = new RequestedTable(server, state.getShard(), builders, spec);
            } else if (index >= pieces.size()) {
                return;
            }
        }
    }

    private Piece planPiece() {
        RowCursor from = Objects.requireNonNull(plannedEnd);
        Piece piece = new Piece(from, sizes.findPieceEnd(segment.getRanges(), from.getPosition()));
        pieces.add(piece);
        plannedEnd = findCursorAfter(piece);
        return piece;
    }

    private @Nullable RowCursor findCursorAfter(Piece piece) {
        return piece.lastPosition == sizes.getLastPosition(segment.getRanges())
                ? null
                : RowCursor.newBuilder().setPosition(piece.lastPosition + 1).build();
    }

    private void sendBuiltPieces() {
        CopyCursor from = baseCursor;
        for (int index = 0; index < pieces.size(); index++) {
            Piece piece = pieces.get(index);
            BuiltTable built = piece.table == null ? null : piece.table.getResult();
            if (built == null) {
                return;
            } else if (piece.sentCursor == null) {
                if (built.hasNext()) {
                    server.env().tracer().hitProbe(ShardProbe.LOADED_TABLE_ENDED_EARLY);
                    pieces.add(index + 1, new Piece(built.getNext(), piece.lastPosition));
                }
                sendPiece(piece, from, built);
            }
            from = Objects.requireNonNull(piece.sentCursor);
        }
    }

    private void sendPiece(Piece piece, CopyCursor from, BuiltTable built) {
        CopyCursor.Builder to = from.toBuilder()
                .setUsesTables(true)
                .setLoadedRowCount(from.getLoadedRowCount() + built.getRowCount())
                .setLoadedByteCount(from.getLoadedByteCount() + built.getByteCount());
        RowCursor next = built.hasNext() ? built.getNext() : findCursorAfter(piece);
        piece.sentCursor =
                (next == null ? to.clearScanCursor().setAwaitsConfirmation(true) : to.setScanCursor(next)).build();
        CopyBatch.Builder batch = createBatch(from)
                .setTo(piece.sentCursor)
                .setTableRowByteCount(built.getStoredRowByteCount())
                .addAllSamples(built.getSamplesList());
        if (built.hasTable()) {
            batch.setTable(built.getTable());
        }
        piece.requestId = sendRequest(CopyRequest.newBuilder()
                .setBatch(batch)
                .setExporterNode(Objects.requireNonNull(piece.table).getNode()));
    }

    private CopyBatch.Builder createBatch(CopyCursor from) {
        return CopyBatch.newBuilder()
                .setFrom(from)
                .setChecksumMarkers(state.getLoads().getChecksumMarkers());
    }

    /** The receiver replies to the donor's leader, so the request names this shard as its donor. */
    private long sendRequest(CopyRequest.Builder request) {
        long requestId = server.env().random().nextLong();
        replyTimeMs = requestIds.isEmpty() ? server.getNowMs() : replyTimeMs;
        requestIds.add(requestId);
        receiver.handleRequest(
                server.env().nodeId(),
                request.setDonor(state.getShard())
                        .setRecipient(state.getShard())
                        .setCopyId(segment.getId())
                        .setRequestId(requestId)
                        .build());
        return requestId;
    }
}
