package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends each shard its complete list whenever that changes, and resends it until a report acknowledges it. */
public final class DirectiveSender {
    private static final long INITIAL_ROUND_TRIP_MS = 125;
    private static final long MIN_RESEND_DELAY_MS = 100;
    private static final long MAX_RESEND_DELAY_MS = 2_000;

    /** A shard whose disk hangs still reports. Its moves would only occupy slots until they stall. */
    private static final long MAX_ACKNOWLEDGEMENT_DELAY_MS = 2_500;

    /** A setting or an aborted job changes hundreds of lists, and a stop must not wait for all of them. */
    private static final int MAX_LISTS_PER_TURN = 32;

    /**
     * The users of a reshard's range wait for the last of thousands of urgent lists. In short turns those would alternate with the reports
     * that answer them. This is far below the failure timeout.
     */
    private static final long MAX_URGENT_TURN_US = 30_000;

    /** A slow leader sees every list unacknowledged, and must not answer that with a message to every replica of the cluster. */
    private static final int MAX_RESENDS_PER_TICK = 32;

    private final LeaderContext context;
    private final DeferredTask flushTask;
    private final AbortConfirmations abortConfirmations;
    private final long checksumMarker;
    private final SplitPacer splitPacer;
    private final CorrectionGate correctionGate;
    private final List<Channel> channels = new ArrayList<>();
    /** The shards for whose changed lists a stop or a user waits. */
    private final ListQueue urgentShards;
    /** The other shards with copies whose lists have changed. */
    private final ListQueue ordinaryShards;
    /** Those without a copy. A change of the settings queues all shards, and no move may wait for that. */
    private final ListQueue idleShards;
    /** Their lists only drop closed moves, so they wait for another change or the next tick, which saves a log entry. */
    private final IntLinkedOpenHashSet lazyShards = new IntLinkedOpenHashSet();

    private final IntLinkedOpenHashSet unacknowledgedShards = new IntLinkedOpenHashSet();
    private double roundTripMs = INITIAL_ROUND_TRIP_MS;
    private boolean continuationScheduled;
    private boolean closed;

    private static final class Channel {
        final Set<TrackedCopy> copies = new LinkedHashSet<>();
        Envelope message = Envelope.getDefaultInstance();
        long sequence;
        long acknowledgedSequence;
        long builtMs;
        long sentMs;
        /** When the shard last acknowledged a list, or was last up to date. */
        long progressMs;

        int resendCount;
        /** The reported map version from which {@link #missedArrivalVersion} derives, or -1. */
        long comparedMapVersion = -1;

        long missedArrivalVersion;
    }

    public DirectiveSender(LeaderContext context) {
        this.context = context;
        urgentShards = new ListQueue(context.reports());
        ordinaryShards = new ListQueue(context.reports());
        idleShards = new ListQueue(context.reports());
        abortConfirmations = new AbortConfirmations(context, this::markChanged);
        splitPacer = new SplitPacer(context, this::markChanged);
        correctionGate = new CorrectionGate(context, this::markChanged);
        checksumMarker = context.env().random().nextLong();
        flushTask = new DeferredTask(context.env().scheduler(), this::sendChangedLists);
    }

    public Collection<TrackedCopy> getCopies(int shard) {
        return getChannel(shard).copies;
    }

    /** Lists the copy for both of its shards, with its present phase. */
    public void publishCopy(TrackedCopy tracked) {
        for (int shard : new int[] {tracked.copy.getRecipient(), tracked.copy.getDonor()}) {
            getChannel(shard).copies.add(tracked);
            if (tracked.copy.isCommitted()) {
                // Drains and frozen chunks wait for these lists.
                markFirst(shard);
            } else {
                markChanged(shard);
            }
        }
    }

    public void withdrawCopy(TrackedCopy tracked) {
        for (int shard : new int[] {tracked.copy.getDonor(), tracked.copy.getRecipient()}) {
            if (!getChannel(shard).copies.remove(tracked)) {
                continue;
            }
            if (tracked.copy.isCommitted()) {
                lazyShards.add(shard);
                getChannel(shard).comparedMapVersion = -1;
            } else if (tracked.freezeDirected && shard == tracked.copy.getDonor()) {
                markUnfrozen(shard);
            } else {
                markChanged(shard);
            }
        }
    }

    public void markChanged(int shard) {
        if (!urgentShards.containsShard(shard) && !ordinaryShards.containsShard(shard)) {
            if (getChannel(shard).copies.isEmpty()) {
                idleShards.addLast(shard);
            } else {
                idleShards.removeShard(shard);
                ordinaryShards.addLast(shard);
            }
        }
        flushTask.request();
    }

