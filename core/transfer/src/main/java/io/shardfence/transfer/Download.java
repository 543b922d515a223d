package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.wire.PieceRequest;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TableWatch;
import io.shardfence.protocol.wire.TransferMessage;
import java.util.List;

/**
 * Receives and verifies one file. It requests only bytes that the source is known to have, so no request occupies a window
 * while it waits for another transfer, and chains cannot deadlock.
 */
final class Download {
    /** A source keeps its turn for this long without progress, plus a timeout, because a chain starts concurrently. */
    static final long GRACE_MS = 600;

    static final long GIVE_UP_MS = 10_000;
    static final long WATCH_INTERVAL_MS = 250;

    final long id;
    /** A relayed file precedes one from its donor, because its source keeps only recent bytes in memory. */
    final int priority;

    private final TransferContext context;
    private final Downloads downloads;
    private final Fetch fetch;
    private final IncomingTable file;
    private final long byteCount;
    private final SourceSelector sources;

    private PieceBuffer buffer;
    private long appendedByteCount;
    private long lastWatchMs;
    private long lastRequestMs = Long.MIN_VALUE;

    /** The last time at which the current source was chosen, supplied a piece, or was not the cause of the wait. */
    private long lastTurnProgressMs;

    /** The same for any source. */
    private long lastProgressMs;
    /** The last time at which a live source had the file, and said that the operator's rate delays it. */
    private long lastRateLimitedMs = Long.MIN_VALUE;

    Download(
            TransferContext context,
            Downloads downloads,
            Fetch fetch,
            IncomingTable file,
            List<Integer> nodes,
            boolean restoresReplica) {
        this.context = context;
        this.downloads = downloads;
        this.fetch = fetch;
        this.file = file;
        priority = restoresReplica ? 2 : nodes.size() > 1 ? 1 : 0;
        id = file.getTable().getId();
        byteCount = file.getTable().getByteCount();
        sources = new SourceSelector(nodes);
        buffer = new PieceBuffer(downloads.getWindow(sources.getCurrent()));
    }

    void start() {
        recordProgress();
        sendWatches();
    }

    int getSource() {
        return sources.getCurrent();
    }

    Fetch.WaitReason getWaitReason() {
        return fetch.waitReason;
    }

    /** Returns whether the source has bytes that were not requested yet. A burst first awaits its paced pieces. */
    boolean hasPieceToRequest() {
        return getUnrequestedByteCount() > 0
                && (isBursting() || appendedByteCount + buffer.getByteCount() < fetch.pacedByteCount);
    }

    /** Returns whether the remaining pieces need not wait for the operator's rate. */
    boolean isBursting() {
        return appendedByteCount >= fetch.pacedByteCount;
    }

    /** Returns how many bytes it requested. */
    int requestPiece() {
        PeerWindow window = downloads.getWindow(getSource());
        int maxBytes = Math.min(
                window.getPieceBytes(),
                isBursting() ? context.files().getMaxPieceBytes() : downloads.getMaxPieceBytes());
        PieceRequest request = PieceRequest.newBuilder()
                .setTableId(id)
                .setOffset(appendedByteCount + buffer.getByteCount())
                .setByteCount((int) Math.min(getUnrequestedByteCount(), maxBytes))
                .setSendTimeUs(context.getNowUs())
                .setBurst(isBursting())
                .build();
        buffer.addRequest(request);
        window.onRequest(request);
        lastRequestMs = context.getNowMs();
        context.send(getSource(), TransferMessage.newBuilder().setPieceRequest(request));
        return request.getByteCount();
    }

    long getLastRequestMs() {
        return lastRequestMs;
    }

    long getBufferedByteCount() {
        return buffer.getByteCount();
    }

    void onStatus(int peer, long readableByteCount) {
        sources.onStatus(peer, readableByteCount);
        if (readableByteCount < 0 && peer == getSource()) {
            clearBuffer();
        }
        selectSource();
    }

    void onPiece(int peer, TablePiece piece) {
        if (peer != getSource() || !buffer.addPiece(piece.getRequest().getOffset(), piece.getData())) {
            return;
        }
        recordProgress();
        for (ByteString data; (data = buffer.takePiece(appendedByteCount)) != null; ) {
            appendedByteCount += data.size();
            downloads.appendPiece(file, data);
        }
        fetch.receivedByteCount = appendedByteCount;
        if (appendedByteCount == byteCount) {
            file.verify(verdict -> context.thread().execute(() -> onVerdict(verdict)));
        }
    }

