package io.shardfence.routing;

import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.RouterThread;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.WriteId;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The routing clients of a server's router threads, which share the network of its logic thread.
 *
 * <p>Each member has its own session and adopts logical times after its own polls, so to a shard's leader it is a router like any
 * other. Every member gets every reply, which keeps its times recent, but only a reply to its own request wakes it. The methods of
 * this class run on the logic thread. See journal/decisions/router-threads.md.
 */
public final class ClientGroup implements Endpoint {
    private final Environment env;
    private final ClusterClient primary;
    private final ReadPermit.Source permitSource;
    private final List<Member> members = new ArrayList<>();
    private final Long2ObjectLinkedOpenHashMap<Member> membersBySession = new Long2ObjectLinkedOpenHashMap<>();
    private final DeferredTask pollTask;

    /** Any thread may read it. */
    private volatile int memberCount;

    /** By member, a sequence that it had assigned before the start of the logic thread's latest poll. Never modified. */
    private long[] polledSequences = new long[0];

    private Topology nodeTopology;

    /** What all members are told after the next poll, in order. */
    private List<Consumer<ClusterClient>> notifications = new ArrayList<>();

    /** {@code primary} is the client of the logic thread, which must also be an endpoint of the network. */
    public ClientGroup(Environment env, ClusterClient primary, ReadPermit.Source permitSource) {
        this.permitSource = permitSource;
        this.env = env;
        this.primary = primary;
        this.pollTask = new DeferredTask(env.scheduler(), this::awaitPoll);
        this.nodeTopology = primary.getTopology();
        primary.getTopologyCache()
                .shareFetches(result ->
                        notifyMembers(client -> client.getTopologyCache().applyFetchResult(result)));
    }

    /** Creates a client that is confined to {@code thread}. */
    public Member addMember(RouterThread thread) {
        Member member = new Member(members.size(), thread);
        members.add(member);
        membersBySession.put(member.client.getSession(), member);
        memberCount = members.size();
        return member;
    }

    /** As {@link ClusterClient#setTopology}, for all members. */
    public void setTopology(Topology topology) {
        nodeTopology = topology;
        notifyMembers(client -> client.setTopology(topology));
    }

    /** As {@link ClusterClient#prepareAbandonment}, for a connection that the logic thread accepts and a member will serve. */
    public Handover prepareHandover() {
        return new Handover(primary.copyAdoptedTimes(), polledSequences);
    }

    @Override
    public void onMessage(int peer, Envelope message) {
        if (members.isEmpty()) {
            return;
        }
        Envelope content = DataRelays.unwrapMessage(message);
        // A forwarder also receives the replies that are meant for other clients.
        boolean isForOthers = message.hasDataRelay() && message.getDataRelay().getSource() == 0;
        if (content.hasDataReply() && !isForOthers) {
            markAddressees(content.getDataReply());
            queueNotification(client -> client.onMessage(peer, message));
        } else if ((content.hasShardQueryReply() || content.hasAdminReply()) && !isForOthers) {
            notifyMembers(client -> client.onMessage(peer, message));
        }
    }

    @Override
    public void onDisconnect(int peer) {
        if (peer > 0) {
            notifyMembers(client -> client.onDisconnect(peer));
        }
    }

    @Override
    public void onUnsent(int peer, Envelope message) {
        if (message.hasDataRequest()) {
            notifyMembers(client -> client.onUnsent(peer, message));
        }
    }

    private void markAddressees(DataReply reply) {
        for (Result result : reply.getResultsList()) {
            Member member = membersBySession.get(result.getSession());
            if (member != null) {
                member.isAddressed = true;
                member.answeredSequence = Math.max(member.answeredSequence, result.getSequence());
            }
        }
        for (WriteId write : reply.getUnconfirmedWritesList()) {
            Member member = membersBySession.get(write.getSession());
            if (member != null) {
                member.isAddressed = true;
            }
        }
        if (reply.getLedShardsCount() > 0) {
            members.forEach(member -> member.isAddressed = true);
        }
    }

