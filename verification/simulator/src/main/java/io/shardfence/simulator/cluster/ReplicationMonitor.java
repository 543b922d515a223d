package io.shardfence.simulator.cluster;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.ShardState;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that replicas agree, and reduces each group to one sequence of steps for the {@link ClusterObserver}s. Replicated
 * state changes only when an entry is applied, so a check at each entry is a check after every step.
 */
final class ReplicationMonitor {
    private static final int ORDINAL_BITS = 24;
    private static final int GROUP_BITS = 16;

    private final List<ClusterObserver> observers = new ArrayList<>();
    private final Long2ObjectOpenHashMap<CoordinatorStep> coordinatorSteps = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<ShardStep> shardSteps = new Long2ObjectOpenHashMap<>();
    private final Long2LongOpenHashMap lastPositions = new Long2LongOpenHashMap();
    private final Long2IntOpenHashMap leaders = new Long2IntOpenHashMap();
    private final LongOpenHashSet copyIdsWithGap = new LongOpenHashSet();
    private final LongOpenHashSet divergentShards = new LongOpenHashSet();
    private final CopiedRows copiedRows = new CopiedRows();

    private record CoordinatorStep(long term, CoordinatorAction action, boolean accepted) {}

    private record ShardStep(ShardEntry entry, boolean accepted, long stateDigest) {}

    void addObserver(ClusterObserver observer) {
        observers.add(observer);
    }

    void onCoordinatorAction(
            SimulatedNode node, long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {
        long position = index << ORDINAL_BITS | ordinal;
        CoordinatorStep step = new CoordinatorStep(term, action, accepted);
        if (checkAgreement(
                node, Groups.COORDINATOR, index, position, coordinatorSteps.putIfAbsent(position, step), step)) {
            observers.forEach(observer -> observer.onCoordinatorAction(node, term, action, accepted));
        }
    }

    void onShardEntry(SimulatedNode node, int shard, long index, ShardEntry entry, boolean accepted) {
        if (node.isDivergent(shard)) {
            divergentShards.add(shard);
        }
        ShardState state = Objects.requireNonNull(node.findShardState(shard));
        checkCopyFailure(state, entry, accepted);
        checkClusterVersion(node, state, entry);
        ShardStep step = new ShardStep(entry, accepted, computeStateDigest(state));
        ShardStep expected = shardSteps.putIfAbsent(index << GROUP_BITS | shard, step);
        if (expected != null && divergentShards.contains(shard)) {
            step = new ShardStep(entry, expected.accepted(), expected.stateDigest());
        }
        if (checkAgreement(node, shard, index, index, expected, step)) {
            observers.forEach(observer -> observer.onShardEntry(node, state, entry, accepted));
        }
        if (entry.hasDirective()) {
            copiedRows.onDirective(node, index, state);
        }
    }

    void onRaftBatch(SimulatedNode sender, RaftBatch batch) {
        for (RaftMessage message : batch.getMessagesList()) {
            if (message.hasAppend()) {
                checkLeader(sender, message.getGroup(), message.getTerm());
            } else if (message.getAppendReply().getDiverged()) {
                throw new Violation(
                        "ReplicasAgree",
                        "a leader of group " + message.getGroup() + " contradicts a committed entry of " + sender);
            }
        }
    }

    /** The invariant ExactCopy exempts a copy that an entry has failed, so that entry needs a gap on some replica. */
    private void checkCopyFailure(ShardState state, ShardEntry entry, boolean accepted) {
        for (Copy copy : state.getCopies().getAllWithSegments()) {
            if (state.getCopies().findGap(copy.getId()) != null) {
                copyIdsWithGap.add(copy.getId());
            }
        }
        if (accepted && entry.hasFailedCopyId() && !copyIdsWithGap.contains(entry.getFailedCopyId())) {
            throw new Violation(
                    "ExactCopy",
                    "shard " + state.getShard() + " failed copy " + entry.getFailedCopyId()
                            + ", although no replica had a gap");
        }
    }

    private static void checkClusterVersion(SimulatedNode node, ShardState state, ShardEntry entry) {
        int shardVersion = state.getClusterVersion();
        int nodeVersion = VersionRange.decodeVersion(node.getVersion().getActiveVersion());
        if (shardVersion > nodeVersion || entry.getCopy().getClusterVersion() > shardVersion) {
            throw new Violation(
                    "VersionIsActive",
                    node + " with active version " + nodeVersion + " applied " + entry.getActionCase() + " to shard "
                            + state.getShard() + " with version " + shardVersion + "; the donor's version is "
                            + entry.getCopy().getClusterVersion());
        }
    }

    private void checkLeader(SimulatedNode node, int group, long term) {
        int previous = leaders.put(term << GROUP_BITS | group, node.getId());
        if (previous == 0) {
            observers.forEach(observer -> observer.onElection(node, group, term));
        } else if (previous != node.getId()) {
            throw new Violation(
                    "OneLeaderPerTerm",
                    "nodes " + previous + " and " + node.getId() + " both lead group " + group + " in term " + term);
        }
    }

    /** Returns whether {@code step} extends the group's sequence. */
    private boolean checkAgreement(
            SimulatedNode node, int group, long index, long position, @Nullable Object expected, Object step) {
        if (expected == null && position > lastPositions.get(group)) {
            lastPositions.put(group, position);
            return true;
        }
        if (!step.equals(expected)) {
            throw new Violation(
                    "ReplicasAgree",
                    (node + " applied " + step + " at index " + index + " of group " + group
                                    + ", where an earlier replica applied "
                                    + (expected == null ? "no command" : expected))
                            .replaceAll("\\s+", " "));
        }
        return false;
    }

    private static long computeStateDigest(ShardState state) {
        long digest = (state.getByteCount() * 31 + state.getMapVersion()) * 31 + state.getClusterVersion();
        for (Copy copy : state.getCopies().getAllWithSegments()) {
            digest += Objects.hash(
                    copy.getId(),
                    copy.getMoveId(),
                    copy.getState().getNumber(),
                    copy.getChangeCount(),
                    copy.getChangeHash().getValue(),
                    copy.getCursor().getChangeCount());
        }
        return digest;
    }
}
