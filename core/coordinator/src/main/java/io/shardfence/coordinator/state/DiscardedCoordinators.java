package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.CoordinatorIdentity;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The coordinators that joined in a history which a restore of volumes has discarded. A coordinator has a join id only once its
 * addition is committed, so an entry that names it follows that addition in every log that has it. See journal/bugs/suspend-1.md.
 */
public final class DiscardedCoordinators {
    private final ClusterState state;
    private final Set<CoordinatorIdentity> identities;

    DiscardedCoordinators(ClusterState state, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        identities = new LinkedHashSet<>(checkpoint.getDiscardedCoordinatorsList());
    }

    /** After a rollback it returns false, as {@link ClusterState#isUnknownNode} does. */
    public boolean contains(CoordinatorIdentity coordinator) {
        return !state.isRolledBack() && identities.contains(coordinator);
    }

    /** Returns whether this state has neither added nor discarded {@code coordinator}. On a follower it may only lag. */
    public boolean isUnmatched(CoordinatorIdentity coordinator) {
        return coordinator.getJoinId() != 0
                && !state.isRolledBack()
                && !identities.contains(coordinator)
                && !wasAdded(coordinator);
    }

    /** A replica that applied the addition with version 0.6.0 has no join id to compare. */
    private boolean wasAdded(CoordinatorIdentity coordinator) {
        return state.membership.wasAssigned(coordinator.getNode())
                && coordinator.getJoinId()
                        == state.getTopology().getJoinIdsOrDefault(coordinator.getNode(), coordinator.getJoinId());
    }

    void addUnmatched(List<CoordinatorIdentity> coordinators) {
        coordinators.stream().filter(this::isUnmatched).forEach(identities::add);
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.addAllDiscardedCoordinators(identities);
    }
}