    private void notifyMembers(Consumer<ClusterClient> notification) {
        if (!members.isEmpty()) {
            members.forEach(member -> member.isAddressed = true);
            queueNotification(notification);
        }
    }

    private void queueNotification(Consumer<ClusterClient> notification) {
        notifications.add(notification);
        pollTask.request();
    }

    /**
     * A connection that the next poll does not show was opened after the answered writes began. Their results wait for that poll too,
     * so that a {@link Handover} covers every write whose client has had its reply. Otherwise a script that half-closes could be
     * refused for a conflict with the script before it.
     */
    private void awaitPoll() {
        List<Consumer<ClusterClient>> batch = notifications;
        notifications = new ArrayList<>();
        long[] sequences = new long[members.size()];
        BitSet addressees = new BitSet();
        for (Member member : members) {
            sequences[member.index] = member.answeredSequence;
            addressees.set(member.index, member.isAddressed);
            member.isAddressed = false;
        }
        env.scheduler().schedule(0, () -> {
            polledSequences = sequences;
            for (Member member : members) {
                Runnable delivery = () -> batch.forEach(notification -> notification.accept(member.client));
                if (addressees.get(member.index)) {
                    member.thread.execute(delivery);
                } else {
                    member.thread.executeLazily(delivery);
                }
            }
        });
    }

    /** The logical times and the members' sequences from before a connection was opened. It is immutable. */
    public static final class Handover {
        private final Int2LongMap times;
        private final long[] sequences;

        private Handover(Int2LongMap times, long[] sequences) {
            this.times = times;
            this.sequences = sequences;
        }

        /** Returns the function that abandons a caller of {@code member}, which has no earlier writes. */
        public Consumer<Caller> getAbandonment(Member member) {
            return AbandonedWrites.createAbandonment(
                    times, member.index < sequences.length ? sequences[member.index] : 0);
        }
    }

    /** One router thread and its client. */
    public final class Member {
        private final int index;
        private final RouterThread thread;
        private final ClusterClient client;

        /** The highest sequence among its results. This and the next field belong to the logic thread. */
        private long answeredSequence;

        private boolean isAddressed;

        private Member(int index, RouterThread thread) {
            this.index = index;
            this.thread = thread;
            Environment memberEnv = new Environment(
                    env.nodeId(), thread.getScheduler(), new MemberNetwork(thread), thread.getRandom(), env.tracer());
            client = new ClusterClient(memberEnv, primary.getTopology());
            client.setTopology(nodeTopology);
            client.joinGroup(primary, () -> memberCount, this::shareRoutePage);
            client.getTopologyCache()
                    .delegateFetches(() -> thread.sendToLogicThread(0, primary.getTopologyCache()::requestRefresh));
            client.enableCachedReads(thread, env.scheduler(), permitSource);
        }

        /** Only the member's thread may use it. */
        public ClusterClient getClient() {
            return client;
        }

        /** Runs {@code task} on the member's thread, once it has adopted the times of all replies so far. */
        public void runAfterAdoption(Runnable task) {
            thread.execute(() ->
                    thread.getScheduler().defer(() -> thread.getScheduler().schedule(0, task)));
        }

        private void shareRoutePage(RoutePageQuery query, RoutePage page) {
            thread.sendToLogicThread(
                    page.getSerializedSize(),
                    () -> members.stream()
                            .filter(other -> other != this)
                            .forEach(other ->
                                    other.thread.executeLazily(() -> other.client.installRoutePage(query, page))));
        }
    }

    private final class MemberNetwork implements Network {
        private final RouterThread thread;

        MemberNetwork(RouterThread thread) {
            this.thread = thread;
        }

        /** A message caches its size, so the logic thread need not compute that again. */
        @Override
        public void send(int peer, Lane lane, Envelope message) {
            thread.sendToLogicThread(
                    message.getSerializedSize(), () -> env.network().send(peer, lane, message));
        }

        @Override
        public void setNodes(List<NodeInfo> nodes) {
            throw new UnsupportedOperationException("the node's logic sets the addresses of its network");
        }
    }
}
