package io.shardfence.shard.copy;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ExportReply;
import io.shardfence.protocol.wire.ExportRequest;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardProbe;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A donor leader's side of the batches of a scan. Two replicas read each batch as of one log entry, and it is sent only if their
 * digests are equal, as in confirmation.pml. Table files are spread over the replicas, of which the leader is the busiest. See
 * journal/decisions/copy-confirmation.md and journal/decisions/follower-exports.md.
 */
public final class ExportDelegator {
    private static final Logger LOG = LoggerFactory.getLogger(ExportDelegator.class);
    private static final long POLL_INTERVAL_MS = 200;
    private static final long REPLY_TIMEOUT_MS = 1_000;

    /** A follower whose disk hangs goes on replying. */
    private static final long BUILD_TIMEOUT_MS = 10_000;

    private final ServerContext server;
    private final Replica replica;
    private final Proposals proposals;
    private final IntSupplier ownOrigin;
    private final Consumer<Dispute> onMismatch;
    private final int ownNode;
    private final ExporterSelector exporters;
    private final ConfirmerSelector confirmers;
    private final Long2ObjectLinkedOpenHashMap<Export> loggedExports = new Long2ObjectLinkedOpenHashMap<>();
    private final TableRowLimit rowLimit = new TableRowLimit();
    private long pollTimeMs = Long.MIN_VALUE;

    public ExportDelegator(
            ServerContext server,
            Replica replica,
            Proposals proposals,
            IntSupplier ownOrigin,
            Consumer<Dispute> onMismatch) {
        this.server = server;
        this.replica = replica;
        this.proposals = proposals;
        this.ownOrigin = ownOrigin;
        this.onMismatch = onMismatch;
        ownNode = server.env().nodeId();
        exporters = new ExporterSelector(ownNode, server::getNowMs);
        confirmers = new ConfirmerSelector(ownNode, server::getNowMs);
    }

    /** Chooses the replicas for the next batch. The estimates of jobs assume that the leader's rate limit applies. */
    Export openExport(boolean usesTable) {
        List<MemberHealth> members = replica.describeMembers();
        int exporterNode = usesTable
                ? exporters.selectNode(members.stream()
                        .filter(member -> member.getState() == ReplicaState.REPLICA_STATE_USABLE
                                && !server.pacer().hasRateLimit())
                        .map(MemberHealth::getNode)
                        .toList())
                : ownNode;
        return new Export(
                usesTable,
                exporterNode,
                server.rules().confirmsScans() ? confirmers.selectNode(exporterNode, members) : 0);
    }

    int getOwnOriginNode() {
        return ownOrigin.getAsInt();
    }

    /** Reports that replicas have derived different changes from the same writes. Nothing shows in which rows they differ. */
    void onChangeMismatch() {
        onMismatch.accept(Disputes.UNKNOWN_RANGE);
    }

    /** Returns the bytes of rows that make a table file of about {@code fileBytes}. */
    int getMaxRowBytes(int fileBytes) {
        return rowLimit.getMaxRowBytes(fileBytes);
    }

    /** Records that a recipient refused a file of {@code node}, which it may have failed to fetch. */
    void onFileRefused(int node) {
        exporters.avoidNode(node, ExporterSelector.RETRY_INTERVAL_MS);
    }

    public void onReply(int peer, ExportReply reply) {
        Export export = loggedExports.get(reply.getExportId());
        if (export != null) {
            export.listReaders().stream()
                    .filter(reader -> reader.node == peer)
                    .forEach(reader -> export.onReply(reader, reply));
        }
    }

    public void onTick() {
        long nowMs = server.getNowMs();
        if (!loggedExports.isEmpty() && nowMs >= pollTimeMs) {
            pollTimeMs = nowMs + POLL_INTERVAL_MS;
            List.copyOf(loggedExports.values()).forEach(export -> export.pollFollowers(nowMs));
        }
    }

    /** One replica's part of an export. */
    private static final class Reader {
        final int node;

        @Nullable
        CopyBatch batch;

        long replyDeadlineMs;

        Reader(int node) {
            this.node = node;
        }
    }

    /** One batch, from its start until the recipient no longer needs its file. */
    final class Export {
        private final boolean usesTable;
        private final Reader exporter;
        private final @Nullable Reader confirmer;
        private final long id = server.env().random().nextLong();
        private final long startTimeMs = server.getNowMs();

        /** Present until the result is delivered. */
        private @Nullable Build build;

        /** Of the step's entry, or 0 until this replica has applied it. */
        private long index;

        private int shard;
        private long changeCount;
        private boolean needsBackoff;
        private boolean isConfirmingTable;

        private record Build(Copy copy, CopySource source, Consumer<@Nullable CopyBatch> onBatch) {}