    /** A stop waits for these lists, so they are sent first. */
    public void markWitnessesChanged() {
        context.getWitnesses().getShards().forEach(this::markFirst);
    }

    private void markFirst(int shard) {
        ordinaryShards.removeShard(shard);
        idleShards.removeShard(shard);
        urgentShards.addFirst(shard);
        flushTask.request();
    }

    /** Users wait for the list that ends the freeze of a move of {@code donor}. */
    void markUnfrozen(int donor) {
        ordinaryShards.removeShard(donor);
        idleShards.removeShard(donor);
        urgentShards.addLast(donor);
        flushTask.request();
    }

    /** Users wait for the list of {@code shard}, if one is queued. */
    void prioritizeList(int shard) {
        if (ordinaryShards.containsShard(shard)) {
            ordinaryShards.removeShard(shard);
            urgentShards.addLast(shard);
        }
    }

    public void markAllChanged() {
        IntStream.range(0, context.state().getTopology().getShardsCount()).forEach(this::markChanged);
    }

    /** A new leader's reports may be outdated. But a shard that waits for a correction may do so for long, and no stop must pass it. */
    public void inheritContradictions() {
        IntStream.range(0, context.state().getTopology().getShardsCount())
                .mapToObj(context.reports()::getReport)
                .filter(report -> report.getOwnershipDoubtId() != 0)
                .forEach(this::compareOwnership);
    }

    /** Gives their first list to the shards that have none of this term, unless that of an earlier term is still current. */
    public void markOutdatedShards() {
        IntStream.range(0, context.state().getTopology().getShardsCount())
                .filter(shard -> !context.inheritedLists().isCurrent(shard))
                .forEach(this::markIfOutdated);
    }

    /** As {@link #markOutdatedShards}, for one shard by its latest report. */
    public void markIfOutdated(int shard) {
        Channel channel = getChannel(shard);
        if (channel.sequence == 0
                && !context.inheritedLists()
                        .checkReport(shard, context.reports().getReport(shard), !channel.copies.isEmpty())) {
            markAtSplitPace(shard);
        }
    }

    /** Tells all shards of a split, a few on each server at a time. */
    public void markAllSplit() {
        IntStream.range(0, context.state().getTopology().getShardsCount()).forEach(this::markAtSplitPace);
    }

    private void markAtSplitPace(int shard) {
        if (!getChannel(shard).copies.isEmpty() || !splitPacer.deferList(shard)) {
            markChanged(shard);
        }
    }

    /** Gives a list to every shard that has none of this term. It serves a caller for whom a report may be too old. */
    public void markUnlistedShards() {
        IntStream.range(0, context.state().getTopology().getShardsCount())
                .filter(shard -> getChannel(shard).sequence == 0)
                .forEach(this::markChanged);
    }

    /** Sends a new list if {@code report} has a doubt of ownership that the shard's last list does not answer. */
    public void answerDoubt(ShardReport report) {
        if (report.getOwnershipDoubtId() != 0
                && !correctionGate.deferCorrection(report)
                && report.getOwnershipDoubtId()
                        != getChannel(report.getShard())
                                .message
                                .getDirective()
                                .getOwnershipCorrection()
                                .getDoubtId()) {
            markChanged(report.getShard());
        }
    }

    public void onReport(ShardReport report, boolean hasNewLeader) {
        int shard = report.getShard();
        Channel channel = getChannel(shard);
        abortConfirmations.onReport(report);
        // A shard that keeps a receipt has applied only a part of its list.
        if (report.getTerm() == context.term()
                && report.getSequence() > channel.acknowledgedSequence
                && report.getCopiesList().stream().noneMatch(CopyReport::hasAwaitedShard)) {
            channel.acknowledgedSequence = report.getSequence();
            channel.progressMs = context.getNowMs();
            context.laggingShards().remove(shard);
        }
        compareOwnership(report);
        compareArrivals(report);
        if (Directives.needsLossAcceptance(context, shard)
                && !channel.message
                        .getDirective()
                        .getLossAcceptance()
                        .equals(context.state().lossAcceptances.getLatest())) {
            markChanged(shard);
        }
        if (channel.acknowledgedSequence < channel.sequence) {
            if (!Decisions.includes(channel.message.getDirective().getDecisionsList(), report.getDecision())
                    && context.state().decisions.contains(report.getDecision())) {
                // The shard has missed so many leaderships that the list did not show its decision.
                markChanged(shard);
            } else if (hasNewLeader) {
                channel.resendCount = 0;
                sendList(shard, channel);
            }
        } else if (unacknowledgedShards.remove(shard)) {
            roundTripMs += (Math.min(context.getNowMs() - channel.builtMs, MAX_RESEND_DELAY_MS) - roundTripMs) / 16;
        }
    }

