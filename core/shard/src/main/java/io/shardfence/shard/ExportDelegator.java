package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardProbe;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Spreads a donor's exports over its replicas, of which the leader is the busiest. See journal/decisions/follower-exports.md. */
final class ExportDelegator {
    private static final long POLL_INTERVAL_MS = 200;
    private static final long REPLY_TIMEOUT_MS = 1_000;

    /** A follower whose disk hangs goes on replying. */
    private static final long BUILD_TIMEOUT_MS = 10_000;

    private final ServerContext server;
    private final Replica replica;
    private final ExporterSelector selector;
    private final Long2ObjectLinkedOpenHashMap<Export> delegatedExports = new Long2ObjectLinkedOpenHashMap<>();
    private long pollTimeMs = Long.MIN_VALUE;

    ExportDelegator(ServerContext server, Replica replica) {
        this.server = server;
        this.replica = replica;
        selector = new ExporterSelector(server.env().nodeId(), server::getNowMs);
    }

    /** Chooses the replica for the next table file. The estimates of jobs assume that the leader's rate limit applies. */
    Export openExport() {
        return new Export(selector.selectNode(replica.describeMembers().stream()
                .filter(member -> member.getState() == ReplicaState.REPLICA_STATE_USABLE
                        && !server.pacer().hasRateLimit())
                .map(MemberHealth::getNode)
                .toList()));
    }

    /** Records that a recipient refused a file of {@code node}, which it may have failed to fetch. */
    void onFileRefused(int node) {
        selector.avoidNode(node, ExporterSelector.RETRY_INTERVAL_MS);
    }

    void onReply(ExportReply reply) {
        Export export = delegatedExports.get(reply.getExportId());
        if (export != null) {
            export.replyDeadlineMs =
                    Math.min(export.startTimeMs + BUILD_TIMEOUT_MS, server.getNowMs() + REPLY_TIMEOUT_MS);
            if (reply.hasBatch()) {
                export.endDelegatedBuild(reply.getBatch());
            } else if (reply.getRefused()) {
                selector.avoidNode(export.node, POLL_INTERVAL_MS);
                export.endDelegatedBuild(null);
            }
        }
    }

    void onTick() {
        long nowMs = server.getNowMs();
        if (delegatedExports.isEmpty() || nowMs < pollTimeMs) {
            return;
        }
        pollTimeMs = nowMs + POLL_INTERVAL_MS;
        delegatedExports.values().forEach(Export::sendRequest);
        for (Export export : List.copyOf(delegatedExports.values())) {
            if (export.onDelegatedBatch != null && nowMs >= export.replyDeadlineMs) {
                selector.avoidNode(export.node, ExporterSelector.RETRY_INTERVAL_MS);
                export.endDelegatedBuild(null);
            }
        }
    }

    /** One table file on {@link #node}, from its start until the recipient no longer needs it. */
    final class Export {
        final int node;
        private final long startTimeMs = server.getNowMs();
        private final ExportRequest.Builder request = ExportRequest.newBuilder();
        private @Nullable Consumer<@Nullable CopyBatch> onDelegatedBatch;
        private long replyDeadlineMs = startTimeMs + REPLY_TIMEOUT_MS;

        private Export(int node) {
            this.node = node;
        }

        boolean isDelegated() {
            return node != server.env().nodeId();
        }

        /** As {@link CopySource#buildBatch}. */
        void buildBatch(
                Copy copy, CopySource source, CopyCursor from, int maxBytes, Consumer<@Nullable CopyBatch> onBatch) {
            if (!isDelegated()) {
                source.buildBatch(from, maxBytes, onBatch);
                return;
            }
            long changeCount = copy.getChangeCount();
            onDelegatedBatch = batch -> onBatch.accept(batch == null ? null : limitChangeCount(batch, changeCount));
            request.setShard(copy.getDirective().getDonor())
                    .setExportId(server.env().random().nextLong())
                    .setCopyId(copy.getId())
                    .setAppliedIndex(replica.getAppliedIndex())
                    .setLeadershipId(replica.getAppliedLeadershipId())
                    .setFrom(from)
                    .setMaxBytes(maxBytes);
            delegatedExports.put(request.getExportId(), this);
            replica.announceCommitIndex();
            sendRequest();
        }

        void close() {
            selector.recordEnd(node, server.getNowMs() - startTimeMs);
            onDelegatedBatch = null;
            if (isDelegated()) {
                delegatedExports.remove(request.getExportId());
                request.setReleased(true);
                sendRequest();
            }
        }

        private void endDelegatedBuild(@Nullable CopyBatch batch) {
            Consumer<@Nullable CopyBatch> callback = onDelegatedBatch;
            if (callback == null) {
                return;
            }
            onDelegatedBatch = null;
            request.clearFrom();
            if (batch != null) {
                server.env().tracer().hitProbe(ShardProbe.FOLLOWER_EXPORTED);
            }
            callback.accept(batch);
        }

        private void sendRequest() {
            server.send(node, Lane.DATA, Envelope.newBuilder().setExportRequest(request));
        }
    }

    /** The follower may have applied more than the leader. Changes that the scan has already seen are then sent again. */
    private static CopyBatch limitChangeCount(CopyBatch batch, long changeCount) {
        CopyCursor to = batch.getTo();
        return batch.toBuilder()
                .setTo(to.toBuilder().setChangeCount(Math.min(changeCount, to.getChangeCount())))
                .build();
    }
}