    void onTick() {
        if (appendedByteCount == byteCount) {
            fetch.waitReason = Fetch.WaitReason.DISK;
            return;
        }
        long nowMs = context.getNowMs();
        fetch.waitReason = isUsable(getSource()) ? downloads.findLimit(getSource()) : Fetch.WaitReason.SOURCE;
        if (buffer.getByteCount() == 0 && isUsable(getSource())) {
            recordProgress();
        }
        if (isUsable(getSource()) && downloads.isRateLimited(getSource())) {
            lastRateLimitedMs = nowMs;
        }
        if (nowMs - lastWatchMs >= WATCH_INTERVAL_MS) {
            sendWatches();
        }
        selectSource();
        if (fetch.waitReason == Fetch.WaitReason.NETWORK) {
            leaveBusySource();
        }
        if (nowMs - Math.max(lastProgressMs, lastRateLimitedMs)
                >= (sources.areAllMissing() ? getGraceMs() : GIVE_UP_MS)) {
            downloads.remove(id);
            fetch.reportUnavailable();
            return;
        }
        for (PieceRequest request : buffer.renewRequests(context.getNowUs())) {
            context.hitProbe(TransferProbe.PIECE_REQUESTED_AGAIN);
            context.send(getSource(), TransferMessage.newBuilder().setPieceRequest(request));
        }
    }

    void onDisconnect(int peer) {
        if (peer == getSource()) {
            sendWatches();
        }
    }

    private void selectSource() {
        boolean abandoned =
                downloads.isSuspected(getSource()) || context.getNowMs() - lastTurnProgressMs >= getGraceMs();
        if (abandoned && sources.advance(this::isUsable)) {
            if (appendedByteCount > 0) {
                context.hitProbe(TransferProbe.FETCH_RESUMED_AT_OTHER_SOURCE);
            }
            clearBuffer();
            lastTurnProgressMs = context.getNowMs();
            sendWatches();
        }
    }

    /** A pair of machines can be much slower than either, so a file with a long wait tries a shorter one. */
    private void leaveBusySource() {
        double backlogUs = downloads.estimateBacklogUs(getSource(), 0);
        if (backlogUs < WATCH_INTERVAL_MS * 1000 || !hasPieceToRequest() || sources.nodes.size() == 1) {
            return;
        }
        long missingBytes = byteCount - appendedByteCount;
        if (sources.advance(source -> isUsable(source)
                && sources.getReadableByteCount(source) >= sources.getReadableByteCount(getSource())
                && downloads.estimateBacklogUs(source, missingBytes) < backlogUs / 2)) {

            clearBuffer();
        }
        sendWatches(true);
    }

    void clearBuffer() {
        buffer.clear();
        buffer = new PieceBuffer(downloads.getWindow(getSource()));
    }

    long getUnrequestedByteCount() {
        return Math.min(byteCount, sources.getReadableByteCount(getSource()))
                - appendedByteCount
                - buffer.getByteCount();
    }

    private boolean isUsable(int source) {
        return sources.getReadableByteCount(source) > appendedByteCount && !downloads.isSuspected(source);
    }

    private long getGraceMs() {
        return GRACE_MS + downloads.getWindow(getSource()).getTimeoutMs();
    }

    private void recordProgress() {
        lastProgressMs = context.getNowMs();
        lastTurnProgressMs = lastProgressMs;
    }

    /** The other sources are asked only when the current one stalls or is busy, because each costs a connection. */
    private void sendWatches() {
        sendWatches(downloads.isSuspected(getSource()) || context.getNowMs() - lastProgressMs >= GRACE_MS);
    }

    private void sendWatches(boolean asksAllSources) {
        lastWatchMs = context.getNowMs();
        for (int source : asksAllSources ? sources.nodes : List.of(getSource())) {
            downloads.expectReply(source);
            TableWatch.Builder watch = TableWatch.newBuilder()
                    .setTableId(id)
                    .setSendTimeUs(context.getNowUs())
                    .setSubscribes(source == getSource());
            context.send(source, TransferMessage.newBuilder().setWatch(watch));
        }
    }

    private void onVerdict(IncomingTable.Verdict verdict) {
        if (!downloads.contains(this)) {
            return;
        }
        downloads.remove(id);
        switch (verdict) {
            case INTACT -> fetch.reportFetched(file);
            case WRITE_FAILED -> fetch.reportNoSpace();
            case CORRUPT -> {
                context.hitProbe(TransferProbe.FETCHED_FILE_CORRUPT);
                downloads.countCorruptFile();
                fetch.reportUnavailable();
            }
        }
    }
}
