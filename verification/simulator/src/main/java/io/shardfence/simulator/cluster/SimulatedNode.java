package io.shardfence.simulator.cluster;

import io.shardfence.coordinator.CoordinatorNode;
import io.shardfence.fakes.DiskFailureException;
import io.shardfence.fakes.FakeDamagedStores;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeLogStore;
import io.shardfence.fakes.FakeMarkerStore;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeSavedRows;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.fakes.MessageCost;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.NodeHistory;
import io.shardfence.protocol.env.BackupWorkers;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.NodeVersion;
import io.shardfence.protocol.env.UnsupportedVersionException;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.VersionReport;
import io.shardfence.raft.RaftOptions;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.node.ServerNode;
import io.shardfence.shard.node.ShardView;
import io.shardfence.shard.state.ShardState;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, and the production coordinator or server logic in the process that currently runs on it. */
public final class SimulatedNode {
    private final SimulatedCluster cluster;
    private final NodeInfo info;
    private FakeDisk disk;
    private boolean hasWrongRows;
    private int divergentShard = -1;
    private FakeProcess process;
    private @Nullable CoordinatorNode coordinator;
    private @Nullable ServerNode server;
    private @Nullable Supplier<SimulatedRouter> routerFactory;
    private @Nullable SimulatedRouter router;
    private @Nullable BackupWorkers backupWorkers;
    private @Nullable FakeStateStore stateStore;
    private long wallClockOffsetUs;
    private long deferDelayUs;
    private long storeWriteCostUs;
    private MessageCost messageCost = MessageCost.NONE;
    private VersionRange release = VersionRange.SUPPORTED;
    private NodeVersion version = NodeVersion.createDefault();
    private boolean retired;
    private boolean forcesBootstrap;

    SimulatedNode(SimulatedCluster cluster, NodeInfo info) {
        this.cluster = cluster;
        this.info = info;
        disk = new FakeDisk(cluster.getScheduler());
        process = cluster.getScheduler().createProcess();
        process.crash();
    }

    /** Starts a process on the disk, unless one runs or the node is retired. */
    public void start() {
        if (isRunning() || retired) {
            return;
        }
        cluster.getTimeline().addLine(() -> this + " starts");
        process = cluster.getScheduler().createProcess();
        process.setWallClockOffsetUs(wallClockOffsetUs);
        process.setDeferDelayUs(deferDelayUs);
        process.setStoreWriteCostUs(storeWriteCostUs);
        process.setMessageCost(messageCost);
        try {
            startLogic(cluster.getNetwork().connect(getId(), process));
            installLoadWorkers();
        } catch (DiskFailureException | UnsupportedVersionException e) {
            process.crash();
            cluster.getTimeline().addLine(() -> this + " refuses to start: " + e.getMessage());
        }
    }

    /** As {@link #start} with {@code --bootstrap}, which is otherwise given only until the cluster has formed. */
    public void startWithBootstrap() {
        forcesBootstrap = true;
        start();
        forcesBootstrap = false;
    }

    /** Ends the node for good, as an operator does after its removal. */
    public void retire() {
        retired = true;
        process.crash();
    }

    /** Undoes {@link #retire}. */
    public void reinstate() {
        retired = false;
        start();
    }

    /** Crashes the process and exchanges the disk. */
    public void replaceDisk(FakeDisk replacement) {
        process.crash();
        disk = replacement;
    }

    /** The next process is of a build that supports {@code versions}. */
    public void installRelease(VersionRange versions) {
        release = versions;
    }

    /** Returns the versions of the latest process. */
    public VersionReport getVersion() {
        return version.getReport();
    }

    public void setWallClockOffsetUs(long offsetUs) {
        wallClockOffsetUs = offsetUs;
        process.setWallClockOffsetUs(offsetUs);
    }

    public void setDeferDelayUs(long delayUs) {
        deferDelayUs = delayUs;
        process.setDeferDelayUs(delayUs);
    }

    public void setStoreWriteCostUs(long costUs) {
        storeWriteCostUs = costUs;
        process.setStoreWriteCostUs(costUs);
    }

    public void setMessageCost(MessageCost cost) {
        messageCost = cost;
        process.setMessageCost(cost);
    }

    /** Declares that a script has changed this node's stored rows, so that no invariant takes them for the right ones. */
    public void markWrongRows() {
        hasWrongRows = true;
    }

    /** Declares that writes will meet this node's wrong rows, so that the replicas of {@code shard} need agree only on their entries. */
    public void markDivergentShard(int shard) {
        divergentShard = shard;
    }

    boolean isDivergent(int shard) {
        return shard == divergentShard;
    }

    boolean hasWrongRows() {
        return hasWrongRows;
    }

    public int getId() {
        return info.getId();
    }

    public NodeInfo getInfo() {
        return info;
    }

    public boolean isCoordinator() {
        return info.getRole() == NodeRole.NODE_ROLE_COORDINATOR;
    }

    /** Returns whether a process exists. It may be paused. */
    public boolean isRunning() {
        return !process.isCrashed();
    }

    public FakeProcess getProcess() {
        return process;
    }

    public FakeDisk getDisk() {
        return disk;
    }

    public FakeStateStore getStateStore() {
        return Objects.requireNonNull(stateStore, () -> this + " has never started");
    }

    public CoordinatorNode getCoordinator() {
        return Objects.requireNonNull(coordinator, () -> this + " has never run a coordinator");
    }