    /**
     * A move closes only after both of its shards have reported its commit. So a shard without an unclosed commit owns the chunks of the map,
     * unless it has lost entries. Its next list makes it check its ownership.
     */
    private void compareOwnership(ShardReport report) {
        int shard = report.getShard();
        boolean hasCommit = getCopies(shard).stream().anyMatch(tracked -> tracked.copy.isCommitted());
        if (!report.hasOwnershipDigest()
                || !(hasCommit
                        ? hasSkippedCommit(report)
                        : report.getOwnershipDigest() != context.state().map.getDigest(shard))
                || context.state().recovery.isUnfinished()
                || !context.state().decisions.contains(report.getDecision())) {
            if (context.contradictingShards().remove(shard) && hasCommit) {
                // The shard may be back on its latest disks, which lack the list that it has acknowledged.
                markChanged(shard);
            }
        } else if (context.contradictingShards().add(shard)) {
            markChanged(shard);
        }
    }

    /**
     * A shard that has lost the departure and the return of a chunk matches the map, but reports a map version below that of a closed move.
     * So does a delayed report, which only costs a list: the shard compares its present version.
     */
    private void compareArrivals(ShardReport report) {
        int shard = report.getShard();
        Channel channel = getChannel(shard);
        if (!report.hasOwnershipDigest()
                || report.getMapVersion() == channel.comparedMapVersion
                || context.state().recovery.isUnfinished()) {
            return;
        }
        Set<Long> unclosedMoveIds = channel.copies.stream()
                .map(tracked -> tracked.copy.getMoveId())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        channel.comparedMapVersion = report.getMapVersion();
        channel.missedArrivalVersion = context.state().arrivals.listArrivals(shard, report.getMapVersion()).stream()
                .filter(arrival -> !unclosedMoveIds.contains(arrival.getMoveId()))
                .mapToLong(ChunkTransfer::getMapVersion)
                .reduce(0, Math::max);
        if (channel.missedArrivalVersion != 0) {
            markChanged(shard);
        }
    }

    /** Below cluster version 9, a shard that has lost its receipt accepts the list without its commit, so the move never closes. */
    private boolean hasSkippedCommit(ShardReport report) {
        if (Topologies.getClusterVersion(context.state().getTopology()) >= VersionRange.VERSION_9
                || report.getTerm() != context.term()
                || report.getOwnershipDoubtId() != 0) {
            return false;
        }
        Set<Long> appliedMoveIds = report.getCopiesList().stream()
                .filter(line -> line.getState() == CopyState.COPY_STATE_APPLIED)
                .map(CopyReport::getMoveId)
                .collect(Collectors.toCollection(TreeSet::new));
        return getCopies(report.getShard()).stream().anyMatch(tracked -> {
            long commitSequence = tracked.getSide(report.getShard()).commitSequence;
            return commitSequence != 0
                    && report.getSequence() >= commitSequence
                    && !appliedMoveIds.contains(tracked.moveId);
        });
    }

    public void onTick() {
        splitPacer.onTick();
        correctionGate.onTick();
        lazyShards.forEach(this::markChanged);
        long firstDelayMs = Math.max(MIN_RESEND_DELAY_MS, (long) (2 * roundTripMs));
        List<Integer> dueShards = new ArrayList<>();
        unacknowledgedShards.forEach(shard -> {
            Channel channel = getChannel(shard);
            if (context.getNowMs() - channel.progressMs >= MAX_ACKNOWLEDGEMENT_DELAY_MS) {
                context.laggingShards().add(shard);
            }
            long delayMs = Math.min(MAX_RESEND_DELAY_MS, firstDelayMs << Math.min(channel.resendCount, 3));
            if (context.getNowMs() - channel.sentMs >= delayMs) {
                dueShards.add(shard);
            }
        });
        if (dueShards.size() > MAX_RESENDS_PER_TICK) {
            // The oldest go first. Shards with copies get a head start, because a stop's drain waits for them.
            dueShards.sort(Comparator.comparingLong(shard ->
                    getChannel(shard).sentMs + (getChannel(shard).copies.isEmpty() ? MAX_RESEND_DELAY_MS : 0)));
        }
        dueShards.stream().limit(MAX_RESENDS_PER_TICK).forEach(shard -> {
            context.hitProbe(CoordinatorProbe.DIRECTIVE_RESENT);
            getChannel(shard).resendCount++;
            sendList(shard, getChannel(shard));
        });
    }

