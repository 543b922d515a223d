package io.shardfence.shard.node;

import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.OwnershipRepair;
import io.shardfence.shard.state.RowPage;
import io.shardfence.shard.state.RowSnapshot;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the rows that an {@link OwnershipRepair} deletes, in one file for each chunk. They are the last copy if the recipient has lost
 * the same move, or has only staged them, so the correction waits until every file is durable.
 */
final class SurplusRowSaver {
    private static final Logger LOG = LoggerFactory.getLogger(SurplusRowSaver.class);
    private static final int PAGE_BYTES = 4 << 20;
    private static final long RETRY_DELAY_MS = 10_000;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final ArrayDeque<UnsavedChunk> unsavedChunks = new ArrayDeque<>();
    private @Nullable RowSnapshot snapshot;
    private Scheduler.@Nullable Cancellable retry;
    private long entryIndex;
    private boolean closed;

    private record UnsavedChunk(String filePrefix, int index, List<Extent> extents) {}

    SurplusRowSaver(ServerContext server, ShardState state, Replica replica) {
        this.server = server;
        this.state = state;
        this.replica = replica;
    }

    /** Returns false to pause applying until the rows that {@code directive} at {@code index} deletes are saved. */
    boolean prepareDirective(long index, Directive directive) {
        if (index != entryIndex && OwnershipRepair.isCorrection(state, directive)) {
            entryIndex = index;
            OwnershipRepair repair = new OwnershipRepair(state, directive);
            for (int chunk : repair.listSurplusChunks()) {
                unsavedChunks.add(
                        new UnsavedChunk("moved", chunk, state.getOwnership().getOwnedExtents(chunk, chunk + 1)));
            }
            for (Extent extent : repair.listOutdatedStagedExtents()) {
                unsavedChunks.add(new UnsavedChunk("staged", extent.start(), List.of(extent)));
            }
            if (!unsavedChunks.isEmpty()) {
                saveNextChunk();
            }
        }
        return unsavedChunks.isEmpty();
    }

    void close() {
        closed = true;
        closeSnapshot();
        if (retry != null) {
            retry.cancel();
        }
        if (!unsavedChunks.isEmpty()) {
            server.savedRows().abortFile(formatFileName());
        }
    }

    private void saveNextChunk() {
        RowSnapshot rows = state.openSnapshot(unsavedChunks.element().extents());
        snapshot = rows;
        rows.readPage(RowCursor.getDefaultInstance(), Integer.MAX_VALUE, PAGE_BYTES, page -> {
            if (page.rows().isEmpty()) {
                endChunk(true);
            } else {
                savePage(rows, page);
            }
        });
    }

    private void savePage(RowSnapshot rows, RowPage page) {
        server.savedRows().appendIrreplaceableRows(formatFileName(), page.rows(), () -> {
            RowCursor next = page.next();
            if (closed) {
                return;
            }
            if (next == null) {
                server.savedRows().finishFile(formatFileName(), this::endChunk);
            } else {
                rows.readPage(next, Integer.MAX_VALUE, PAGE_BYTES, nextPage -> savePage(rows, nextPage));
            }
        });
    }

    private void endChunk(boolean isSaved) {
        closeSnapshot();
        if (closed) {
            return;
        }
        if (!isSaved) {
            LOG.error(
                    "shard={} applies nothing until it has saved {}; free disk space, or move the finished files of saved-rows/ elsewhere",
                    state.getShard(),
                    formatFileName());
            retry = server.env().scheduler().schedule(RETRY_DELAY_MS, this::saveNextChunk);
            return;
        }
        unsavedChunks.remove();
        if (unsavedChunks.isEmpty()) {
            replica.resumeApplying();
        } else {
            saveNextChunk();
        }
    }

    private void closeSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private String formatFileName() {
        int chunk = unsavedChunks.element().index();
        return "%s-%s-%s-shard-%s-entry-%s"
                .formatted(
                        unsavedChunks.element().filePrefix(),
                        Positions.formatHex(state.getSpace().getFirstPosition(chunk)),
                        Positions.formatHex(state.getSpace().getLastPosition(chunk)),
                        state.getShard(),
                        entryIndex);
    }
}