        private Export(boolean usesTable, int exporterNode, int confirmerNode) {
            this.usesTable = usesTable;
            exporter = new Reader(exporterNode);
            confirmer = confirmerNode == 0 ? null : new Reader(confirmerNode);
            isConfirmingTable = usesTable && confirmerNode != 0;
            if (isConfirmingTable) {
                confirmers.costs.recordStart(confirmerNode);
            }
        }

        /** Returns the follower that holds the file, or 0 if the leader builds the batch. */
        int getFollowerNode() {
            return exporter.node == ownNode ? 0 : exporter.node;
        }

        /** Returns whether the leader's own read failed or the replicas differed, so that an immediate retry would not help. */
        boolean needsBackoff() {
            return needsBackoff;
        }

        /** Builds the batch that {@code rows} describes, as {@link CopySource#readStep}. It is also null if it was not confirmed. */
        void buildBatch(Copy copy, CopySource source, ExportStep rows, Consumer<@Nullable CopyBatch> onResult) {
            Consumer<@Nullable CopyBatch> onBatch = batch -> {
                if (batch == null) {
                    rowLimit.recordFailure();
                } else if (batch.hasTable()) {
                    rowLimit.recordTable(
                            rows.getMaxBytes(),
                            batch.getTableRowByteCount(),
                            batch.getTable().getByteCount(),
                            server.getNowMs() - startTimeMs);
                }
                onResult.accept(batch);
            };
            if (confirmer == null && exporter.node == ownNode) {
                source.readStep(rows, true, batch -> {
                    needsBackoff = batch == null;
                    onBatch.accept(batch);
                });
                return;
            }
            build = new Build(copy, source, onBatch);
            shard = copy.getDirective().getDonor();
            ExportStep step = rows.toBuilder()
                    .setExportId(id)
                    .setCopyId(copy.getId())
                    .setLeaderNode(ownNode)
                    .setExporterNode(exporter.node)
                    .setConfirmerNode(confirmer == null ? 0 : confirmer.node)
                    .build();
            loggedExports.put(id, this);
            Proposals.Listener listener = new Proposals.Listener() {
                @Override
                public void onEntryApplied(boolean accepted) {
                    startReads(step);
                }
            };
            if (!proposals.proposeEntry(ShardEntry.newBuilder().setExportStep(step), listener)) {
                failBuild();
            }
        }

        void close() {
            if (usesTable) {
                exporters.recordEnd(exporter.node, server.getNowMs() - startTimeMs);
            }
            endConfirmation();
            discardBuild();
            if (loggedExports.remove(id) != null) {
                listFollowersInUse().forEach(reader -> sendRequest(reader, true));
            }
        }

        private void startReads(ExportStep step) {
            Build running = build;
            if (running == null) {
                return;
            }
            index = replica.getAppliedIndex();
            changeCount = running.copy().getChangeCount();
            replica.announceCommitIndex();
            for (Reader reader : listFollowersInUse()) {
                // Such a confirmer was chosen for lack of a better one, and may need longer to apply its backlog.
                boolean isLastResort = reader.equals(confirmer) && confirmers.hasFailedRecently(reader.node);
                reader.replyDeadlineMs = server.getNowMs() + (isLastResort ? BUILD_TIMEOUT_MS : REPLY_TIMEOUT_MS);
                sendRequest(reader, false);
            }
            listReaders().stream()
                    .filter(reader -> reader.node == ownNode)
                    .forEach(reader -> running.source()
                            .readStep(step, reader.equals(exporter), batch -> onOwnRead(reader, batch)));
            finishIfRead();
        }

        private void onOwnRead(Reader reader, @Nullable CopyBatch batch) {
            needsBackoff = batch == null;
            if (batch == null) {
                failBuild();
            } else {
                recordBatch(reader, batch, ownOrigin.getAsInt());
            }
        }

        private void onReply(Reader reader, ExportReply reply) {
            reader.replyDeadlineMs = Math.min(startTimeMs + BUILD_TIMEOUT_MS, server.getNowMs() + REPLY_TIMEOUT_MS);
            if (build == null || reader.batch != null) {
                return;
            } else if (reply.hasBatch()) {
                recordBatch(reader, reply.getBatch(), reply.getOriginNode());
            } else if (reply.getRefused()) {
                failOnFollower(reader, POLL_INTERVAL_MS);
            }
        }

        private void pollFollowers(long nowMs) {
            if (index == 0) {
                return;
            }
            List<Reader> followers = listFollowersInUse();
            followers.forEach(reader -> sendRequest(reader, false));
            followers.stream()
                    .filter(reader -> build != null && reader.batch == null && nowMs >= reader.replyDeadlineMs)
                    .findFirst()
                    .ifPresent(reader -> failOnFollower(reader, ExporterSelector.RETRY_INTERVAL_MS));
        }

        private void recordBatch(Reader reader, CopyBatch batch, int originNode) {
            reader.batch = batch;
            if (reader.equals(confirmer)) {
                endConfirmation();
            }
            confirmers.recordOrigin(reader.node, originNode);
            finishIfRead();
        }

