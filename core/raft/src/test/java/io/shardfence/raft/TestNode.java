package io.shardfence.raft;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeLogStore;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.wire.Envelope;
import java.util.Map;
import java.util.TreeMap;

/** One process with a {@link RaftHost}, from its start to its crash. */
final class TestNode implements Endpoint {
    final int id;
    final FakeDisk disk;
    final FakeProcess process;
    final FakeLogStore logStore;
    final FakeStateStore stateStore;
    final RaftHost host;

    private final Map<Integer, DigestMachine> machines = new TreeMap<>();

    TestNode(int id, FakeDisk disk, TestCluster cluster) {
        this.id = id;
        this.disk = disk;
        process = cluster.scheduler.createProcess();
        process.setStoreWriteCostUs(cluster.getStoreWriteCostUs());
        logStore = new FakeLogStore(disk, process);
        stateStore = new FakeStateStore(disk, process);
        FakePort port = cluster.network.connect(id, process);
        port.addEndpoint(this);
        StateMachine.Factory factory = (group, store, replica) -> {
            DigestMachine machine = new DigestMachine(id, store, replica, cluster.getHistory(group));
            machines.put(group, machine);
            replica.setTargetMembers(cluster.getTargetVoters(group), cluster.preferredLeader);
            return machine;
        };
        host = new RaftHost(port.createEnvironment(cluster), logStore, stateStore, factory, cluster.options);
    }

    boolean isRunning() {
        return !process.isCrashed() && !process.isPaused();
    }

    boolean isRecovered() {
        return isRunning() && host.getWaitingReplicas().isEmpty();
    }

    boolean isLeader(int group) {
        return isRunning() && host.hasGroup(group) && getReplica(group).isLeader();
    }

    DigestMachine getMachine(int group) {
        return machines.get(group);
    }

    RaftGroup getReplica(int group) {
        return (RaftGroup) getMachine(group).replica;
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