    /** Returns the sequence number that each lagging shard has yet to acknowledge, also of a list that waits to be sent. */
    public Int2LongLinkedOpenHashMap collectUnacknowledged() {
        // Only the fence of this term keeps out the delayed lists of earlier ones.
        markUnlistedShards();
        lazyShards.forEach(this::markChanged);
        Int2LongLinkedOpenHashMap sequences = new Int2LongLinkedOpenHashMap();
        unacknowledgedShards.forEach(shard -> sequences.put(shard, getChannel(shard).sequence));
        // Sending them here would occupy a new leader of 10,000 shards for longer than its failure timeout.
        IntConsumer addNextSequence = shard -> {
            if (context.state().membership.getStatus(shard) != ShardStatus.SHARD_STATUS_FORMING) {
                sequences.put(shard, getChannel(shard).sequence + 1);
            }
        };
        urgentShards.forEach(addNextSequence);
        ordinaryShards.forEach(addNextSequence);
        idleShards.forEach(addNextSequence);
        return sequences;
    }

    public long getAcknowledgedSequence(int shard) {
        return getChannel(shard).acknowledgedSequence;
    }

    public void close() {
        closed = true;
    }

    private void sendChangedLists() {
        int queuedCount = getQueuedCount();
        // A stop aborts hundreds of moves, and a backup changes every list.
        boolean isDeferring =
                queuedCount > MAX_LISTS_PER_TURN && context.stopPriority().isActive();
        sendLists(Math.min(MAX_LISTS_PER_TURN, isDeferring ? urgentShards.getSize() : queuedCount));
        if (!isDeferring) {
            sendUrgentLists();
        }
        if (canSend() && getQueuedCount() > 0 && !continuationScheduled) {
            continuationScheduled = true;
            context.env().scheduler().schedule(1, () -> {
                continuationScheduled = false;
                flushTask.request();
            });
        }
    }

    private int getQueuedCount() {
        return urgentShards.getSize() + ordinaryShards.getSize() + idleShards.getSize();
    }

    /** A leader that has entered a later term may already have applied entries that its own term must not list. */
    private boolean canSend() {
        return !closed && context.replica().getTerm() == context.term();
    }

    private void sendUrgentLists() {
        long endUs = context.env().scheduler().getNowUs() + MAX_URGENT_TURN_US;
        while (!urgentShards.isEmpty() && canSend() && context.env().scheduler().getNowUs() < endUs) {
            sendLists(Math.min(MAX_LISTS_PER_TURN, urgentShards.getSize()));
        }
    }

    private void sendLists(int listCount) {
        for (int count = 0; count < listCount && canSend(); count++) {
            ListQueue queue =
                    !urgentShards.isEmpty() ? urgentShards : ordinaryShards.isEmpty() ? idleShards : ordinaryShards;
            int shard = queue.removeFirst();
            lazyShards.remove(shard);
            if (context.state().membership.getStatus(shard) == ShardStatus.SHARD_STATUS_FORMING) {
                continue;
            }
            Channel channel = getChannel(shard);
            channel.sequence++;
            for (TrackedCopy tracked : channel.copies) {
                if (tracked.copy.isCommitted() && tracked.getSide(shard).commitSequence == 0) {
                    tracked.getSide(shard).commitSequence = channel.sequence;
                }
            }
            channel.message = Envelope.newBuilder()
                    .setDirective(Directives.createDirective(
                            context,
                            shard,
                            channel.sequence,
                            checksumMarker,
                            channel.copies,
                            abortConfirmations.getConfirmedMoveIds(shard),
                            channel.missedArrivalVersion,
                            correctionGate.deferCorrection(context.reports().getReport(shard))))
                    .build();
            channel.builtMs = context.getNowMs();
            channel.resendCount = 0;
            if (unacknowledgedShards.add(shard)) {
                channel.progressMs = context.getNowMs();
            }
            sendList(shard, channel);
        }
    }

    private void sendList(int shard, Channel channel) {
        if (context.state().isRolledBack()) {
            return;
        }
        channel.sentMs = context.getNowMs();
        int leaderNode = context.reports().getLeaderNode(shard);
        List<Integer> replicas = context.state().getTopology().getShards(shard).getReplicasList();
        // A sole replica's former server elects itself if it starts on an old disk. A correction would let it serve.
        boolean isFormerMember =
                channel.message.getDirective().hasOwnershipCorrection() && !replicas.contains(leaderNode);
        List<Integer> nodes =
                leaderNode != 0 && channel.resendCount == 0 && !isFormerMember ? List.of(leaderNode) : replicas;
        nodes.forEach(node -> context.env().network().send(node, Lane.CONTROL, channel.message));
    }

    private Channel getChannel(int shard) {
        while (channels.size() <= shard) {
            channels.add(new Channel());
        }
        return channels.get(shard);
    }
}
