package io.shardfence.simulator.cluster;

import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeRouterThread;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.Environment;
import io.shardfence.routing.ClientGroup;
import io.shardfence.routing.ClusterClient;
import io.shardfence.shard.node.ServerNode;
import java.util.ArrayList;
import java.util.List;

/** The routing clients within one server process, wired as in production. */
public final class SimulatedRouter {
    private static final int THREAD_COUNT = 2;

    private final ClusterClient primary;
    private final ClientGroup group;
    private final List<RouterThread> threads = new ArrayList<>();

    public record RouterThread(ClientGroup.Member member, SimulatedClient client) {}

    SimulatedRouter(FakeScheduler scheduler, Environment env, FakePort port, ServerNode server) {
        primary = new ClusterClient(env, server.getTopology());
        group = new ClientGroup(env, primary, server::requestReadPermit);
        port.addEndpoint(primary);
        port.addEndpoint(group);
        server.setTopologyListener(topology -> {
            primary.setTopology(topology);
            group.setTopology(topology);
        });
        for (int index = 0; index < THREAD_COUNT; index++) {
            FakeRouterThread thread = new FakeRouterThread(scheduler, port.getProcess());
            ClientGroup.Member member = group.addMember(thread);
            threads.add(new RouterThread(
                    member, new SimulatedClient(env.nodeId(), thread.getProcess(), member.getClient())));
        }
    }

    public ClusterClient getPrimary() {
        return primary;
    }

    public ClientGroup getGroup() {
        return group;
    }

    public List<RouterThread> getThreads() {
        return threads;
    }
}
