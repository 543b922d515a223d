package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.PieceRequest;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TableWatch;
import io.shardfence.protocol.wire.TransferMessage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Obtains one file for its fetches: receives and verifies it. It requests only bytes that the source is known to
 * have, so no request occupies a window while it waits for another transfer, and chains cannot deadlock.
 */
final class Download {
    /** A source keeps its turn for this long without progress, plus a timeout, because a chain starts concurrently. */
    static final long GRACE_MS = 600;

    static final long GIVE_UP_MS = 10_000;

    private static final long WATCH_INTERVAL_MS = 250;

    private enum Phase {
        NEW,
        RECEIVING,
        VERIFYING,
        ENDED
    }

    private final TransferContext context;
    private final Downloads downloads;
    private final TableFiles files;
    private final TableFile table;
    private final long id;
    private final List<Fetch> fetches = new ArrayList<>();
    private final SourceSelector sources = new SourceSelector();
    /** The sources of the bytes appended so far. */
    private final Set<Integer> suppliers = new LinkedHashSet<>();

    private @Nullable PieceBuffer buffer;
    private Phase phase = Phase.NEW;
    private boolean urgent;
    private long appendedByteCount;
    private long lastWatchMs;
    private long lastRequestMs = Long.MIN_VALUE;
    /** The last time at which the current source was chosen, supplied a piece, or was not the cause of the wait. */
    private long lastTurnProgressMs;
    /** The same for any source. */
    private long lastProgressMs;

    Download(TransferContext context, Downloads downloads, TableFile table) {
        this.context = context;
        this.downloads = downloads;
        this.table = table;
        files = context.files();
        id = table.getId();
    }

    Fetch addFetch(FetchListener listener) {
        Fetch fetch = new Fetch(this, listener);
        fetches.add(fetch);
        return fetch;
    }

    void removeFetch(Fetch fetch) {
        if (fetches.remove(fetch) && fetches.isEmpty()) {
            end();
        }
    }

    void setSources(List<Integer> nodes) {
        int previous = sources.getCurrent();
        sources.setSources(
                nodes.stream().filter(node -> node != context.env().nodeId()).toList());
        if (sources.getCurrent() != previous) {
            beginTurn();
        }
        if (phase == Phase.RECEIVING) {
            sendWatches();
        }
    }

    boolean isUrgent() {
        return urgent;
    }

    void setUrgent() {
        urgent = true;
    }

    long getReceivedByteCount() {
        return Math.max(appendedByteCount, files.getReadableByteCount(id));
    }

    Fetch.WaitReason getWaitReason() {
        if (phase != Phase.RECEIVING || appendedByteCount == table.getByteCount() || downloads.isDiskBehind()) {
            return Fetch.WaitReason.DISK;
        }
        return switch (context.pacer().getLimit(Direction.INBOUND)) {
            case USER_LATENCY -> Fetch.WaitReason.USER_LATENCY;
            case OPERATOR_RATE -> Fetch.WaitReason.OPERATOR_RATE;
            case NONE -> isUsable(sources.getCurrent()) ? Fetch.WaitReason.NETWORK : Fetch.WaitReason.SOURCE;
        };
    }

    /** Takes the next step that the file's state requires. */
    void advance() {
        if (phase == Phase.ENDED) {
            return;
        }
        if (files.has(id)) {
            finish(FetchListener::onFetched);
        } else if (files.isStored(id)) {
            verifyFile();
        } else {
            beginReceiving();
        }
    }

    /** Returns whether {@link #requestPiece} may be called. */
    boolean canRequestPiece() {
        int source = sources.getCurrent();
        return phase == Phase.RECEIVING
                && getRequestedByteCount() < Math.min(table.getByteCount(), sources.getReadableByteCount(source))
                && downloads.admitPiece(source);
    }

    /** Requests up to {@code maxBytes}, and returns how many. */
    int requestPiece(int maxBytes) {
        int source = sources.getCurrent();
        PeerWindow window = downloads.getWindow(source);
        long offset = getRequestedByteCount();
        long availableBytes = Math.min(table.getByteCount(), sources.getReadableByteCount(source)) - offset;
        PieceRequest request = PieceRequest.newBuilder()
                .setTableId(id)
                .setOffset(offset)
                .setByteCount((int) Math.min(availableBytes, Math.min(maxBytes, window.getPieceBytes())))
                .setSendTimeMs(context.getNowMs())
                .setUrgent(urgent)
                .build();
        if (urgent) {
            context.pacer().recordUrgentWork();
        }
        if (buffer == null) {
            buffer = new PieceBuffer(window);
        }
        buffer.addRequest(request);
        window.onRequest(request);
        lastRequestMs = request.getSendTimeMs();
        context.send(source, TransferMessage.newBuilder().setPieceRequest(request));
        return request.getByteCount();
    }

    long getLastRequestMs() {
        return lastRequestMs;
    }

    long getBufferedByteCount() {
        return buffer == null ? 0 : buffer.getByteCount();
    }

    void onStatus(int peer, long readableByteCount) {
        boolean lostFile = readableByteCount < 0 && sources.getReadableByteCount(peer) >= 0;
        sources.onStatus(peer, readableByteCount);
        if (lostFile && peer == sources.getCurrent()) {
            clearBuffer();
        }
        selectSource();
    }