    public ServerNode getServer() {
        return Objects.requireNonNull(server, () -> this + " has never run a server");
    }

    /** Returns the router of the running server. It is created on demand, because most runs have only external clients. */
    public SimulatedRouter getRouter() {
        if (router == null) {
            router = Objects.requireNonNull(routerFactory, () -> this + " has never run a server")
                    .get();
        }
        return router;
    }

    public boolean isParked() {
        return (server != null ? server.getMarkerKeeper() : getCoordinator().getMarkerKeeper()).isParked();
    }

    public RaftHost getRaftHost() {
        return server != null ? server.getRaftHost() : getCoordinator().getRaftHost();
    }

    public NodeHistory getHistory() {
        return server != null ? server.getHistory() : getCoordinator().getHistory();
    }

    public Topology getTopology() {
        return server != null ? server.getTopology() : getCoordinator().getTopology();
    }

    public List<ShardView> getShardViews() {
        return server == null ? List.of() : server.getShardViews();
    }

    public @Nullable ShardState findShardState(int shard) {
        for (ShardView view : getShardViews()) {
            if (view.shard() == shard) {
                return view.state();
            }
        }
        return null;
    }

    /** Returns whether the node runs, hosts every group that {@code topology} gives it, and waits for no peer or snapshot. */
    public boolean isRecovered(Topology topology) {
        if (!isRunning()
                || isParked()
                || disk.hasCorruptRange()
                || disk.getKeptDisk() != null
                || !getRaftHost().getWaitingReplicas().isEmpty()
                || !getRaftHost().describeRebuilds().isEmpty()) {
            return false;
        }
        return isCoordinator()
                ? getRaftHost().hasGroup(Groups.COORDINATOR)
                : getTopology().getVersion() >= topology.getVersion()
                        && topology.getShardsList().stream()
                                .allMatch(shard -> !shard.getReplicasList().contains(getId())
                                        || getRaftHost().hasGroup(shard.getId()));
    }

    /** Describes the node's groups, for the end of a timeline. */
    public String describeState() {
        if (!isRunning()) {
            return this + " does not run";
        }
        return this + " has topology version " + getTopology().getVersion() + " and the groups "
                + getRaftHost().getGroups()
                + ", leads the shards "
                + getShardViews().stream()
                        .filter(ShardView::leader)
                        .map(ShardView::shard)
                        .toList()
                + ", waits in "
                + getRaftHost().getWaitingReplicas().stream()
                        .map(Timeline::formatMessage)
                        .toList()
                + ", and rebuilds "
                + getRaftHost().describeRebuilds().stream()
                        .map(Timeline::formatMessage)
                        .toList();
    }

    @Override
    public String toString() {
        return "node " + getId();
    }

    private void restartOnDisk(FakeDisk replacement) {
        cluster.getTimeline().addLine(() -> this + " exchanges its stores");
        replaceDisk(replacement);
        cluster.getScheduler().schedule(0, this::start);
    }

    private void startLogic(FakePort port) {
        version = new NodeVersion(release.toString(), release, activeVersion -> {});
        Environment env = port.createEnvironment(cluster.createTracer(this)).withVersion(version);
        disk.setProbeListener(cluster::hitProbe);
        FakeLogStore logStore = new FakeLogStore(disk, process);
        stateStore = new FakeStateStore(disk, process);
        stateStore
                .getTableFiles()
                .setMaxPieceBytes(
                        Math.min(Limits.MAX_PIECE_BYTES, 2 * cluster.getShape().maxPageBytes()));
        RuleSet rules = cluster.getRules();
        RaftOptions options = cluster.getShape().raftOptions().withRecoveryRules(rules.createRecoveryRules());
        ClusterSpec spec = cluster.getClusterFile();
        DamagedStores damagedStores = new FakeDamagedStores(disk, process, this::restartOnDisk);
        if (isCoordinator()) {
            boolean bootstrap =
                    (forcesBootstrap || cluster.getTopology().getVersion() == 0) && !damagedStores.hasKeptStores();
            coordinator = new CoordinatorNode(
                    env,
                    logStore,
                    stateStore,
                    disk,
                    new FakeMarkerStore(disk, process),
                    spec,
                    bootstrap,
                    rules.createCoordinatorRules(),
                    options);
            port.addEndpoint(coordinator);
            coordinator.enableStoreReplacement(damagedStores);
            coordinator.start();
        } else {
            server = new ServerNode(
                    env,
                    logStore,
                    stateStore,
                    disk,
                    new FakeMarkerStore(disk, process),
                    new FakeSavedRows(disk, process),
                    spec.getTopology(),
                    rules.createShardRules(cluster.getShape()),
                    options);
            port.addEndpoint(server);
            router = null;
            routerFactory = () -> new SimulatedRouter(cluster.getScheduler(), env, port, getServer());
            if (backupWorkers != null) {
                server.setBackupWorkers(backupWorkers);
            }
            server.enableStoreReplacement(damagedStores);
            server.start();
        }
    }

    /** Gives a running server the cluster's workers for loads. */
    void installLoadWorkers() {
        if (server != null && isRunning()) {
            cluster.createLoadWorkers(this).ifPresent(server::setLoadWorkers);
        }
    }

    public void setBackupWorkers(BackupWorkers workers) {
        backupWorkers = workers;
        if (server != null) {
            server.setBackupWorkers(workers);
        }
    }
}
