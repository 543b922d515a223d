package io.shardfence.routing;

import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.RouterThread;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.WriteId;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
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

    /** {@code primary} is the client of the logic thread, which must also be an endpoint of the network. */
    public ClientGroup(Environment env, ClusterClient primary, ReadPermit.Source permitSource) {
        this.permitSource = permitSource;
        this.env = env;
        this.primary = primary;
        this.pollTask = new DeferredTask(env.scheduler(), this::awaitPoll);
        this.nodeTopology = primary.getTopology();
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
        if (content.hasDataReply()) {
            // A forwarder also receives the replies that are meant for other clients.
            if (!message.hasDataRelay() || message.getDataRelay().getSource() != 0) {
                deliverDataReply(peer, message, content.getDataReply());
            }
        } else if (content.hasShardQueryReply() || content.hasAdminReply()) {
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

    private void deliverDataReply(int peer, Envelope message, DataReply reply) {
        for (Result result : reply.getResultsList()) {
            Member member = membersBySession.get(result.getSession());
            if (member != null) {
                member.isAddressed = true;
                member.answeredSequence = Math.max(member.answeredSequence, result.getSequence());
                pollTask.request();
            }
        }
        for (WriteId write : reply.getUnconfirmedWritesList()) {
            Member member = membersBySession.get(write.getSession());
            if (member != null) {
                member.isAddressed = true;
            }
        }
        for (Member member : members) {
            Runnable delivery = () -> member.client.onMessage(peer, message);
            if (member.isAddressed || reply.getLedShardsCount() > 0) {
                member.thread.execute(delivery);
            } else {
                member.thread.executeLazily(delivery);
            }
            member.isAddressed = false;
        }
    }

    /** A connection that the next poll does not show was opened after these writes began, and so was closed after them. */
    private void awaitPoll() {
        long[] sequences = new long[members.size()];
        members.forEach(member -> sequences[member.index] = member.answeredSequence);
        env.scheduler().schedule(0, () -> polledSequences = sequences);
    }

    private void notifyMembers(Consumer<ClusterClient> task) {
        members.forEach(member -> member.thread.execute(() -> task.accept(member.client)));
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

        private void shareRoutePage(ChunkRange chunks, RoutePage page) {
            thread.sendToLogicThread(
                    page.getSerializedSize(),
                    () -> members.stream()
                            .filter(other -> other != this)
                            .forEach(other ->
                                    other.thread.executeLazily(() -> other.client.installRoutePage(chunks, page))));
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
