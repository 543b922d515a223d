package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.protocol.wire.TablePiece;
import io.shardfence.protocol.wire.TableStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares the inbound rate, the memory and the windows among a node's downloads. Those of a higher priority go first, and
 * then the oldest, so that files finish one after another. The others still get a piece now and then, so that the next
 * node of a chain sees that they are not stuck.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // Only the transfer thread writes the counters.
final class Downloads {
    /** No piece is requested while this many wait for the disk. */
    static final int MAX_WRITING_PIECE_COUNT = 8;

    /** Requested and not yet appended: enough for 200 MiB/s at a round trip of 200 ms. */
    private static final long MAX_BUFFERED_BYTES = 48 << 20;

    /** Under the operator's rate, pieces are small enough to arrive this often. */
    private static final int MIN_PIECES_PER_SECOND = 50;

    volatile long corruptFileCount;
    volatile long receivedByteCount;

    private final TransferContext context;
    private final ProcessorProbe processor;
    private final LongConsumer fileListener;
    private final DeferredTask requestTask;
    private final Map<Long, Download> downloads = new LinkedHashMap<>();
    private final Map<Integer, Peer> peers = new LinkedHashMap<>();
    private int writingPieceCount;
    private long inboundTicket;
    private long timerDueMs = Long.MIN_VALUE;

    /** {@code fileListener} receives the id of each file that has grown. */
    Downloads(TransferContext context, ProcessorProbe processor, LongConsumer fileListener) {
        this.processor = processor;
        this.context = context;
        this.fileListener = fileListener;
        requestTask = new DeferredTask(context.getScheduler(), this::requestPieces);
    }

    void add(Download download) {
        if (downloads.putIfAbsent(download.id, download) != null) {
            throw new IllegalStateException(
                    "table file " + Long.toHexString(download.id) + " is already being fetched");
        }
        download.start();
    }

    void remove(long id) {
        Download download = downloads.remove(id);
        if (download != null) {
            download.clearBuffer();
            requestTask.request();
        }
    }

    void countCorruptFile() {
        corruptFileCount++;
    }

    boolean contains(Download download) {
        return download.equals(downloads.get(download.id));
    }

    List<Download> getAll() {
        return List.copyOf(downloads.values());
    }

    PeerWindow getWindow(int peer) {
        return getPeer(peer).window;
    }

    /** Returns how long {@code source} needs for the bytes that wait for its window, and {@code extraBytes}. */
    double estimateBacklogUs(int source, long extraBytes) {
        long byteCount = downloads.values().stream()
                .filter(download -> download.getSource() == source && download.hasPieceToRequest())
                .mapToLong(Download::getUnrequestedByteCount)
                .sum();
        return getWindow(source).estimateDurationUs(byteCount + extraBytes);
    }

    int getMaxPieceBytes() {
        return (int) Math.min(
                context.files().getMaxPieceBytes(),
                Math.ceil(context.pacer().inbound.getRate() / MIN_PIECES_PER_SECOND));
    }

    /** Returns whether {@code peer} has disconnected, or left a message unanswered, since it was last heard. */
    boolean isSuspected(int peer) {
        return context.getNowMs() >= getPeer(peer).replyDeadlineMs;
    }

    boolean isRateLimited(int peer) {
        return getPeer(peer).rateLimited;
    }

    void expectReply(int peer) {
        Peer state = getPeer(peer);
        state.replyDeadlineMs =
                Math.min(state.replyDeadlineMs, context.getNowMs() + Download.GRACE_MS + state.window.getTimeoutMs());
    }

    /** Returns what keeps the bytes that {@code source} has from arriving faster. */
    Fetch.WaitReason findLimit(int source) {
        if (writingPieceCount >= MAX_WRITING_PIECE_COUNT / 2) {
            return Fetch.WaitReason.DISK;
        } else if (context.pacer().inbound.isDelaying() || isRateLimited(source)) {
            return Fetch.WaitReason.OPERATOR_RATE;
        } else if (getPeer(source).holdsRequests) {
            return Fetch.WaitReason.SOURCE;
        }
        return processor.isStarved() ? Fetch.WaitReason.PROCESSOR : Fetch.WaitReason.NETWORK;
    }

    void appendPiece(IncomingTable file, ByteString piece) {
        writingPieceCount++;
        file.append(
                piece,
                () -> context.thread().execute(() -> {
                    writingPieceCount--;
                    requestTask.request();
                }));
        fileListener.accept(file.getTable().getId());
    }

