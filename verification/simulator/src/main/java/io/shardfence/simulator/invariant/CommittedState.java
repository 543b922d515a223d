package io.shardfence.simulator.invariant;

import io.shardfence.protocol.wire.ActionEffects;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Violation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/** The chunk map, moves, holds and jobs, derived from the coordinator log alone and independently of its own state. */
public final class CommittedState implements ClusterObserver {
    private final Map<Integer, RoaringBitmap> chunksByShard = new TreeMap<>();
    private final Long2ObjectLinkedOpenHashMap<CopyRecord> undecidedMoves = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<String, Command> commands = new TreeMap<>();
    private final Set<String> acknowledgedStops = new TreeSet<>();
    private final Set<String> releasedStops = new TreeSet<>();
    private final Set<String> abortedJobs = new TreeSet<>();
    private final List<CopyRecord> committedMoves = new ArrayList<>();
    private final LongOpenHashSet committedMoveIds = new LongOpenHashSet();
    private final Long2ObjectOpenHashMap<CopyRecord> openedMoves = new Long2ObjectOpenHashMap<>();
    private long mapVersion;
    private int chunkCount;

    public CommittedState(Topology initialTopology) {
        chunkCount = initialTopology.getChunkCount();
        for (ShardInfo shard : initialTopology.getShardsList()) {
            getChunks(shard.getId()).or(ChunkSets.fromRanges(List.of(shard.getInitialChunks())));
        }
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        ActionEffects effects = action.getEffects();
        if (action.hasStop() || action.hasAbort()) {
            Command command = action.hasStop() ? action.getStop() : action.getAbort();
            if (!effects.getReplayed()) {
                commands.putIfAbsent(command.getId(), command);
            }
        }
        effects.getAbortedMoveIdsList().forEach(move -> undecidedMoves.remove((long) move));
        effects.getOpenedMovesList().forEach(move -> undecidedMoves.put(move.getMoveId(), move));
        effects.getOpenedMovesList().forEach(move -> openedMoves.put(move.getMoveId(), move));
        effects.getCommittedMovesList().forEach(this::commitMove);
        effects.getOutcomesList().forEach(this::recordOutcome);
        if (action.hasSplit() && accepted) {
            splitChunks();
        }
        mapVersion = Math.max(mapVersion, effects.getMapVersion());
    }

    public int getChunkCount() {
        return chunkCount;
    }

    public long getMapVersion() {
        return mapVersion;
    }

    public Collection<CopyRecord> getUndecidedMoves() {
        return undecidedMoves.values();
    }

    public boolean isUndecided(long moveId) {
        return undecidedMoves.containsKey(moveId);
    }

    /** Returns the chunks of a move that was opened since the last split. */
    public RoaringBitmap getMoveChunks(long moveId) {
        return ChunkSets.fromMove(openedMoves.getOrDefault(moveId, CopyRecord.getDefaultInstance()));
    }

    public boolean isCommitted(long moveId) {
        return committedMoveIds.contains(moveId);
    }

    /** Returns all committed moves, oldest first. */
    public List<CopyRecord> getCommittedMoves() {
        return Collections.unmodifiableList(committedMoves);
    }

    /** Returns the stops that returned OK and that no start has released. */
    public Set<String> getAcknowledgedStops() {
        return Collections.unmodifiableSet(acknowledgedStops);
    }

    public Set<String> getReleasedStops() {
        return Collections.unmodifiableSet(releasedStops);
    }

    /** Returns the chunks that the map gives to {@code shard}. The caller must not change them. */
    public RoaringBitmap getChunks(int shard) {
        return chunksByShard.computeIfAbsent(shard, unused -> new RoaringBitmap());
    }

    private void splitChunks() {
        if (!acknowledgedStops.isEmpty()) {
            throw new Violation("NoSplitAfterStop", "the chunks split during the stops " + acknowledgedStops);
        }
        if (!undecidedMoves.isEmpty()) {
            throw new Violation("SplitKeepsOwners", "the moves " + undecidedMoves.keySet() + " outlived a split");
        }
        chunkCount *= 2;
        chunksByShard.replaceAll((shard, chunks) -> ChunkSets.scaleChunks(chunks, 2));
        openedMoves.clear();
    }

    private void commitMove(CopyRecord move) {
        RoaringBitmap chunks = ChunkSets.fromMove(move);
        if (!acknowledgedStops.isEmpty()) {
            throw new Violation(
                    "NoCommitAfterStop",
                    "move " + move.getMoveId() + " committed during the stops " + acknowledgedStops);
        }
        if (abortedJobs.contains(move.getJob())) {
            throw new Violation(
                    "AbortIsFinal", "move " + move.getMoveId() + " committed after the abort of job " + move.getJob());
        }
        if (undecidedMoves.remove(move.getMoveId()) == null) {
            throw new Violation("OneDecision", "move " + move.getMoveId() + " committed although it was not open");
        }
        if (!getChunks(move.getDonor()).contains(chunks)) {
            throw new Violation(
                    "SingleOwner",
                    "move " + move.getMoveId() + " took chunks that shard " + move.getDonor() + " does not own");
        }
        getChunks(move.getDonor()).andNot(chunks);
        getChunks(move.getRecipient()).or(chunks);
        committedMoves.add(move);
        committedMoveIds.add(move.getMoveId());
    }

    private void recordOutcome(CommandReply reply) {
        if (reply.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_OK) {
            return;
        }
        Command command = commands.getOrDefault(reply.getId(), Command.getDefaultInstance());
        if (command.hasStop()) {
            acknowledgedStops.add(reply.getId());
        } else if (command.hasAbort()) {
            abortedJobs.add(command.getAbort().getJob());
        }
        reply.getOutcome().getReleasedList().forEach(acknowledgedStops::remove);
        releasedStops.addAll(reply.getOutcome().getReleasedList());
    }
}
