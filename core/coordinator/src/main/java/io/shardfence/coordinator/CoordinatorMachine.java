package io.shardfence.coordinator;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.context.ClusterClock;
import io.shardfence.coordinator.context.HoldReceipts;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.OperationRates;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.leader.Leader;
import io.shardfence.coordinator.monitor.HealthProber;
import io.shardfence.coordinator.monitor.NodeLiveness;
import io.shardfence.coordinator.monitor.ShardReports;
import io.shardfence.coordinator.request.LocalReplica;
import io.shardfence.coordinator.request.RequestRouter;
import io.shardfence.coordinator.state.ActionResult;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.coordinator.state.Membership;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.CoordinatorEntry;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.raft.Replica;
import io.shardfence.raft.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the coordinator's state to its Raft replica, and runs a {@link Leader} for each term that the replica leads. */
final class CoordinatorMachine implements StateMachine, LocalReplica {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorMachine.class);

    private final Host host;
    private final KeyValueStore store;
    private final Replica replica;
    private final HoldReceipts holdReceipts = new HoldReceipts();
    private @Nullable ClusterState state;
    private @Nullable Leader leader;
    private long initializationTerm;
    private long topologyVersion;

    /** What outlives a machine, which a Raft snapshot can replace. */
    record Host(
            Environment env,
            CoordinatorRules rules,
            ClusterSpec spec,
            ShardReports reports,
            NodeLiveness liveness,
            HealthProber prober,
            OperationRates operationRates,
            RequestRouter router,
            Bootstrap bootstrap,
            Consumer<ClusterState> topologyListener) {}

    CoordinatorMachine(Host host, KeyValueStore store, Replica replica) {
        this.host = host;
        this.store = store;
        this.replica = replica;
        state = ClusterState.restore(store, host.rules(), host.env().tracer());
        if (state != null) {
            holdReceipts.recordHolds(state, host.env().scheduler()::getNowMs);
        }
        announceTopology();
    }

    @Override
    public void apply(long index, long term, ByteString command, @Nullable Object context) {
        CoordinatorEntry entry = Protos.parse(CoordinatorEntry.parser(), command);
        CoordinatorAction first = entry.getActions(0);
        if (state == null) {
            state = ClusterState.create(
                    store,
                    host.rules(),
                    host.env().tracer(),
                    first.hasRecoveryStep() ? first.getRecoveryStep().getBegin().getSpec() : first.getInitialize());
        }
        if (first.hasRecoveryStep()) {
            if (!first.getRecoveryStep().hasMapPart()) {
                // The leader's parts refer to the state that the step replaces.
                close();
            }
            state = state.recovery.prepareState(first.getRecoveryStep());
        }
        state.decisions.beginEntry(index, term, replica.getAppliedLeadershipId());
        for (int ordinal = 0; ordinal < entry.getActionsCount(); ordinal++) {
            ActionResult result = state.applyAction(index, term, entry, ordinal);
            holdReceipts.recordHolds(state, () -> replica.getReceiptTimeMs(index));
            if (entry.getActions(ordinal).getUnmatchedCoordinatorsCount() > 0) {
                // After a restart it must refuse them before a leader has told it the commit index.
                replica.requestStateFlush();
            }
            if (leader != null && leader.getTerm() == term && context instanceof Proposer.Proposal proposal) {
                proposal.callbacks().get(ordinal).accept(result);
            }
        }
        if (first.getInitialize().getFounderDiskIdsCount() > 0) {
            host.bootstrap().joinFirstHistory(first.getInitialize());
        }
        announceTopology();
        if (leader != null) {
            leader.onEntryApplied();
        } else if (replica.isLeader()) {
            onLeadershipChange();
        }
    }

    @Override
    public void saveChanges() {
        if (state != null) {
            state.saveCheckpoint();
        }
    }

    @Override
    public void onLeadershipChange() {
        if (leader != null && (!replica.isLeader() || replica.getTerm() != leader.getTerm())) {
            close();
        }
        if (leader == null && replica.isLeader()) {
            beginLeading();
        }
        host.router().dispatchAll();
    }

    @Override
    public void close() {
        if (leader != null) {
            leader.close();
            leader = null;
        }
    }

    @Override
    public Replica getReplica() {
        return replica;
    }

    @Override
    public @Nullable ClusterState getState() {
        return state;
    }

    /** Raft reports a loss of leadership only at the end of the turn, so this checks for itself. */
    @Override
    public @Nullable Leader getLeader() {
        return leader != null && replica.isLeader() && replica.getTerm() == leader.getTerm() ? leader : null;
    }

    private void beginLeading() {
        long term = replica.getTerm();
        if (state != null) {
            LOG.info("leading the coordinator group: term={} map_version={}", term, state.getMapVersion());
            leader = new Leader(
                    new LeaderContext(host.env(), host.rules(), state, replica, host.reports(), host.liveness()),
                    host.prober(),
                    host.operationRates(),
                    holdReceipts,
                    host.spec().getTopology());
            leader.start();
        } else {
            proposeInitialization();
        }
    }

    /** Begins the cluster's log, if this replica leads an empty one and every node has answered that it is empty. */
    void proposeInitialization() {
        long term = replica.getTerm();
        if (state == null
                && replica.isLeader()
                && initializationTerm != term
                && host.bootstrap().canDrawHistoryId()) {
            ClusterSpec.Builder spec = host.spec().toBuilder()
                    .addAllFounderDiskIds(host.bootstrap().listFounderDiskIds());
            spec.getTopologyBuilder().setHistoryId(Histories.drawId(host.env().random()));
            spec.getTopologyBuilder()
                    .setClusterVersion(host.env().version().getReport().getMaxVersion());
            CoordinatorAction initialize =
                    CoordinatorAction.newBuilder().setInitialize(spec).build();
            ClusterClock clock = new ClusterClock(host.env().scheduler(), host.rules(), replica, () -> 0);
            if (replica.propose(Proposer.encodeEntry(clock, List.of(initialize)), null)) {
                initializationTerm = term;
            }
        }
    }

    private void announceTopology() {
        if (state != null && state.getTopology().getVersion() != topologyVersion) {
            host.env().version().activateVersion(Topologies.getClusterVersion(state.getTopology()));
            topologyVersion = state.getTopology().getVersion();
            state.membership.getRecentTopologies().addTopology(state.getTopology());
            host.reports().setChunkCount(state.getTopology().getChunkCount());
            host.topologyListener().accept(state);
            replica.setTargetMembers(Membership.getMembers(state.getTopology(), NodeRole.NODE_ROLE_COORDINATOR), 0);
        }
    }
}
