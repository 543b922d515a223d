package io.shardfence.shard.load;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.wire.BuildReply;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyReply;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.LoadDirective;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.LoadReport;
import io.shardfence.protocol.wire.LoadStep;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.copy.CopyReceiver;
import io.shardfence.shard.state.CommitPlanner;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Drives the restore or import of the shard's last directive, while this replica leads. It logs the begin and the commit of each segment,
 * and a {@link SegmentSender} stages the rows in between. See docs/internals/loads.md.
 */
public final class LoadDriver implements Proposals.Listener {
    /** The files of the later ones are built while the oldest is confirmed and committed. */
    private static final int MAX_SEGMENT_COUNT = 3;

    /** Later attempts at one file count as no advance, so a job whose builds or transfers always fail midway still ends. */
    static final int MAX_ADVANCING_ATTEMPT_COUNT = 10;

    /** A report tells of the builds and transfers since the previous one, and of at least this long, because it replaces that one. */
    private static final long ADVANCE_WINDOW_MS = 3_000;

    private final LoadContext server;
    private final ShardState state;
    private final Replica replica;
    private final Proposals proposals;
    private final CopyReceiver receiver;
    private final BooleanSupplier areWritesPaused;
    private final BuilderSelector builders;
    private final DeferredTask advanceTask;
    private final CommitPlanner planner;
    private final Map<Long, SegmentSender> senders = new LinkedHashMap<>();
    private LoadDirective load = LoadDirective.getDefaultInstance();
    private boolean hasUnappliedStep;
    private boolean isProbingCommand;
    private long reportTimeMs = Long.MAX_VALUE;
    private String probeFailure = "";

