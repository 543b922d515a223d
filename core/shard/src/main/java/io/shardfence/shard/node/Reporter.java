package io.shardfence.shard.node;

import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.ReportIntervals;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.LoadReport;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.copy.CopySender;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a shard leader's reports, on the occasions that {@link ShardReport} lists. */
final class Reporter {
    private static final long MIN_BROADCAST_GROWTH_BYTES = 1 << 20;
    private static final long MIN_BROADCAST_GROWTH_PERCENT = 1;

    private final ServerContext server;
    private final ShardState state;
    private final Replica replica;
    private final LongFunction<@Nullable CopySender> senders;
    private final Supplier<LoadReport> loadReports;
    private final DeferredTask report;
    private final HotChunks hotChunks;
    private boolean isRequested;
    private long reportNumber;
    private long lastReportMs;
    private long nextBroadcastMs = Long.MIN_VALUE;
    /** The applied index at which no copy was sending, or -1. A copy begins to send only with an entry. */
    private long waitingIndex = -1;

    private long broadcastByteCount;
    private long targetTopologyVersion = -1;
    private Directive proposedDirective = Directive.getDefaultInstance();

    Reporter(
            ServerContext server,
            ShardState state,
            Replica replica,
            LongFunction<@Nullable CopySender> senders,
            Supplier<LoadReport> loadReports) {
        this.loadReports = loadReports;
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.senders = senders;
        this.hotChunks = new HotChunks(server.getNowMs());
        this.report = new DeferredTask(server.env().scheduler(), this::sendReport);
    }

    void requestReport() {
        isRequested = true;
        report.request();
    }

    /**
     * A new coordinator leader's stop waits for the commits that this shard has applied or is about to. So that leader gets the reports
     * at once, and need not wait until its own directive is in the log.
     */
    void onDirectiveProposed(Directive directive) {
        boolean isFirstOfTerm = directive.getTerm() > Math.max(state.getFence().getTerm(), proposedDirective.getTerm());
        proposedDirective = directive;
        if (isFirstOfTerm
                && state.getCopies().getAll().stream()
                        .anyMatch(copy -> copy.getState() == CopyState.COPY_STATE_APPLIED)) {
            requestReport();
        }
    }

    void requestBroadcast() {
        nextBroadcastMs = Long.MIN_VALUE;
        requestReport();
    }

    /** Records the version of the topology from which the replica has its target members. */
    void setTarget(long topologyVersion) {
        targetTopologyVersion = topologyVersion;
    }

    void countOperation(Operation operation) {
        if (hotChunks.takeSample()) {
            hotChunks.recordSample(state.getSpace(), Positions.hashKey(operation.getKey()));
        }
    }

    void countRead(long position) {
        if (hotChunks.takeSample()) {
            hotChunks.recordSample(state.getSpace(), position);
        }
    }

    void onTick(long nowMs) {
        if (nowMs >= nextBroadcastMs || isProgressReportDue(nowMs - lastReportMs)) {
            report.request();
        }
    }

    private boolean isProgressReportDue(long elapsedMs) {
        int shardCount = server.directory().getTopology().getShardsCount();
        if (elapsedMs < ReportIntervals.getSendingIntervalMs(shardCount)) {
            return false;
        }
        boolean includesWaiting = elapsedMs >= ReportIntervals.getWaitingIntervalMs(shardCount);
        if (!includesWaiting && replica.getAppliedIndex() == waitingIndex) {
            return false;
        }
        boolean isDue = state.getCopies().getAll().stream()
                .anyMatch(copy -> copy.getMoveId() != 0 && (includesWaiting || isSending(copy)));
        waitingIndex = isDue ? -1 : replica.getAppliedIndex();
        return isDue;
    }

    /** The recipient of a scanned copy counts as waiting, because the donor reports the progress of a catch-up. */
    private boolean isSending(Copy copy) {
        if (copy.getState() != CopyState.COPY_STATE_COPYING) {
            return false;
        } else if (!copy.isOutgoing()) {
            return !copy.getCursor().getScanComplete();
        }
        CopySender sender = senders.apply(copy.getId());
        return sender == null || !sender.awaitsCoordinator();
    }

