package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeDamagedStores;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeLogStore;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RelaySource;
import io.shardfence.raft.host.RaftGroup;
import io.shardfence.raft.host.RaftHost;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** One process with a {@link RaftHost}, from its start to its crash. */
final class TestNode implements Endpoint, StateMachine.Factory {
    final int id;
    final FakeDisk disk;
    final FakeProcess process;
    final FakeLogStore logStore;
    final FakeStateStore stateStore;
    final RaftHost host;

    private final Map<Integer, DigestMachine> machines = new TreeMap<>();
    private final Map<Integer, RaftGroup> replicas = new TreeMap<>();
    private final TestCluster cluster;

    TestNode(int id, FakeDisk disk, TestCluster cluster) {
        this.id = id;
        this.disk = disk;
        this.cluster = cluster;
        process = cluster.scheduler.createProcess();
        process.setStoreWriteCostUs(cluster.getStoreWriteCostUs());
        logStore = new FakeLogStore(disk, process);
        stateStore = new FakeStateStore(disk, process);
        FakePort port = cluster.network.connect(id, process);
        port.addEndpoint(this);
        host = new RaftHost(port.createEnvironment(cluster), logStore, stateStore, this, cluster.options);
        host.setWitnessCandidates(group -> cluster.witnessCandidates);
        if (cluster.relaysRecoveries) {
            enableRelay(source -> true);
        }
    }

    void enableRelay(IntPredicate admitsSource) {
        host.enableRecoveryRelay(
                () -> RelaySource.newBuilder().setNode(id).build(),
                relay -> admitsSource.test(relay.getSource().getNode()));
    }

    void enableStoreReplacement() {
        host.enableStoreReplacement(
                new FakeDamagedStores(
                        disk, process, next -> cluster.scheduler.schedule(0, () -> cluster.startNode(id, next))),
                () -> Optional.of(List.of(TestCluster.GROUP)));
    }

    @Override
    public StateMachine open(int group, KeyValueStore store, Replica replica) {
        DigestMachine machine = new DigestMachine(id, store, replica, cluster.getHistory(group));
        machines.put(group, machine);
        replicas.put(group, (RaftGroup) replica);
        replica.setTargetMembers(
                cluster.getTargetVoters(group), cluster.preferredLeader, cluster.targetVersion, cluster.isTargetPaused);
        return machine;
    }

    @Override
    public void onMissingState(int group, Replica replica) {
        machines.remove(group);
        replicas.put(group, (RaftGroup) replica);
    }

    @Override
    public ByteString createRollbackCommand(long doubtId) {
        return cluster.rollbackCommand;
    }

    /** Returns the index of the last command that the machine has applied, or 0 if there is no machine. */
    long getLastIndex(int group) {
        return machines.containsKey(group) ? getMachine(group).lastIndex : 0;
    }

    boolean isRunning() {
        return !process.isCrashed() && !process.isPaused();
    }

    boolean isRecovered() {
        return isRunning()
                && host.getWaitingReplicas().isEmpty()
                && host.describeRebuilds().isEmpty();
    }

    boolean isLeader(int group) {
        return isRunning() && host.hasGroup(group) && getReplica(group).isLeader();
    }

    /** Returns null while the replica has no state. */
    DigestMachine getMachine(int group) {
        return machines.get(group);
    }

    RaftGroup getReplica(int group) {
        return replicas.get(group);
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        host.onMessage(peer, message.getRaft());
    }

    @Override
    public void onDisconnect(int peer) {
        host.onDisconnect(peer);
    }
}