    public LoadDriver(
            LoadContext server,
            ShardState state,
            Replica replica,
            Proposals proposals,
            CopyReceiver receiver,
            BooleanSupplier areWritesPaused) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.proposals = proposals;
        this.receiver = receiver;
        this.areWritesPaused = areWritesPaused;
        builders = new BuilderSelector(server, replica);
        advanceTask = new DeferredTask(server.env().scheduler(), () -> {
            // After close, the replica may lead with another state machine.
            if (load.getLoadId() != 0) {
                advanceLoad();
            }
        });
        planner = new CommitPlanner(state, advanceTask::request);
    }

    public void requestAdvance() {
        advanceTask.request();
    }

    public void advanceLoad() {
        if (!replica.isLeader() || !state.getFence().getLoad().equals(load)) {
            close();
        }
        if (!replica.isLeader() || !state.getFence().hasLoad()) {
            return;
        }
        load = state.getFence().getLoad();
        for (long copyId : List.copyOf(senders.keySet())) {
            if (state.getCopies().findById(copyId) == null) {
                Objects.requireNonNull(senders.remove(copyId)).close();
            }
        }
        boolean isOldest = true;
        for (Copy segment : state.getCopies().getSegments()) {
            SegmentSender sender = senders.computeIfAbsent(
                    segment.getId(), unused -> new SegmentSender(server, state, receiver, builders, segment));
            sender.advanceSegment(isOldest, streamTables().findAny().isPresent());
            isOldest = false;
        }
        if (!hasUnappliedStep) {
            findNextStep().ifPresent(step -> {
                if (step.getCommittedCopyId() == 0
                        || load.getMode() == LoadMode.LOAD_MODE_RESTORE
                        || load.getSource().getServedManifest().isEmpty()) {
                    proposeStep(step);
                } else {
                    probeCommand();
                }
            });
        }
    }

    public void onBuildReply(BuildReply reply) {
        streamTables().forEach(table -> table.onReply(reply));
        advanceTask.request();
    }

    public void onCopyReply(CopyReply reply) {
        SegmentSender sender = senders.get(reply.getCopyId());
        if (sender != null) {
            sender.onCopyReply(reply);
        }
    }

    public LoadReport createReport() {
        LoadReport.Builder report = LoadReport.newBuilder()
                .setProgress(state.getLoads().getProgress().toBuilder().clearMergeKey())
                .setJob(state.getFence().getLoad().getSource().getJob());
        if (state.getLoads().isComplete()) {
            return report.setComplete(true).build();
        }
        for (Copy segment : state.getCopies().getSegments()) {
            report.setStagedRowCount(
                            report.getStagedRowCount() + segment.getCursor().getLoadedRowCount())
                    .setStagedByteCount(
                            report.getStagedByteCount() + segment.getCursor().getLoadedByteCount());
        }
        long windowStartMs = Math.min(reportTimeMs, server.getNowMs() - ADVANCE_WINDOW_MS);
        reportTimeMs = server.getNowMs();
        Optional<RequestedTable> rejected =
                streamTables().filter(RequestedTable::isRejected).findFirst();
        return report.setRejected(rejected.isPresent())
                .setProblem(rejected.map(RequestedTable::describeFailures).orElseGet(this::describeProblem))
                .setAdvancesBetweenSteps(replica.describeMembers().stream().anyMatch(Groups::isRebuildAdvancing)
                        || senders.values().stream().anyMatch(sender -> sender.hasAdvancedSince(windowStartMs)))
                .setPendingWork(describePendingWork())
                .build();
    }

    public void close() {
        senders.values().forEach(SegmentSender::close);
        senders.clear();
        planner.discardPlan();
        load = LoadDirective.getDefaultInstance();
        probeFailure = "";
    }

    @Override
    public void onEntryApplied(boolean accepted) {
        onLeadershipLost();
    }

    @Override
    public void onLeadershipLost() {
        hasUnappliedStep = false;
        planner.discardPlan();
        state.getLoads().setUnappliedCommit(false);
    }

    private Optional<LoadStep.Builder> findNextStep() {
        Collection<Copy> segments = state.getCopies().getSegments();
        // A leader that lacks a file would stop before its own commit, and possibly no replica has that file.
        Optional<Copy> failed = segments.stream()
                .filter(segment -> segment.getState() == CopyState.COPY_STATE_MISMATCH
                        || state.getCopies().listPreparedWithGap().contains(segment.getId()))
                .findFirst();
        if (failed.isPresent()) {
            return Optional.of(
                    LoadStep.newBuilder().setDroppedCopyId(failed.get().getId()));
        }
        if (segments.size() < MAX_SEGMENT_COUNT
                && !state.getLoads().hasUndecidedMove()
                && senders.values().stream().allMatch(SegmentSender::isFullyRequested)) {
            List<ChunkRange> ranges =
                    state.getLoads().listNextRanges(new LoadSizes(server, state).getSegmentChunkCount());
            if (!ranges.isEmpty()) {
                return Optional.of(LoadStep.newBuilder().addAllBegunRanges(ranges));
            }
        }
        // A commit is a write, so it would spoil the cut for which the writes are paused.
        return segments.stream()
                .findFirst()
                .filter(oldest -> oldest.getState() == CopyState.COPY_STATE_PREPARED
                        && !areWritesPaused.getAsBoolean()
                        && !server.store().isCongested()
                        && (state.getLoads().getProgress().getMergeKey().isEmpty() || !receiver.lacksSpace()))
                .map(oldest -> planner.planCommit(oldest, replica.getUnappliedByteCount()));
    }

    /**
     * An import's commit is a write of its command, so each one is proposed in the turn in which that command's answer arrives.
     * Otherwise the job of a killed command would replace rows that users have written since.
     */
    private void probeCommand() {
        if (isProbingCommand) {
            return;
        }
        isProbingCommand = true;
        LoadDirective probedLoad = load;
        server.tableBuilds().probeCommand(load.getSource(), failure -> {
            isProbingCommand = false;
            probeFailure = failure == null ? "" : failure.reason();
            if (failure == null
                    && load.equals(probedLoad)
                    && replica.isLeader()
                    && state.getFence().getLoad().equals(load)
                    && !hasUnappliedStep) {
                findNextStep().ifPresent(this::proposeStep);
            }
            advanceTask.request();
        });
    }

    private void proposeStep(LoadStep.Builder step) {
        hasUnappliedStep =
                proposals.proposeEntry(ShardEntry.newBuilder().setLoadStep(step.setLoadId(load.getLoadId())), this);
        state.getLoads().setUnappliedCommit(hasUnappliedStep && step.getCommittedCopyId() != 0);
    }

    private String describeProblem() {
        if (receiver.lacksSpace()
                || senders.values().stream()
                        .anyMatch(sender -> sender.getLastRefusal().getDiskFull())) {
            return "the disk of a replica is full";
        } else if (receiver.awaitsMember()) {
            return "a replica is absent or being rebuilt";
        } else if (state.getLoads().hasUndecidedMove()) {
            return "the other shard of an aborted move has not confirmed the abort";
        }
        return streamTables()
                .map(RequestedTable::describeFailures)
                .filter(failures -> !failures.isEmpty())
                .findFirst()
                .orElse(probeFailure);
    }

    private String describePendingWork() {
        if (!receiver.isStagingTable()) {
            return streamTables()
                    .flatMap(table -> table.describeBuild().stream())
                    .findFirst()
                    .orElse("");
        }
        return "its replicas fetch and ingest table files"
                + (server.pacer().hasRateLimit() ? ", limited by --server-rate" : "");
    }

    private Stream<RequestedTable> streamTables() {
        return senders.values().stream().flatMap(SegmentSender::streamTables);
    }
}
