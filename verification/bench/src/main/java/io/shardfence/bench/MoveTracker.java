package io.shardfence.bench;

import io.shardfence.checker.History;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.MoveSummary;
import io.shardfence.protocol.wire.MovesQuery;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Polls the moves in flight, so that writes can target them and commands can wait for a full set. */
final class MoveTracker {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration LARGE_CHUNK_POLL_INTERVAL = Duration.ofMillis(200);
    private static final long RECORD_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private final ChunkSpace chunks;
    private volatile List<MoveSummary> moves = List.of();

    MoveTracker(ChunkSpace chunks) {
        this.chunks = chunks;
    }

    /** Polls until interrupted. All loaders together poll at the rate of one, to spare the coordinator. */
    void runPolling(ControlConnection connection, History history, LoaderShare share, boolean hasLargeChunks) {
        AdminRequest request = AdminRequest.newBuilder()
                .setMoves(MovesQuery.getDefaultInstance())
                .build();
        Duration interval = (hasLargeChunks ? LARGE_CHUNK_POLL_INTERVAL : POLL_INTERVAL).multipliedBy(share.count());
        for (long nextRecordNs = 0; ; RunClock.sleepFor(interval)) {
            AdminReply reply = connection.sendRequest(request);
            if (!reply.hasMoves()) {
                continue;
            }
            moves = reply.getMoves().getMovesList();
            if (RunClock.getNowNs() >= nextRecordNs) {
                history.recordMoves(
                        RunClock.getNowNs(),
                        moves.stream().map(MoveSummary::getId).toList());
                nextRecordNs = RunClock.getNowNs() + RECORD_INTERVAL_NS;
            }
        }
    }

    int getMoveCount() {
        return moves.size();
    }

    /** Returns a chunk between the first and last of a random move, or any chunk if nothing is moving. */
    int chooseChunk(SplittableRandom random) {
        List<MoveSummary> current = moves;
        if (current.isEmpty()) {
            return random.nextInt(chunks.chunkCount());
        }
        MoveSummary move = current.get(random.nextInt(current.size()));
        return random.nextInt(chunks.getChunk(move.getStart()), chunks.getChunk(move.getEnd()) + 1);
    }
}
