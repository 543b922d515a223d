package io.shardfence.simulator.cluster;

import io.shardfence.coordinator.state.CoordinatorView;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.RaftProbe;
import io.shardfence.routing.ClusterClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes and clients of one run, on one scheduler and one network. */
public final class SimulatedCluster {
    private final ClusterShape shape;
    private final RuleSet rules;
    private final FakeScheduler scheduler;
    private final FakeNetwork network;
    private final Timeline timeline;
    private final ReplicationMonitor monitor = new ReplicationMonitor();
    private final Map<Integer, SimulatedNode> nodes = new LinkedHashMap<>();
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<Tracer> tracers = new ArrayList<>();
    private final Map<Enum<?>, Long> probeCounts = new LinkedHashMap<>();
    private final Set<Long> damagedCopies = new TreeSet<>();
    private ClusterSpec clusterFile;
    private Topology topology;
    private int lastClientAddress;
    private boolean allowsRollback;

    /** Creates the nodes without starting them. */
    private @Nullable Function<SimulatedNode, LoadWorkers> loadWorkersFactory;

    public SimulatedCluster(long seed, ClusterShape shape, RuleSet rules) {
        this.shape = shape;
        this.rules = rules;
        scheduler = new FakeScheduler(seed);
        network = new FakeNetwork(scheduler);
        timeline = new Timeline(scheduler);
        clusterFile = shape.createSpec();
        topology = clusterFile.getTopology();
        topology.getNodesList().forEach(info -> nodes.put(info.getId(), new SimulatedNode(this, info)));
        network.addFilter(this::observeMessage);
        monitor.addObserver(new TimelineWriter(timeline));
    }

    /** {@code factory} serves every server process, present and future. */
    public void setLoadWorkers(Function<SimulatedNode, LoadWorkers> factory) {
        loadWorkersFactory = factory;
        getAllNodes().forEach(SimulatedNode::installLoadWorkers);
    }

    Optional<LoadWorkers> createLoadWorkers(SimulatedNode node) {
        return Optional.ofNullable(loadWorkersFactory).map(factory -> factory.apply(node));
    }

    public void addObserver(ClusterObserver observer) {
        monitor.addObserver(observer);
    }

    /** {@code tracer} gets every call of every node and client, so it sees each entry once for each replica. */
    public void addTracer(Tracer tracer) {
        tracers.add(tracer);
    }

    /** Ends the checks of replicas and the calls of observers, which assume that each group has one history. The topology is then that of the leader. */
    public void allowRollback() {
        allowsRollback = true;
    }

    /** Adds a node that the coordinator has accepted to the cluster file, without starting it. */
    public SimulatedNode addNode(NodeInfo info) {
        ClusterSpec.Builder edited = clusterFile.toBuilder();
        edited.getTopologyBuilder().addNodes(info);
        clusterFile = edited.build();
        SimulatedNode node = new SimulatedNode(this, info);
        nodes.put(info.getId(), node);
        return node;
    }

    public SimulatedClient startClient() {
        return startClient(0);
    }

    public SimulatedClient startClient(long restoreToken) {
        FakeProcess process = scheduler.createProcess();
        FakePort port = network.connect(--lastClientAddress, process);
        ClusterClient client =
                new ClusterClient(port.createEnvironment(new ProbeTracer()), clusterFile.getTopology(), restoreToken);
        port.addEndpoint(client);
        SimulatedClient started = new SimulatedClient(lastClientAddress, process, client);
        clients.add(started);
        return started;
    }

    public SimulatedNode getNode(int id) {
        return Objects.requireNonNull(nodes.get(id), () -> "there is no node " + id);
    }

    /** Returns every node that ever existed, removed ones included. */
    public List<SimulatedNode> getAllNodes() {
        return List.copyOf(nodes.values());
    }