    void onStatus(int peer, TableStatus status) {
        long nowUs = context.getNowUs();
        Peer state = getPeer(peer);
        state.replyDeadlineMs = Long.MAX_VALUE;
        state.rateLimited = status.getRateLimited();
        Download download = downloads.get(status.getTableId());
        if (download != null) {
            if (status.hasEchoTimeUs() && isPlausibleSendTime(status.getEchoTimeUs())) {
                getWindow(peer).recordRoundTrip(nowUs - status.getEchoTimeUs(), nowUs);
            }
            download.onStatus(peer, status.getReadableByteCount());
            requestTask.request();
        }
    }

    void onPiece(int peer, TablePiece piece) {
        Peer state = getPeer(peer);
        state.replyDeadlineMs = Long.MAX_VALUE;
        receivedByteCount += piece.getData().size();
        Download download = downloads.get(piece.getRequest().getTableId());
        if (download != null) {
            long sendTimeUs = piece.getRequest().getSendTimeUs();
            if (isPlausibleSendTime(sendTimeUs)) {
                long nowUs = context.getNowUs();
                state.holdsRequests = piece.getHoldTimeUs() > (nowUs - sendTimeUs) / 2;
                state.window.onPiece(
                        piece,
                        context.pacer().getBudgetUs(),
                        processor.getMeanDelayUs() + piece.getSchedulingDelayUs(),
                        nowUs);
            }
            download.onPiece(peer, piece);
            requestTask.request();
        }
    }

    void onDisconnect(int peer) {
        Peer state = peers.get(peer);
        if (state != null && !isSuspected(peer)) {
            state.replyDeadlineMs = context.getNowMs();
            downloads.values().forEach(download -> download.onDisconnect(peer));
        }
    }

    void onTick() {
        if (!downloads.isEmpty()) {
            getAll().forEach(Download::onTick);
            requestTask.request();
        }
    }

    /** A reply may answer an earlier process, whose clock had another origin. */
    private boolean isPlausibleSendTime(long sendTimeUs) {
        long ageUs = context.getNowUs() - sendTimeUs;
        return ageUs >= 0 && ageUs < Download.GIVE_UP_MS * 1000;
    }

    private void requestPieces() {
        TokenBucket inbound = context.pacer().inbound;
        for (Download download;
                (download = findNextDownload()) != null
                        && (download.isBursting() || checkDue((inbound.getDelayUs(inboundTicket) + 999) / 1000)); ) {
            int byteCount = download.requestPiece();
            inboundTicket = inbound.charge(byteCount) + byteCount;
        }
    }

    private @Nullable Download findNextDownload() {
        long bufferedBytes = 0;
        long overdueMs = context.getNowMs() - Download.WATCH_INTERVAL_MS;
        Download next = null;
        for (Download download : downloads.values()) {
            bufferedBytes += download.getBufferedByteCount();
            boolean precedes = next == null
                    || download.isBursting()
                    || download.getLastRequestMs() < Math.min(overdueMs, next.getLastRequestMs())
                    || (download.priority > next.priority && next.getLastRequestMs() >= overdueMs);
            if (precedes && (next == null || !next.isBursting()) && download.hasPieceToRequest()) {
                PeerWindow window = getWindow(download.getSource());
                // The requests that fill the window may wait at the source until the burst is paid for.
                boolean hasRoom = window.hasRoom() || (download.isBursting() && download.getBufferedByteCount() == 0);
                next = hasRoom && checkDue(window.getSpacingDelayMs(context.getNowUs())) ? download : next;
            }
        }
        return bufferedBytes >= MAX_BUFFERED_BYTES || writingPieceCount >= MAX_WRITING_PIECE_COUNT ? null : next;
    }

    /** Returns whether {@code delayMs} is 0. Otherwise the requests resume after it. */
    private boolean checkDue(long delayMs) {
        long nowMs = context.getNowMs();
        if (delayMs > 0 && (timerDueMs <= nowMs || nowMs + delayMs < timerDueMs)) {
            timerDueMs = nowMs + delayMs;
            context.getScheduler().schedule(delayMs, requestTask::request);
        }
        return delayMs == 0;
    }

    private Peer getPeer(int peer) {
        return peers.computeIfAbsent(peer, unused -> new Peer());
    }

    private static final class Peer {
        final PeerWindow window = new PeerWindow();
        long replyDeadlineMs = Long.MAX_VALUE;

        /** Whether the last piece waited longer at the peer than on the way. */
        boolean holdsRequests;

        /** Whether the operator's rate limit delayed the peer's pieces at its last status. */
        boolean rateLimited;
    }
}
