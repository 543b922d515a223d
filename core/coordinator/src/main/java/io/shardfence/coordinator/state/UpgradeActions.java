package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.UpgradeCheck;

/** The model's FinalizeUpgrade. The topology brings the new cluster version to every node, and a directive to every shard. */
public final class UpgradeActions {
    /** Volume snapshots of one hold then all open with one release. */
    public static final String HOLD_REFUSAL = "a hold stands, and formats do not change under one; run `start` first";

    private UpgradeActions() {}

    static Outcome finalizeUpgrade(ClusterState state, StateContext context, UpgradeCheck check) {
        if (!check.getRefusal().isEmpty()) {
            return Outcomes.createRejected(check.getRefusal());
        }
        if (check.getTargetVersion() > Topologies.getClusterVersion(state.getTopology())) {
            if (state.holds.isHeld()) {
                return Outcomes.createRejected(HOLD_REFUSAL);
            }
            state.membership.publishTopology(
                    state.getTopology().toBuilder().setClusterVersion(check.getTargetVersion()));
            state.backups.publishRepositories();
            context.listener.onSettingsChanged();
        }
        return Outcomes.createOk()
                .setClusterVersion(Topologies.getClusterVersion(state.getTopology()))
                .build();
    }
}