    /** Returns the nodes of the committed topology. */
    public List<SimulatedNode> getMembers() {
        return topology.getNodesList().stream()
                .map(info -> nodes.get(info.getId()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the addresses of all nodes and of the running clients. */
    public List<Integer> getAddresses() {
        return Stream.concat(
                        nodes.keySet().stream(),
                        clients.stream()
                                .filter(client -> !client.process().isCrashed())
                                .map(SimulatedClient::address))
                .toList();
    }

    /** Returns the running coordinator that believes that it leads, with the highest term. */
    public Optional<SimulatedNode> findCoordinatorLeader() {
        return nodes.values().stream()
                .filter(node -> node.isCoordinator()
                        && node.isRunning()
                        && node.getCoordinator().isLeader())
                .max(Comparator.comparingLong(node -> node.getCoordinator().getTerm()));
    }

    /** Returns a running server that believes that it leads {@code shard}. */
    public Optional<SimulatedNode> findShardLeader(int shard) {
        return nodes.values().stream()
                .filter(node -> node.isRunning()
                        && node.getShardViews().stream().anyMatch(view -> view.shard() == shard && view.leader()))
                .findFirst();
    }

    public boolean allowsRollback() {
        return allowsRollback;
    }

    /** Returns the newest topology that any coordinator has applied, or version 0. */
    public Topology getTopology() {
        return topology;
    }

    public void hitProbe(Enum<?> probe) {
        probeCounts.merge(probe, 1L, Long::sum);
        if (probe == RaftProbe.DIVERGED_LOG_REPLACED && !allowsRollback) {
            throw new Violation("ReplicasAgree", "a leader has contradicted a committed entry");
        }
    }

    public Map<Enum<?>, Long> getProbeCounts() {
        return Collections.unmodifiableMap(probeCounts);
    }

    /** Returns the mutable set of the copies whose batches a fault has changed. Only their checksums may differ. */
    public Set<Long> getDamagedCopies() {
        return damagedCopies;
    }

    public ClusterShape getShape() {
        return shape;
    }

    public FakeScheduler getScheduler() {
        return scheduler;
    }

    public FakeNetwork getNetwork() {
        return network;
    }

    public Timeline getTimeline() {
        return timeline;
    }

    public ClusterSpec getClusterFile() {
        return clusterFile;
    }

    /** Takes effect on the nodes and clients that start from now on. */
    public void setClusterFile(ClusterSpec file) {
        clusterFile = file;
    }

    RuleSet getRules() {
        return rules;
    }

    Tracer createTracer(SimulatedNode node) {
        return new ProbeTracer() {
            @Override
            public void onCoordinatorAction(
                    long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {
                CoordinatorView view = node.getCoordinator().getView();
                if (view != null
                        && (allowsRollback
                                ? node.getCoordinator().isLeader()
                                : view.getTopology().getVersion() > topology.getVersion())) {
                    topology = view.getTopology();
                }
                tracers.forEach(tracer -> tracer.onCoordinatorAction(index, ordinal, term, action, accepted));
                if (!allowsRollback) {
                    monitor.onCoordinatorAction(node, index, ordinal, term, action, accepted);
                }
            }

            @Override
            public void onRowChange(int shard, int chunk) {
                tracers.forEach(tracer -> tracer.onRowChange(shard, chunk));
            }

            @Override
            public void onShardEntry(int shard, long index, ShardEntry entry, boolean accepted) {
                tracers.forEach(tracer -> tracer.onShardEntry(shard, index, entry, accepted));
                if (!allowsRollback) {
                    monitor.onShardEntry(node, shard, index, entry, accepted);
                }
            }
        };
    }

    private boolean observeMessage(int sender, int unusedReceiver, Lane unusedLane, Envelope message) {
        if (!allowsRollback && message.hasRaft() && message.getRaft().getMessagesCount() > 0) {
            monitor.onRaftBatch(getNode(sender), message.getRaft());
        }
        return true;
    }

    private class ProbeTracer implements Tracer {
        @Override
        public void hitProbe(Enum<?> probe) {
            SimulatedCluster.this.hitProbe(probe);
            tracers.forEach(tracer -> tracer.hitProbe(probe));
        }
    }
}
