package io.shardfence.transfer;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.TableLabel;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TableStatus;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the inbound rate, the memory and the windows among a node's downloads. They take turns, so that every relayed
 * file keeps growing, and the next node of its chain can tell a slow relay from a stuck one.
 */
final class Downloads {
    /** Requested and not yet appended: enough for 200 MiB/s at a round trip of 200 ms. */
    static final long MAX_BUFFERED_BYTES = 48 << 20;
    /** No piece is requested while this much waits for the disk. */
    static final long MAX_WRITING_BYTES = 4 << 20;

    /** At a low rate, pieces are small enough for this many each second. */
    private static final int MIN_PIECES_PER_SECOND = 50;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    long corruptFileCount;

    private final TransferContext context;
    private final LongConsumer fileListener;
    private final Map<Long, Download> downloads = new LinkedHashMap<>();
    private final ArrayDeque<Download> turns = new ArrayDeque<>();
    private final Map<Integer, Peer> peers = new LinkedHashMap<>();
    private Scheduler.@Nullable Cancellable grant;
    private long writingBytes;
    private long receivedByteCount;

    /** {@code fileListener} receives the id of each file that has been created, has grown or is gone. */
    Downloads(TransferContext context, LongConsumer fileListener) {
        this.context = context;
        this.fileListener = fileListener;
    }

    Fetch addFetch(TableFile table, @Nullable TableLabel label, List<Integer> sources, FetchListener listener) {
        Download download = downloads.get(table.getId());
        if (download == null) {
            download = new Download(context, this, table);
            downloads.put(table.getId(), download);
            turns.add(download);
            context.env().scheduler().defer(download::advance);
        }
        download.setSources(sources);
        return download.addFetch(label, listener);
    }

    void remove(long id) {
        turns.remove(downloads.remove(id));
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
        return writingBytes >= MAX_WRITING_BYTES;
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
        receivedByteCount += piece.getData().size();
        Download download = downloads.get(piece.getRequest().getTableId());
        if (download != null) {
            long sendTimeMs = piece.getRequest().getSendTimeMs();
            if (isPlausibleSendTime(sendTimeMs)) {
                int budgetMs = Pacer.getSmallerBudgetMs(context.pacer().getDelayBudgetMs(), piece.getDelayBudgetMs());
                getWindow(peer).onPiece(sendTimeMs, piece.getHoldTimeMs(), budgetMs, context.getNowMs());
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

    private void requestGrant() {
        if (grant == null && findNextDownload() != null) {
            grant = context.pacer().acquire(Direction.INBOUND, 0, this::requestPiece);
        }
    }

    private void requestPiece() {
        grant = null;
        Download download = findNextDownload();
        if (download != null) {
            turns.add(turns.remove());
            Pacer pacer = context.pacer();
            int maxBytes = PeerWindow.alignPieceBytes(pacer.getRate(Direction.INBOUND) / MIN_PIECES_PER_SECOND);
            pacer.charge(Direction.INBOUND, download.requestPiece(maxBytes));
            requestGrant();
        }
    }

    /** Rotates the first download that can request a piece to the head of the turns. */
    private @Nullable Download findNextDownload() {
        long bufferedBytes = 0;
        for (Download download : turns) {
            bufferedBytes += download.getBufferedByteCount();
        }
        if (bufferedBytes >= MAX_BUFFERED_BYTES || isDiskBehind()) {
            return null;
        }
        for (int count = turns.size(); count > 0; count--) {
            if (turns.element().canRequestPiece()) {
                return turns.element();
            }
            turns.add(turns.remove());
        }
        return null;
    }

    private Peer getPeer(int peer) {
        return peers.computeIfAbsent(peer, unused -> new Peer());
    }

    private static final class Peer {
        final PeerWindow window = new PeerWindow();
        long replyDeadlineMs = NOT_WAITING;
    }
}
