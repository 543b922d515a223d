package io.shardfence.coordinator.state;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Outcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The servers whose deferred repair an operator has approved. An approval lasts as long as the longest deferral. */
public final class RepairApprovals {
    private final ClusterState state;
    private final StateContext context;
    private final Map<Integer, Long> approvalTimesUs;

    RepairApprovals(ClusterState state, StateContext context, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        this.context = context;
        approvalTimesUs = new TreeMap<>(checkpoint.getRepairApprovalTimesUsMap());
    }

    public boolean isApproved(int server, long nowUs) {
        Long timeUs = approvalTimesUs.get(server);
        return timeUs != null && nowUs - timeUs < 1000 * Defaults.MAX_REPAIR_DEFERRAL_MS;
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.putAllRepairApprovalTimesUs(approvalTimesUs);
    }

    /** {@code deferredServers} is what the leader found when it logged the command. */
    Outcome approveRepair(List<Integer> deferredServers) {
        if (deferredServers.isEmpty()) {
            return Outcomes.createRejected("no repair waits for an approval");
        }
        approvalTimesUs.keySet().removeIf(server -> !isApproved(server, context.timeUs));
        Outcome.Builder outcome = Outcomes.createOk();
        for (int server : deferredServers) {
            approvalTimesUs.put(server, context.timeUs);
            outcome.addApprovedServers(Membership.getNodeName(state.getTopology(), server));
        }
        return outcome.build();
    }
}
