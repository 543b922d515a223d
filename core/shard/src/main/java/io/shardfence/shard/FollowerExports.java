package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.raft.RaftHost;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The table files that a donor's follower exports for its leader's {@link ExportDelegator}. */
final class FollowerExports {
    /** An export is deleted this long after the last request for it. */
    private static final long LEASE_MS = 3_000;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final Long2ObjectLinkedOpenHashMap<Export> exports = new Long2ObjectLinkedOpenHashMap<>();

    /** The least index that a waiting export needs applied. */
    private long awaitedIndex = Long.MAX_VALUE;

    FollowerExports(ServerContext server, ShardState state, Replica replica) {
        this.server = server;
        this.state = state;
        this.replica = replica;
    }

    void onRequest(int peer, ExportRequest request, long appliedIndex) {
        Export export = exports.get(request.getExportId());
        if (request.getReleased()) {
            if (export != null) {
                deleteExport(export);
            }
        } else if (export != null) {
            export.expiryTimeMs = server.getNowMs() + LEASE_MS;
            if (export.source != null) {
                sendReply(export, false);
            }
        } else if (request.hasFrom()) {
            addExport(new Export(peer, request, server.getNowMs() + LEASE_MS));
            startExports(appliedIndex);
        }
    }

    /** Starts the exports for which the state is now as recent as the leader's was. */
    void startExports(long appliedIndex) {
        if (appliedIndex < awaitedIndex) {
            return;
        }
        awaitedIndex = Long.MAX_VALUE;
        for (Export export : List.copyOf(exports.values())) {
            if (appliedIndex < export.request.getAppliedIndex()) {
                awaitedIndex = Math.min(awaitedIndex, export.request.getAppliedIndex());
            } else if (export.source == null) {
                startExport(export);
            }
        }
    }

    void deleteExpired(long nowMs) {
        if (!exports.isEmpty()) {
            List.copyOf(exports.values()).stream()
                    .filter(export -> nowMs >= export.expiryTimeMs || !CopySenders.needsSender(findCopy(export)))
                    .forEach(this::deleteExport);
        }
    }

    void deleteAll() {
        deleteExpired(Long.MAX_VALUE);
    }

    private void addExport(Export export) {
        if (server.copyScheduler().reserveFollowerExport()) {
            exports.put(export.request.getExportId(), export);
            awaitedIndex = Math.min(awaitedIndex, export.request.getAppliedIndex());
        } else {
            sendReply(export, true);
        }
    }

    private @Nullable Copy findCopy(Export export) {
        return state.getCopies().findById(export.request.getCopyId());
    }

    private void startExport(Export export) {
        Copy copy = findCopy(export);
        if (!CopySenders.needsSender(copy) || replica.getAppliedLeadershipId() != export.request.getLeadershipId()) {
            endBuild(export, null);
            return;
        }
        int recipient = Objects.requireNonNull(copy).getDirective().getRecipient();
        export.source = new CopySource(state, copy, RaftHost.getGroupPrefix(recipient), 0);
        export.source.buildBatch(
                export.request.getFrom(), export.request.getMaxBytes(), batch -> endBuild(export, batch));
    }

    private void endBuild(Export export, @Nullable CopyBatch batch) {
        export.batch = batch;
        sendReply(export, batch == null);
        if (batch == null) {
            deleteExport(export);
        }
    }

    private void sendReply(Export export, boolean refused) {
        ExportReply.Builder reply = ExportReply.newBuilder()
                .setShard(state.getShard())
                .setExportId(export.request.getExportId())
                .setRefused(refused);
        if (export.batch != null) {
            reply.setBatch(export.batch);
        }
        server.send(export.peer, Lane.DATA, Envelope.newBuilder().setExportReply(reply));
    }

    private void deleteExport(Export export) {
        exports.remove(export.request.getExportId());
        server.copyScheduler().releaseFollowerExport();
        if (export.source != null) {
            export.source.cancelBuild();
        }
        if (export.batch != null && export.batch.hasTable()) {
            server.tableFiles().deleteExport(export.batch.getTable().getId());
        }
    }

    private static final class Export {
        final int peer;
        final ExportRequest request;
        long expiryTimeMs;

        @Nullable
        CopySource source;

        @Nullable
        CopyBatch batch;

        Export(int peer, ExportRequest request, long expiryTimeMs) {
            this.peer = peer;
            this.request = request;
            this.expiryTimeMs = expiryTimeMs;
        }
    }
}
