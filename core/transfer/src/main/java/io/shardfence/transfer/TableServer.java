package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.ReadableTable;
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
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the transfer thread writes the counter.
final class TableServer {
    /** Of watched files, and of requests that wait. */
    private static final int MAX_ENTRY_COUNT = 4_096;

    private static final long MAX_READING_BYTES = 4 << 20;

    volatile long sentByteCount;

    private final TransferContext context;
    private final ProcessorProbe processor;

    /** For each file, the time until which each peer watches it. */
    private final Map<Long, Map<Integer, Long>> watches = new LinkedHashMap<>();

    private final ArrayDeque<PendingRequest> queue = new ArrayDeque<>();

    /** The requests that are queued or being read. */
    private final Set<PieceKey> pendingKeys = new LinkedHashSet<>();

    private boolean awaitsGrant;
    private long readingBytes;

    TableServer(TransferContext context, ProcessorProbe processor) {
        this.processor = processor;
        this.context = context;
    }

    void onWatch(int peer, TableWatch watch) {
        long id = watch.getTableId();
        if (watch.getSubscribes() && watches.size() < MAX_ENTRY_COUNT) {
            watches.computeIfAbsent(id, unused -> new LinkedHashMap<>())
                    .put(peer, context.getNowMs() + 4 * Download.WATCH_INTERVAL_MS);
        }
        sendStatus(peer, createStatus(id).setEchoTimeUs(watch.getSendTimeUs()));
    }

    void notifyWatchers(long id) {
        for (int peer : watches.getOrDefault(id, Map.of()).keySet()) {
            sendStatus(peer, createStatus(id));
        }
    }

    void onPieceRequest(int peer, PieceRequest request) {
        PendingRequest pending = new PendingRequest(peer, request, context.getNowUs());
        if (pendingKeys.size() < MAX_ENTRY_COUNT && pendingKeys.add(pending.getKey())) {
            if (request.getBurst() && readingBytes < MAX_READING_BYTES) {
                readPiece(pending);
            } else {
                queue.add(pending);
                requestGrant();
            }
        }
    }

    void onTick() {
        long nowMs = context.getNowMs();
        watches.values().forEach(peers -> peers.values().removeIf(expiryMs -> expiryMs <= nowMs));
        watches.values().removeIf(Map::isEmpty);
    }

    private void requestGrant() {
        if (!awaitsGrant && !queue.isEmpty() && readingBytes < MAX_READING_BYTES) {
            awaitsGrant = true;
            Grant.request(context.getScheduler(), context.pacer().outbound, 0, this::readNextPiece);
        }
    }

    private void readNextPiece() {
        awaitsGrant = false;
        readPiece(queue.remove());
        requestGrant();
    }

    /** Answers with the file's status if the requested bytes are not here. */
    private void readPiece(PendingRequest pending) {
        PieceRequest request = pending.request();
        ReadableTable file = context.files().findReadable(request.getTableId());
        if (file != null
                && request.getOffset() >= 0
                && request.getByteCount() > 0
                && request.getByteCount() <= context.files().getMaxPieceBytes()
                && request.getOffset() <= file.getReadableByteCount() - request.getByteCount()) {
            if (file.getReadableByteCount() < file.getTable().getByteCount()) {
                context.hitProbe(TransferProbe.PIECE_RELAYED_BEFORE_FILE_COMPLETE);
            }
            context.pacer().outbound.charge(request.getByteCount());
            readingBytes += request.getByteCount();
            file.read(
                    request.getOffset(),
                    request.getByteCount(),
                    data -> context.thread().execute(() -> sendPiece(pending, data)));
        } else {
            pendingKeys.remove(pending.getKey());
            sendStatus(pending.peer(), createStatus(request.getTableId()));
        }
    }

    private void sendPiece(PendingRequest pending, @Nullable ByteString data) {
        PieceRequest request = pending.request();
        pendingKeys.remove(pending.getKey());
        readingBytes -= request.getByteCount();
        requestGrant();
        if (data == null) {
            sendStatus(pending.peer(), createStatus(request.getTableId()).setReadableByteCount(-1));
            return;
        }
        sentByteCount += data.size();
        TablePiece.Builder piece = TablePiece.newBuilder()
                .setRequest(request)
                .setHoldTimeUs(context.getNowUs() - pending.arrivalUs())
                .setSchedulingDelayUs(processor.getMeanDelayUs())
                .setData(data);
        context.send(pending.peer(), TransferMessage.newBuilder().setPiece(piece));
    }

    private void sendStatus(int peer, TableStatus.Builder status) {
        context.send(peer, TransferMessage.newBuilder().setStatus(status));
    }

    private TableStatus.Builder createStatus(long id) {
        ReadableTable file = context.files().findReadable(id);
        return TableStatus.newBuilder()
                .setTableId(id)
                .setRateLimited(context.pacer().outbound.isDelaying())
                .setReadableByteCount(file == null ? -1 : file.getReadableByteCount());
    }

    private record PieceKey(int peer, long tableId, long offset, int byteCount) {}

    private record PendingRequest(int peer, PieceRequest request, long arrivalUs) {
        PieceKey getKey() {
            return new PieceKey(peer, request.getTableId(), request.getOffset(), request.getByteCount());
        }
    }
}