    private void sendReport() {
        if (!replica.isLeader()) {
            return;
        }
        lastReportMs = server.getNowMs();
        ShardReport.Builder builder = createReport();
        List<Integer> coordinators = server.directory().getCoordinators();
        // A report that an event has caused does not wait for the end of the turn.
        boolean isPeriodic = !isRequested && lastReportMs >= nextBroadcastMs;
        isRequested = false;
        if (lastReportMs >= nextBroadcastMs || hasOutgrownChunkSizes(builder.getByteCount())) {
            broadcastByteCount = builder.getByteCount();
            if (lastReportMs >= nextBroadcastMs) {
                nextBroadcastMs = server.reports().reserveReportTime();
            }
            builder.setChunkSizes(state.getSamples().computeSizes().toBuilder()
                    .setChunkCount(state.getFence().getChunkCount())
                    .addAllHottestChunks(hotChunks.collectHottest(state.getSpace(), lastReportMs))
                    .setOperationsPerSecond(hotChunks.getOperationsPerSecond()));
            if (targetTopologyVersion >= 0 && replica.hasTargetMembers()) {
                builder.setConvergedTopologyVersion(targetTopologyVersion).addAllConvergedVoters(replica.getVoters());
            } else if (replica.isMembershipPaused()) {
                builder.setPausedTopologyVersion(targetTopologyVersion).addAllConvergedVoters(replica.getVoters());
            }
        } else if (state.isInitialized() && !state.doubtsOwnership()) {
            // A shard without a copy may have the fence of a former leader, and one with a doubt must reach the present
            // one.
            coordinators = listCoordinatorLeaders();
        }
        if (isPeriodic && builder.getCopiesCount() == 0) {
            server.reports().addReport(builder.build());
            return;
        }
        Envelope message = Envelope.newBuilder().setShardReport(builder).build();
        coordinators.forEach(node -> server.env().network().send(node, Lane.CONTROL, message));
    }

    /** Returns the sender of the fence, and that of a later term's directive which is proposed but not applied. */
    private List<Integer> listCoordinatorLeaders() {
        int fenceNode = state.getFence().getCoordinatorNode();
        return proposedDirective.getTerm() > state.getFence().getTerm()
                        && proposedDirective.getCoordinatorNode() != fenceNode
                ? List.of(proposedDirective.getCoordinatorNode(), fenceNode)
                : List.of(fenceNode);
    }

    /** The balancer would take a large chunk that has just arrived for a small one, and move it on. */
    private boolean hasOutgrownChunkSizes(long byteCount) {
        return byteCount - broadcastByteCount
                >= Math.max(MIN_BROADCAST_GROWTH_BYTES, broadcastByteCount * MIN_BROADCAST_GROWTH_PERCENT / 100);
    }

    private ShardReport.Builder createReport() {
        ShardReport.Builder builder = ShardReport.newBuilder()
                .setShard(state.getShard())
                .setTerm(state.getFence().getTerm())
                .setSequence(state.getFence().getSequence())
                .setLeadershipId(state.getFence().getLeadershipId())
                .setDecision(Decisions.getLatest(state.getFence()))
                .setDirectiveTimeUs(state.getFence().getTimeUs())
                .setHistoryNumber(state.getFence().getHistoryNumber())
                .setRaftTerm(replica.getTerm())
                .setReportNumber(++reportNumber)
                .setMapVersion(state.getMapVersion())
                .setScrub(state.getScrub())
                .setByteCount(state.getByteCount());
        if (state.isInitialized()) {
            builder.setOwnershipDigest(state.getOwnership().getDigest(state.getSpace()));
        }
        if (state.getFence().hasSettingsDigest()) {
            builder.setSettingsDigest(state.getFence().getSettingsDigest());
        }
        builder.addAllIncompletePositions(
                state.getIncompletePositions(server.env().scheduler().getWallTimeUs()));
        if (state.doubtsOwnership()) {
            return builder.setOwnershipDoubtId(state.getFence().getOwnershipDoubtId())
                    .setDoubtIsCheck(state.getFence().getDoubtIsCheck());
        }
        for (Copy copy : state.getCopies().getAll()) {
            CopyReport.Builder line = state.createCopyReport(copy);
            CopySender sender = senders.apply(copy.getId());
            if (sender != null) {
                sender.describeProgress(line);
            }
            builder.addCopies(line);
        }
        if (state.getFence().hasLoad()) {
            builder.setLoad(loadReports.get());
        }
        return builder;
    }
}
