package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.PieceRequest;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TableStatus;
import io.shardfence.protocol.wire.TableWatch;
import io.shardfence.protocol.wire.TransferMessage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves the files that this node holds or is receiving. What it drops at a limit, the requester asks for again. */
final class TableServer {
    private static final long WATCH_LIFETIME_MS = 1_000;
    private static final int MAX_WATCHED_TABLE_COUNT = 4_096;
    private static final int MAX_PENDING_REQUEST_COUNT = 4_096;
    private static final long MAX_READING_BYTES = 4 << 20;

    private final TransferContext context;
    /** For each file, the time until which each peer watches it. */
    private final Map<Long, Map<Integer, Long>> watches = new LinkedHashMap<>();

    private final ArrayDeque<PendingRequest> queue = new ArrayDeque<>();
    /** The requests that are queued or being read. */
    private final Set<PieceKey> pendingKeys = new LinkedHashSet<>();

    private final Set<Long> verifyingIds = new LinkedHashSet<>();
    private Scheduler.@Nullable Cancellable grant;
    private long readingBytes;
    private long sentByteCount;

    TableServer(TransferContext context) {
        this.context = context;
    }

    long getSentByteCount() {
        return sentByteCount;
    }

    void onWatch(int peer, TableWatch watch) {
        long id = watch.getTableId();
        if (!context.files().isStored(id) && watches.size() < MAX_WATCHED_TABLE_COUNT) {
            watches.computeIfAbsent(id, unused -> new LinkedHashMap<>())
                    .put(peer, context.getNowMs() + WATCH_LIFETIME_MS);
        }
        context.send(
                peer, TransferMessage.newBuilder().setStatus(createStatus(id).setEchoTimeMs(watch.getSendTimeMs())));
    }

    void notifyWatchers(long id) {
        watches.getOrDefault(id, Map.of()).keySet().forEach(peer -> sendStatus(peer, id));
    }

    void onPieceRequest(int peer, PieceRequest request) {
        PendingRequest pending = new PendingRequest(peer, request, context.getNowMs());
        if (checkReadable(pending)
                && pendingKeys.size() < MAX_PENDING_REQUEST_COUNT
                && pendingKeys.add(pending.getKey())) {
            if (request.getUrgent()) {
                context.pacer().recordUrgentWork();
            }
            queue.add(pending);
            requestGrant();
        }
    }

    /** Verifies the file again, which deletes it if the fault is here. */
    void onCorruptionReport(long id) {
        if (context.files().isStored(id) && verifyingIds.add(id)) {
            context.files().verify(id, valid -> verifyingIds.remove(id));
        }
    }

    void onTick() {
        long nowMs = context.getNowMs();
        watches.values().forEach(peers -> peers.values().removeIf(expiryMs -> expiryMs <= nowMs));
        watches.values().removeIf(Map::isEmpty);
    }

    private void requestGrant() {
        if (grant == null && !queue.isEmpty() && readingBytes < MAX_READING_BYTES) {
            grant = context.pacer().acquireForPiece(this::readNextPiece);
        }
    }

    private void readNextPiece() {
        grant = null;
        PendingRequest pending = queue.remove();
        PieceRequest request = pending.request();
        if (checkReadable(pending)) {
            context.pacer().charge(Direction.OUTBOUND, request.getByteCount());
            readingBytes += request.getByteCount();
            context.files()
                    .read(
                            request.getTableId(),
                            request.getOffset(),
                            request.getByteCount(),
                            data -> sendPiece(pending, data));
        } else {
            pendingKeys.remove(pending.getKey());
        }
        requestGrant();
    }

    private void sendPiece(PendingRequest pending, @Nullable ByteString data) {
        PieceRequest request = pending.request();
        pendingKeys.remove(pending.getKey());
        readingBytes -= request.getByteCount();
        requestGrant();
        if (data == null) {
            sendStatus(pending.peer(), request.getTableId());
            return;
        }
        if (!context.files().isStored(request.getTableId())) {
            context.hitProbe(TransferProbe.PIECE_RELAYED_BEFORE_FILE_COMPLETE);
        }
        sentByteCount += data.size();
        TablePiece.Builder piece = TablePiece.newBuilder()
                .setRequest(request)
                .setHoldTimeMs(context.getNowMs() - pending.arrivalMs())
                .setDelayBudgetMs(context.pacer().budget.getGroupMs())
                .setData(data);
        context.send(pending.peer(), TransferMessage.newBuilder().setPiece(piece));
    }

    /** Answers with the file's status if the requested bytes are not here. */
    private boolean checkReadable(PendingRequest pending) {
        PieceRequest request = pending.request();
        boolean readable = request.getOffset() >= 0
                && request.getByteCount() > 0
                && request.getByteCount() <= context.files().getMaxPieceBytes()
                && request.getOffset()
                        <= context.files().getReadableByteCount(request.getTableId()) - request.getByteCount();
        if (!readable) {
            sendStatus(pending.peer(), request.getTableId());
        }
        return readable;
    }

    private void sendStatus(int peer, long id) {
        context.send(peer, TransferMessage.newBuilder().setStatus(createStatus(id)));
    }

    private TableStatus.Builder createStatus(long id) {
        return TableStatus.newBuilder()
                .setTableId(id)
                .setReadableByteCount(context.files().getReadableByteCount(id));
    }

    private record PieceKey(int peer, long tableId, long offset, int byteCount) {}

    private record PendingRequest(int peer, PieceRequest request, long arrivalMs) {
        PieceKey getKey() {
            return new PieceKey(peer, request.getTableId(), request.getOffset(), request.getByteCount());
        }
    }
}
