package io.shardfence.shard.copy;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.raft.Replica;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The batches that a donor's follower exports or digests for its leader's {@link ExportDelegator}, and its answers to a {@link FreezeConfirmation}. */
public final class FollowerExports {
    /** An export is deleted this long after its entry, or after the last request for it. */
    private static final long LEASE_MS = 3_000;

    /** Bounds the reads that a follower starts while it applies a backlog of steps which the leader has given up. */
    private static final int MAX_READ_COUNT = 1_024;

    private static final int MAX_HASH_REQUEST_COUNT = 1_024;

    private final CopyContext server;
    private final ShardState state;
    private final Replica replica;
    private final IntSupplier ownOrigin;
    private final Long2ObjectLinkedOpenHashMap<Export> exports = new Long2ObjectLinkedOpenHashMap<>();
    /** The index that this replica must apply before it answers a {@link FreezeConfirmation}, by copy id. */
    private final Map<Long, Long> hashRequests = new TreeMap<>();

    private int readCount;

    public FollowerExports(CopyContext server, ShardState state, Replica replica, IntSupplier ownOrigin) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.ownOrigin = ownOrigin;
    }

    /** Must run while the step's entry is applied, so that both of its replicas read the same state. */
    public void applyStep(ExportStep step) {
        int ownNode = server.env().nodeId();
        boolean isExporter = step.getExporterNode() == ownNode;
        if (step.getLeaderNode() == ownNode
                || step.getLeaderNode() != replica.getLeader()
                || (!isExporter && step.getConfirmerNode() != ownNode)) {
            return;
        }
        Copy copy = state.getCopies().findById(step.getCopyId());
        if (!CopySenders.needsSender(copy)
                || readCount == MAX_READ_COUNT
                || (isExporter && !server.copyScheduler().reserveFollowerExport())) {
            sendReply(step, ExportReply.newBuilder().setRefused(true));
            return;
        }
        int recipient = Objects.requireNonNull(copy).getDirective().getRecipient();
        Export export = new Export(
                step,
                isExporter,
                new CopySource(state, copy, RaftHost.getGroupPrefix(recipient), 0),
                server.getNowMs() + LEASE_MS);
        exports.put(step.getExportId(), export);
        readCount++;
        export.source.readStep(step, isExporter, batch -> endRead(export, batch));
    }

    /** Must follow each applied entry, which has {@code appliedIndex}. */
    public void answerHashRequests(long appliedIndex) {
        if (!hashRequests.isEmpty()) {
            hashRequests.forEach((copyId, index) -> {
                if (index <= appliedIndex) {
                    sendChangeHash(copyId);
                }
            });
            hashRequests.values().removeIf(index -> index <= appliedIndex);
        }
    }

    public void onRequest(ExportRequest request) {
        if (request.getHashedCopyId() != 0) {
            onHashRequest(request.getHashedCopyId(), request.getIndex());
            return;
        }
        Export export = exports.get(request.getExportId());
        if (export == null) {
            replica.expediteApply(request.getIndex());
        } else if (request.getReleased()) {
            deleteExport(export);
        } else {
            export.expiryTimeMs = server.getNowMs() + LEASE_MS;
            sendState(export);
        }
    }

    public void deleteExpired(long nowMs) {
        if (!exports.isEmpty()) {
            exports.values().stream()
                    .filter(export -> nowMs >= export.expiryTimeMs
                            || !CopySenders.needsSender(state.getCopies().findById(export.step.getCopyId())))
                    .toList()
                    .forEach(this::deleteExport);
        }
    }

    public void deleteAll() {
        deleteExpired(Long.MAX_VALUE);
    }

    private void onHashRequest(long copyId, long index) {
        if (index <= replica.getAppliedIndex()) {
            sendChangeHash(copyId);
        } else {
            // The leader repeats a request that is dropped.
            if (hashRequests.size() < MAX_HASH_REQUEST_COUNT) {
                hashRequests.put(copyId, index);
            }
            replica.expediteApply(index);
        }
    }

    private void sendChangeHash(long copyId) {
        Copy copy = state.getCopies().findById(copyId);
        if (copy != null && replica.getLeader() != 0 && !replica.isLeader()) {
            server.send(
                    replica.getLeader(),
                    Lane.DATA,
                    Envelope.newBuilder()
                            .setExportReply(ExportReply.newBuilder()
                                    .setShard(state.getShard())
                                    .setHashedCopyId(copyId)
                                    .setChangeHash(copy.getChangeHash())
                                    .setOriginNode(ownOrigin.getAsInt())));
        }
    }

    private void endRead(Export export, @Nullable CopyBatch batch) {
        if (batch == null) {
            sendReply(export.step, ExportReply.newBuilder().setRefused(true));
            deleteExport(export);
        } else {
            readCount--;
            export.batch = batch;
            sendState(export);
        }
    }

    private void sendState(Export export) {
        ExportReply.Builder reply = ExportReply.newBuilder();
        sendReply(
                export.step,
                export.batch == null ? reply : reply.setBatch(export.batch).setOriginNode(ownOrigin.getAsInt()));
    }

    private void sendReply(ExportStep step, ExportReply.Builder reply) {
        server.send(
                step.getLeaderNode(),
                Lane.DATA,
                Envelope.newBuilder()
                        .setExportReply(reply.setShard(state.getShard()).setExportId(step.getExportId())));
    }

    private void deleteExport(Export export) {
        exports.remove(export.step.getExportId());
        export.source.cancelBuild();
        if (export.isExporter) {
            server.copyScheduler().releaseFollowerExport();
        }
        if (export.batch == null) {
            readCount--;
        } else if (export.batch.hasTable()) {
            server.tableFiles().deleteExport(export.batch.getTable().getId());
        }
    }

    private static final class Export {
        final ExportStep step;
        final boolean isExporter;
        final CopySource source;
        long expiryTimeMs;

        @Nullable
        CopyBatch batch;

        Export(ExportStep step, boolean isExporter, CopySource source, long expiryTimeMs) {
            this.step = step;
            this.isExporter = isExporter;
            this.source = source;
            this.expiryTimeMs = expiryTimeMs;
        }
    }
}
