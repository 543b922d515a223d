package io.shardfence.coordinator;

import io.shardfence.coordinator.leader.Leader;
import io.shardfence.coordinator.recovery.RecentLeaders;
import io.shardfence.coordinator.recovery.RecoveryDriver;
import io.shardfence.coordinator.request.LocalReplica;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Recoveries;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.SurvivingReplica;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's part in {@code recover --coordinators}: it founds an empty group, moves the node to the logged history, and
 * runs a {@link RecoveryDriver} while it leads.
 */
final class CoordinatorRecovery {
    /** A change of history closes the connections, so the followers must first learn that its entry has committed. */
    private static final long ADOPTION_DELAY_MS = 1_000;

    private final RecoveryDriver.Host host;
    private final Environment env;
    private final NodeHistory history;
    private final Bootstrap bootstrap;
    private final Supplier<@Nullable LocalReplica> local;
    private final Runnable foundGroup;
    private final RecentLeaders recentLeaders;
    private @Nullable RecoveryDriver driver;
    private long scheduledHistoryId;

    CoordinatorRecovery(
            RecoveryDriver.Host host,
            NodeHistory history,
            Bootstrap bootstrap,
            Supplier<@Nullable LocalReplica> local,
            Runnable foundGroup) {
        this.host = host;
        this.env = host.env();
        this.history = history;
        this.bootstrap = bootstrap;
        this.local = local;
        this.foundGroup = foundGroup;
        recentLeaders = new RecentLeaders(env);
    }

    /** Takes a request while no other node leads. A retryable reply only says what it waits for. */
    AdminReply.Builder pollRequest(RecoverCoordinatorsRequest request) {
        RecoveryDriver current = findDriver();
        LocalReplica replica = local.get();
        if (current != null && replica != null) {
            Leader leader = replica.getLeader();
            return current.pollRequest(
                    request,
                    leader == null ? List.of() : leader.pollUnconfirmedShards(),
                    leader != null && leader.awaitsServerTopologies());
        }
        Optional<String> blocker = bootstrap.findRecoveryBlocker();
        if (blocker.isEmpty()) {
            foundGroup.run();
            Envelope message =
                    Recoveries.createEnvelope(RecoveryMessage.newBuilder().setFoundGroup(true));
            Topologies.listCoordinators(host.clusterFile().getTopology()).stream()
                    .filter(node -> node != env.nodeId())
                    .forEach(node -> env.network().send(node, Lane.CONTROL, message));
        }
        return AdminReply.newBuilder()
                .setError(Outcomes.createRetryable(blocker.orElse(
                        "the empty coordinators are electing a leader. If that lasts and one replaces several, run `recover --trust-disks`."
                                + " Otherwise one has met the former group: stop them all, and then empty them")));
    }

    void onMessage(int peer, RecoveryMessage message) {
        RecoveryDriver current = findDriver();
        if (current != null) {
            current.onMessage(peer, message);
        } else if (message.hasFoundGroup() && bootstrap.findRecoveryBlocker().isEmpty()) {
            foundGroup.run();
        }
    }

    /** Adds to the answer to a survey of {@code recover --lost-nodes}. */
    void describeState(SurvivingReplica.Builder replica) {
        LocalReplica current = local.get();
        ClusterState state = current == null ? null : current.getState();
        replica.setLacksHistory(history.getId() == 0).setMapVersion(state == null ? 0 : state.getMapVersion());
    }

    /** Must precede the node's use of {@code state}'s topology, whose history id would lack its parent. */
    void followHistory(ClusterState state) {
        ClusterHistory child = state.recovery.getRecord().getHistory();
        if (child.getId() == 0 || child.getId() == scheduledHistoryId) {
            return;
        }
        scheduledHistoryId = child.getId();
        if (history.getId() == 0) {
            history.adoptChild(child);
        } else {
            env.scheduler().schedule(ADOPTION_DELAY_MS, () -> history.adoptChild(child));
        }
    }

    void onTick() {
        RecoveryDriver current = findDriver();
        LocalReplica replica = local.get();
        ClusterState state = replica == null ? null : replica.getState();
        if (replica != null && state != null) {
            recentLeaders.recordLeader(replica.getReplica().getLeader());
        }
        if (current == null || state == null) {
            return;
        }
        if (state.recovery.isUnfinished()
                && history.getId() == state.getTopology().getHistoryId()) {
            // The operator's command is the evidence that this history is in use.
            history.setVerified(true);
        }
        current.onTick();
    }

    private @Nullable RecoveryDriver findDriver() {
        LocalReplica replica = local.get();
        if (!(replica instanceof CoordinatorMachine) || !replica.getReplica().isLeader()) {
            driver = null;
        } else if (driver == null || driver.getTerm() != replica.getReplica().getTerm()) {
            driver = new RecoveryDriver(host, replica.getReplica(), replica::getState, recentLeaders);
        }
        return driver;
    }
}