    void onPiece(int peer, TablePiece piece) {
        PieceBuffer pieces = buffer;
        if (pieces == null
                || peer != sources.getCurrent()
                || !pieces.addPiece(piece.getRequest().getOffset(), piece.getData())
                || !checkFileExists()) {
            return;
        }
        recordProgress();
        for (ByteString data; (data = pieces.takePiece(appendedByteCount)) != null; ) {
            int byteCount = data.size();
            suppliers.add(peer);
            appendedByteCount += byteCount;
            downloads.addWritingBytes(byteCount);
            files.append(id, data, written -> onAppended(byteCount, written));
        }
    }

    void onTick() {
        if (phase != Phase.RECEIVING || !checkFileExists()) {
            return;
        }
        long nowMs = context.getNowMs();
        if (appendedByteCount == table.getByteCount()
                || (getBufferedByteCount() == 0 && isUsable(sources.getCurrent()))) {
            recordProgress();
        }
        if (nowMs - lastWatchMs >= WATCH_INTERVAL_MS) {
            sendWatches();
        }
        selectSource();
        if (nowMs - lastProgressMs >= (sources.areAllMissingOrCorrupt() ? getGraceMs() : GIVE_UP_MS)) {
            context.hitProbe(TransferProbe.FETCH_UNAVAILABLE);
            finish(FetchListener::onUnavailable);
        } else if (buffer != null) {
            for (PieceRequest request : buffer.renewRequests(nowMs)) {
                context.hitProbe(TransferProbe.PIECE_REQUESTED_AGAIN);
                context.send(sources.getCurrent(), TransferMessage.newBuilder().setPieceRequest(request));
            }
        }
    }

    void selectSource() {
        int source = sources.getCurrent();
        boolean abandoned = sources.isCorrupt(source)
                || downloads.isSuspected(source)
                || context.getNowMs() - lastTurnProgressMs >= getGraceMs();
        if (phase == Phase.RECEIVING && abandoned && sources.advance(this::isUsable)) {
            if (appendedByteCount > 0) {
                context.hitProbe(TransferProbe.FETCH_RESUMED_AT_OTHER_SOURCE);
            }
            beginTurn();
        }
    }

    private boolean isUsable(int source) {
        return sources.getReadableByteCount(source) > appendedByteCount && !downloads.isSuspected(source);
    }

    private long getGraceMs() {
        return GRACE_MS + downloads.getWindow(sources.getCurrent()).getTimeoutMs();
    }

    private long getRequestedByteCount() {
        return appendedByteCount + getBufferedByteCount();
    }

    private void beginReceiving() {
        if (!files.create(table, true)) {
            finishWithoutSpace();
            return;
        }
        phase = Phase.RECEIVING;
        appendedByteCount = 0;
        suppliers.clear();
        recordProgress();
        sendWatches();
        selectSource();
        downloads.onFileChanged(id);
    }

    private void beginTurn() {
        clearBuffer();
        lastTurnProgressMs = context.getNowMs();
    }

    private void recordProgress() {
        lastProgressMs = context.getNowMs();
        lastTurnProgressMs = lastProgressMs;
    }

    private void sendWatches() {
        lastWatchMs = context.getNowMs();
        TableWatch watch = TableWatch.newBuilder()
                .setTableId(id)
                .setSendTimeMs(lastWatchMs)
                .build();
        for (int source : sources.getSources()) {
            downloads.expectReply(source);
            context.send(source, TransferMessage.newBuilder().setWatch(watch));
        }
    }

    /** Ends the download if its file was deleted, by its owner or after a failed read. */
    private boolean checkFileExists() {
        boolean exists = files.getReadableByteCount(id) >= 0;
        if (!exists) {
            finish(FetchListener::onUnavailable);
        }
        return exists;
    }

    private void onAppended(int byteCount, boolean written) {
        downloads.addWritingBytes(-byteCount);
        if (phase != Phase.RECEIVING) {
            return;
        }
        downloads.onFileChanged(id);
        if (!written) {
            finishWithoutSpace();
        } else if (files.isStored(id)) {
            verifyFile();
        }
    }

    private void verifyFile() {
        phase = Phase.VERIFYING;
        files.verify(id, valid -> {
            if (!valid && phase != Phase.ENDED) {
                blameSuppliers();
            }
            advance();
        });
    }

    /** With several suppliers the faulty one is unknown, and the next attempt or their own verification finds it. */
    private void blameSuppliers() {
        context.hitProbe(TransferProbe.FETCHED_FILE_CORRUPT);
        downloads.corruptFileCount++;
        for (int supplier : suppliers) {
            context.send(supplier, TransferMessage.newBuilder().setCorruptTableId(id));
            if (suppliers.size() == 1) {
                sources.markCorrupt(supplier);
            }
        }
    }

    private void finishWithoutSpace() {
        context.hitProbe(TransferProbe.FETCH_WITHOUT_SPACE);
        finish(FetchListener::onNoSpace);
    }

    /** A listener may cancel the other fetches, or begin a new download of the file. */
    private void finish(Consumer<FetchListener> outcome) {
        end();
        while (!fetches.isEmpty()) {
            outcome.accept(fetches.remove(0).listener);
        }
    }

    private void end() {
        if (phase == Phase.ENDED) {
            return;
        }
        if ((phase == Phase.RECEIVING || phase == Phase.VERIFYING) && !files.has(id)) {
            files.deleteTemporary(id);
        }
        phase = Phase.ENDED;
        clearBuffer();
        downloads.remove(id);
    }

    private void clearBuffer() {
        if (buffer != null) {
            buffer.clear();
            buffer = null;
        }
    }
}