        private void endConfirmation() {
            if (isConfirmingTable) {
                isConfirmingTable = false;
                confirmers.costs.recordEnd(Objects.requireNonNull(confirmer).node, server.getNowMs() - startTimeMs);
            }
        }

        private void finishIfRead() {
            Build running = build;
            CopyBatch batch = exporter.batch;
            if (running == null || index == 0 || batch == null || (confirmer != null && confirmer.batch == null)) {
                return;
            }
            if (confirmer != null) {
                batch = confirmBatch(running, batch, confirmer);
                if (batch == null) {
                    failBuild();
                    return;
                }
            }
            if (exporter.node != ownNode) {
                server.env().tracer().hitProbe(ShardProbe.FOLLOWER_EXPORTED);
            }
            build = null;
            // A replica with a wrong row may have counted too many changes, so the lowest count decides where they
            // begin.
            long firstChangeIndex = listReaders().stream()
                    .mapToLong(reader ->
                            Objects.requireNonNull(reader.batch).getTo().getChangeCount())
                    .reduce(changeCount, Math::min);
            running.onBatch()
                    .accept(batch.toBuilder()
                            .setTo(batch.getTo().toBuilder().setChangeCount(firstChangeIndex))
                            .build());
        }

        /** Returns the batch to send, or null if it must be read again. */
        private @Nullable CopyBatch confirmBatch(Build running, CopyBatch batch, Reader second) {
            CopyBatch digest = Objects.requireNonNull(second.batch);
            boolean hasDeleteRecords = CopySource.needsDeleteRecords(batch.getFrom());
            if (hasDeleteRecords
                    && (batch.getScanDigest() != digest.getScanDigest()
                            || !batch.getTo()
                                    .getDeleteCursor()
                                    .equals(digest.getTo().getDeleteCursor()))) {
                LOG.error(
                        "shard={} copy={} does not send its delete records, because node={} and node={} differ in them; the next backup of shard={} will be a full one",
                        shard,
                        running.copy().getId(),
                        exporter.node,
                        second.node,
                        running.copy().getDirective().getRecipient());
                return CopySource.discardDeleteRecords(batch, digest);
            }
            if (batch.getScanDigest() != digest.getScanDigest()
                    || !batch.getTo().getScanCursor().equals(digest.getTo().getScanCursor())) {
                Dispute range = running.source().getScannedRange(batch, digest);
                LOG.error(
                        "shard={} copy={} does not send its rows after position {}, because node={} and node={} differ in them; the scrub will find the wrong replica",
                        shard,
                        running.copy().getId(),
                        Positions.formatHex(range.getFrom().getPosition()),
                        exporter.node,
                        second.node);
                onMismatch.accept(range);
                needsBackoff = true;
                return null;
            }
            int bestNode = confirmers.selectNode(exporter.node, replica.describeMembers());
            if (confirmers.haveSameOrigin(exporter.node, second.node)
                    && bestNode != 0
                    && !confirmers.haveSameOrigin(exporter.node, bestNode)) {
                return null;
            }
            server.env().tracer().hitProbe(ShardProbe.SCAN_CONFIRMED);
            // At the end of the scan, the delete records are read if either replica has one.
            return batch.getTo().getDeleteCursor().isEmpty()
                    ? batch.toBuilder()
                            .setTo(batch.getTo().toBuilder()
                                    .setDeleteCursor(digest.getTo().getDeleteCursor()))
                            .build()
                    : batch;
        }

        private void failOnFollower(Reader reader, long avoidanceMs) {
            exporters.avoidNode(reader.node, avoidanceMs);
            if (reader.equals(confirmer)) {
                confirmers.recordFailure(reader.node);
            }
            failBuild();
        }

        private void failBuild() {
            Build running = build;
            discardBuild();
            if (running != null) {
                running.onBatch().accept(null);
            }
        }

        private void discardBuild() {
            if (build != null) {
                build.source().cancelBuild();
                build = null;
                if (exporter.node == ownNode && exporter.batch != null && exporter.batch.hasTable()) {
                    server.tableFiles().deleteExport(exporter.batch.getTable().getId());
                }
            }
        }

        private List<Reader> listReaders() {
            return confirmer == null ? List.of(exporter) : List.of(exporter, confirmer);
        }

        /** A confirmer keeps its digest only in case its reply is lost, so it needs no request after that has arrived. */
        private List<Reader> listFollowersInUse() {
            return listReaders().stream()
                    .filter(reader -> reader.node != ownNode && (reader.equals(exporter) || reader.batch == null))
                    .toList();
        }

        private void sendRequest(Reader reader, boolean released) {
            server.send(
                    reader.node,
                    Lane.DATA,
                    Envelope.newBuilder()
                            .setExportRequest(ExportRequest.newBuilder()
                                    .setShard(shard)
                                    .setExportId(id)
                                    .setIndex(index)
                                    .setReleased(released)));
        }
    }
}
