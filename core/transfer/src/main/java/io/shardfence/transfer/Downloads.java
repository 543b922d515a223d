package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TableStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the inbound rate, the memory and the windows among a node's downloads. Urgent ones and then the oldest go first, so that files finish
 * one after another. The others still get a piece now and then, so that the next node of a chain sees that they are not stuck.
 */
final class Downloads {
    /** Requested and not yet appended: enough for 200 MiB/s at a round trip of 200 ms. */
    static final long MAX_BUFFERED_BYTES = 48 << 20;
    /** No piece is requested while this many wait for the disk. */
    static final int MAX_WRITING_PIECE_COUNT = 8;

    private static final long MAX_TURN_INTERVAL_MS = 200;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    long corruptFileCount;

    private final TransferContext context;
    private final LongConsumer fileListener;
    private final Map<Long, Download> downloads = new LinkedHashMap<>();
    private final Map<Integer, Peer> peers = new LinkedHashMap<>();
    private Scheduler.@Nullable Cancellable grant;
    private Scheduler.@Nullable Cancellable spacingTimer;
    private long writingBytes;
    private long receivedByteCount;

    /** {@code fileListener} receives the id of each file that has been created, has grown or is gone. */
    Downloads(TransferContext context, LongConsumer fileListener) {
        this.context = context;
        this.fileListener = fileListener;
    }

    Fetch addFetch(TableFile table, List<Integer> sources, FetchListener listener) {
        Download download = downloads.get(table.getId());
        if (download == null) {
            download = new Download(context, this, table);
            downloads.put(table.getId(), download);
            context.env().scheduler().defer(download::advance);
        }
        download.setSources(sources);
        return download.addFetch(listener);
    }

    void remove(long id) {
        downloads.remove(id);
        onFileChanged(id);
        requestGrant();
    }

    List<Download> getAll() {
        return List.copyOf(downloads.values());
    }

    long getReceivedByteCount() {
        return receivedByteCount;
    }

    PeerWindow getWindow(int peer) {
        return getPeer(peer).window;
    }

    /** Returns whether {@code peer} has disconnected, or left a message unanswered, since it was last heard. */
    boolean isSuspected(int peer) {
        Peer state = getPeer(peer);
        return context.getNowMs() >= state.replyDeadlineMs;
    }

    void expectReply(int peer) {
        Peer state = getPeer(peer);
        state.replyDeadlineMs =
                Math.min(state.replyDeadlineMs, context.getNowMs() + Download.GRACE_MS + state.window.getTimeoutMs());
    }

    boolean isDiskBehind() {
        return writingBytes
                >= (long) MAX_WRITING_PIECE_COUNT
                        * PeerWindow.alignPieceBytes(context.pacer().getMaxPieceBytes());
    }

    void addWritingBytes(long byteCount) {
        writingBytes += byteCount;
        requestGrant();
    }

    void onFileChanged(long id) {
        fileListener.accept(id);
    }

    void onStatus(int peer, TableStatus status) {
        long nowMs = context.getNowMs();
        getPeer(peer).replyDeadlineMs = NOT_WAITING;
        Download download = downloads.get(status.getTableId());
        if (download != null) {
            if (status.hasEchoTimeMs() && isPlausibleSendTime(status.getEchoTimeMs())) {
                getWindow(peer).recordRoundTrip(nowMs - status.getEchoTimeMs(), nowMs);
            }
            download.onStatus(peer, status.getReadableByteCount());
            requestGrant();
        }
    }

    void onPiece(int peer, TablePiece piece) {
        getPeer(peer).replyDeadlineMs = NOT_WAITING;
        context.pacer().budget.onSourceBudget(piece.getDelayBudgetMs(), context.getNowMs());
        receivedByteCount += piece.getData().size();
        Download download = downloads.get(piece.getRequest().getTableId());
        if (download != null) {
            long sendTimeMs = piece.getRequest().getSendTimeMs();
            if (isPlausibleSendTime(sendTimeMs)) {
                getWindow(peer).onPiece(piece, context.pacer().getDelayBudgetMs(), context.getNowMs());
            }
            download.onPiece(peer, piece);
            requestGrant();
        }
    }

    void onDisconnect(int peer) {
        Peer state = peers.get(peer);
        if (state != null) {
            state.replyDeadlineMs = context.getNowMs();
            downloads.values().forEach(Download::selectSource);
            requestGrant();
        }
    }

    void onTick() {
        getAll().forEach(Download::onTick);
        requestGrant();
    }

    /** A reply may answer an earlier process, whose clock had another origin. */
    private boolean isPlausibleSendTime(long sendTimeMs) {
        long ageMs = context.getNowMs() - sendTimeMs;
        return ageMs >= 0 && ageMs < Download.GIVE_UP_MS;
    }

    /** Returns whether the window of {@code peer} admits a piece now. If only time is lacking, the requests resume later. */
    boolean admitPiece(int peer) {
        PeerWindow window = getWindow(peer);
        if (!window.hasRoom()) {
            return false;
        }
        long delayMs = window.getSpacingDelayMs(context.getNowMs());
        if (delayMs > 0 && spacingTimer == null) {
            spacingTimer = context.env().scheduler().schedule(delayMs, () -> {
                spacingTimer = null;
                requestGrant();
            });
        }
        return delayMs == 0;
    }

    private void requestGrant() {
        if (grant == null && findNextDownload() != null) {
            grant = context.pacer().acquire(Direction.INBOUND, 0, this::requestPiece);
        }
    }

    private void requestPiece() {
        grant = null;
        Download download = findNextDownload();
        if (download != null) {
            Pacer pacer = context.pacer();
            int maxBytes = PeerWindow.alignPieceBytes(pacer.getMaxPieceBytes());
            pacer.charge(
                    Direction.INBOUND,
                    download.requestPiece(Math.min(maxBytes, context.files().getMaxPieceBytes())));
            requestGrant();
        }
    }

    private @Nullable Download findNextDownload() {
        long bufferedBytes = 0;
        long overdueMs = context.getNowMs() - MAX_TURN_INTERVAL_MS;
        Download next = null;
        for (Download download : downloads.values()) {
            bufferedBytes += download.getBufferedByteCount();
            boolean precedes = next == null
                    || download.getLastRequestMs() < Math.min(overdueMs, next.getLastRequestMs())
                    || (download.isUrgent() && !next.isUrgent() && next.getLastRequestMs() >= overdueMs);
            if (precedes && download.canRequestPiece()) {
                next = download;
            }
        }
        return bufferedBytes >= MAX_BUFFERED_BYTES || isDiskBehind() ? null : next;
    }

    private Peer getPeer(int peer) {
        return peers.computeIfAbsent(peer, unused -> new Peer());
    }

    private static final class Peer {
        final PeerWindow window = new PeerWindow();
        long replyDeadlineMs = NOT_WAITING;
    }
}
