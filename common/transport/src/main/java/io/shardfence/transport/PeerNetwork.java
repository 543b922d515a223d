package io.shardfence.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.shardfence.config.ConfigException;
import io.shardfence.config.PieceArrays;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HelloFields.Kind;
import io.shardfence.protocol.wire.HistoryStatus;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ResultCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Routes messages to links, and from connections to the endpoints. Everything here runs on the event loop. */
final class PeerNetwork implements Network {
    /** A link drops messages while it has this much queued. */
    static final long MAX_LINK_QUEUE_BYTES = 64 << 20;

    /** While all links to nodes together have this much queued, each but those for control may queue only {@link #RESERVED_LINK_QUEUE_BYTES}. */
    private static final long MAX_TOTAL_QUEUE_BYTES = 256 << 20;

    private static final long RESERVED_LINK_QUEUE_BYTES = 64 << 10;
    /** Reads wait while a link has this much of their replies queued. */
    private static final long MAX_LINK_REPLY_BYTES = 2 << 20;

    /** The memory budget's share. G1 can round a value of 1 MiB up to twice its size. */
    private static final int HEAP_SHARE_DIVISOR = 4;

    private static final int MAX_CLIENT_CONNECTIONS = 20_000;

    private final EventLoop eventLoop;
    private final EventLoopScheduler scheduler;
    private final String clusterId;
    private final int nodeId;
    private final ProcessId process;
    private final @Nullable PeerSecurity tls;
    private final SocketBudget sockets;
    /** Whether this instance has {@link Lane#TABLE} alone, or all other lanes. */
    private final boolean carriesTables;

    private final WarningLog warnings;
    private final AddressBook addressBook;
    private final EnvelopeCodec codec = new EnvelopeCodec();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final Map<Lane, IntObjectMap<Link>> nodeLinks = new EnumMap<>(Lane.class);
    private final IntObjectMap<Link> clientLinks = new IntObjectHashMap<>();
    private final IntObjectMap<ProcessArbiter> arbiters = new IntObjectHashMap<>();
    private final MemoryBudget budget;
    /** Links to nodes never wait for the budget. What they hold is not available to clients. */
    private final MemoryBudget.Account nodeAccount;

    private final TurnQueue clientTurns;
    private final TurnQueue handshakeTurns;
    private final Set<Connection> connections = new HashSet<>();
    private HistoryStatus historyStatus = HistoryStatus.getDefaultInstance();
    private VersionCheck versionCheck = new VersionCheck(VersionRange.SUPPORTED, 0);
    private Set<Integer> lostNodes = Set.of();
    private int lastClientId;
    private long totalQueuedBytes;

    PeerNetwork(
            EventLoop eventLoop,
            EventLoopScheduler scheduler,
            String clusterId,
            int nodeId,
            ProcessId process,
            @Nullable PeerSecurity tls,
            SocketBudget sockets,
            boolean carriesTables) {
        this.eventLoop = eventLoop;
        this.scheduler = scheduler;
        this.clusterId = clusterId;
        this.nodeId = nodeId;
        this.process = process;
        this.tls = tls;
        this.sockets = sockets;
        this.carriesTables = carriesTables;
        this.warnings = new WarningLog(scheduler);
        this.budget = new MemoryBudget(
                eventLoop, Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR, warnings::logWarning);
        this.nodeAccount = budget.openAccount(() -> {}, () -> {});
        this.clientTurns = new TurnQueue(eventLoop);
        this.handshakeTurns = new TurnQueue(eventLoop);
        this.addressBook = new AddressBook(this::execute, warnings);
    }

    @Override
    public void send(int peer, Lane lane, Envelope message) {
        if (peer == nodeId) {
            scheduler.defer(() -> deliverMessage(peer, message));
            return;
        }
        Link link = peer < 0 ? clientLinks.get(peer) : getNodeLink(peer, lane);
        if (link == null) {
            return;
        }
        if (message.getSerializedSize() > Limits.MAX_MESSAGE_BYTES) {
            warnings.logWarning("dropped a " + message.getBodyCase() + " message to peer " + peer + ": its "
                    + message.getSerializedSize() + " bytes exceed the limit of " + Limits.MAX_MESSAGE_BYTES);
        } else if (isQueueFull(link, lane, message)) {
            warnings.logWarning("dropped a message to peer " + peer + ": its " + lane + " queue is full");
        } else {
            Envelope sent = peer < 0 && message.hasAdminReply()
                    ? message.toBuilder()
                            .setAdminReply(Users.omitUserTable(message.getAdminReply()))
                            .build()
                    : message;
            link.enqueue(sent, codec.encodeFrame(sent));
            if (carriesTables) {
                PieceArrays.recycle(message.getTransfer().getPiece().getData());
            }
        }
    }

    @Override
    public boolean canSendReply(int peer, Lane lane) {
        Link link = peer == nodeId ? null : peer < 0 ? clientLinks.get(peer) : getNodeLink(peer, lane);
        if (link == null) {
            return true;
        } else if (budget.isExhausted() || totalQueuedBytes >= MAX_TOTAL_QUEUE_BYTES / 2) {
            // Unlike nodes, clients are too many for one reply each.
            return link.getReplyBytes() == 0 && (peer > 0 || !budget.isExhausted());
        }
        return link.getReplyBytes() < MAX_LINK_REPLY_BYTES;
    }

    @Override
    public void setNodes(List<NodeInfo> nodes) {
        for (int changedId : addressBook.updateNodes(nodes)) {
            for (Lane lane : Lane.values()) {
                getNodeLink(changedId, lane).close();
            }
        }
    }

    @Override
    public void setVersions(VersionRange supported, int activeVersion) {
        versionCheck = new VersionCheck(supported, activeVersion);
        List.copyOf(connections).forEach(connection -> connection.closeIfIncompatible(versionCheck));
    }

    @Override
    public void setHistoryStatus(HistoryStatus status) {
        boolean leavesHistory =
                getHistoryId() != 0 && getHistoryId() != status.getHistory().getId();
        historyStatus = status;
        for (Connection connection : List.copyOf(connections)) {
            if (leavesHistory || isForeign(connection.getPeerStatus())) {
                connection.close();
            } else if (nodeId != 0) {
                connection.announceStatus(codec.encodeFrame(
                        Envelope.newBuilder().setHistoryStatus(status).build()));
            }
        }
    }

    @Override
    public void setLostNodes(List<Integer> nodes) {
        lostNodes = Set.copyOf(nodes);
    }

    /** Returns whether {@code hello} opens a connection of a lost node of this cluster. A probe is answered as any other. */
    boolean isFromLostNode(Hello hello, Channel channel) {
        return lostNodes.contains(hello.sourceId())
                && hello.kind() == Kind.KIND_NORMAL
                && hello.version() == Hello.VERSION
                && hello.clusterId().equals(clusterId)
                && (tls == null || TlsContexts.hasNodeCertificate(channel))
                && Histories.appliesLostNodes(
                        historyStatus, hello.historyStatus().getHistory());
    }

    /**
     * Returns a reply that the lost sender of {@code hello} accepts, so that it reads the notice after it. The reply repeats the
     * sender's versions and history, and the node id that it has dialed, whose address a successor may have taken.
     */
    Hello createLostNodeReply(Hello hello) {
        ClusterHistory peerHistory = hello.historyStatus().getHistory();
        // An empty coordinator would take an empty reply for a permission to bootstrap.
        ClusterHistory history = peerHistory.getId() == 0 ? historyStatus.getHistory() : peerHistory;
        return new Hello(clusterId, hello.lane(), /* sourceId= */ hello.targetId(), /* targetId= */ hello.sourceId())
                .withProcess(process)
                .withHistoryStatus(
                        HistoryStatus.newBuilder().setHistory(history).build())
                .withClusterVersions(hello.supportedVersions(), 0);
    }

    ByteBuf encodeFrame(Envelope message) {
        return codec.encodeFrame(message);
    }

    boolean isForeign(HistoryStatus peerStatus) {
        return !Histories.areCompatible(historyStatus, peerStatus);
    }

    /** Passes what {@code peer} has announced to the endpoints. It is 0 for a client, whose status concerns none of them. */
    void reportHistoryStatus(int peer, HistoryStatus peerStatus) {
        if (peer == 0) {
            return;
        }
        scheduler.runLogic(() -> endpoints.forEach(endpoint -> endpoint.onHistoryStatus(peer, peerStatus)));
        if (nodeId != 0 && isForeign(peerStatus)) {
            warnings.logWarning("refused node " + peer + ": its history_id is "
                    + Histories.formatId(peerStatus.getHistory().getId()) + ", but this node's is "
                    + Histories.formatId(getHistoryId()) + "; see docs/concepts/histories.md");
        }
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    private long getHistoryId() {
        return historyStatus.getHistory().getId();
    }

    /** Only after the event loop has ended, when no link will send or fail any more. */
    void releaseFrames() {
        nodeLinks.values().forEach(links -> links.values().forEach(Link::releaseFrames));
        clientLinks.values().forEach(Link::releaseFrames);
    }

    void addEndpoint(Endpoint endpoint) {
        endpoints.add(endpoint);
    }

    /** Runs {@code task} on this network's event loop. Any thread may call it. */
    void execute(Runnable task) {
        eventLoop.execute(() -> scheduler.runLogic(task));
    }

    int getNodeId() {
        return nodeId;
    }

    boolean carriesTables() {
        return carriesTables;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    EventLoopScheduler getScheduler() {
        return scheduler;
    }

    AddressBook getAddressBook() {
        return addressBook;
    }

    void addQueuedBytes(long byteCount) {
        totalQueuedBytes += byteCount;
        nodeAccount.addBytes(byteCount);
    }

    MemoryBudget getBudget() {
        return budget;
    }

    TurnQueue getClientTurns() {
        return clientTurns;
    }

    ChannelFuture openChannel(InetSocketAddress address) {
        return Sockets.connect(eventLoop, address, channel -> {
            Sockets.configurePeerChannel(channel);
            sockets.addChannel(channel);
            sockets.admitChannel(channel);
        });
    }

    /** {@code link} is null if the other side opened the channel. */
    Connection attachConnection(Channel channel, @Nullable Link link) {
        return addHandlers(new Connection(this, channel, link == null ? 0 : link.getPeer(), link, null));
    }

    Connection attachProbe(Channel channel, int peer, ProcessArbiter.Probe probe) {
        Connection connection = addHandlers(new Connection(this, channel, peer, null, probe));
        connection.sendHello(
                createHello(carriesTables ? Lane.TABLE : Lane.CONTROL, peer).withKind(Kind.KIND_PROBE));
        return connection;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches Connection.
    private Connection addHandlers(Connection connection) {
        Channel channel = connection.getChannel();
        if (carriesTables && !connection.isInbound()) {
            channel.write(channel.alloc().buffer(1).writeByte(LaneDetector.TABLE_LANE_MARKER), channel.voidPromise());
        }
        if (tls != null) {
            SslHandler tlsHandler = tls.createPeerHandler(channel, connection.isInbound());
            channel.pipeline().addLast(new HandshakeInput(tlsHandler, handshakeTurns), tlsHandler);
        }
        connections.add(connection);
        channel.pipeline().addLast(connection);
        return connection;
    }

    Hello createHello(Lane lane, int targetId) {
        return new Hello(clusterId, lane, nodeId, targetId)
                .withProcess(process)
                .withPassword(tls == null ? "" : tls.getPassword())
                .withHistoryStatus(historyStatus)
                .withClusterVersions(versionCheck.supported(), versionCheck.activeVersion());
    }

    ProcessArbiter getArbiter(int peer) {
        return arbiters.computeIfAbsent(peer, unused -> new ProcessArbiter(this, peer));
    }

    /** Ends this process's logic, because {@code peer} has found another process at this node's listed address. */
    void failAsDuplicate(int peer) {
        scheduler.runLogic(() -> {
            throw new ConfigException("another process runs as this node, at the address that "
                    + addressBook.getNodeName(peer) + " has for it. To move a node, stop it first. To add one, use"
                    + " 'node add' and an empty data directory");
        });
    }

    /** {@code dialedId} is the node to which this side opened the channel, or 0 if the other side opened it. */
    void validateHello(Hello hello, Channel channel, int dialedId) throws IOException {
        if (hello.sourceId() > 0 && hello.version() != Hello.VERSION) {
            throw new ProtocolException(
                    "its protocol version is " + hello.version() + ", but this one is " + Hello.VERSION);
        }
        if (!hello.clusterId().equals(clusterId)) {
            throw new ProtocolException("it belongs to cluster " + hello.clusterId() + ", not to " + clusterId);
        }
        if (dialedId != 0 && hello.sourceId() != dialedId) {
            throw new ProtocolException("it is node " + hello.sourceId() + ", not node " + dialedId);
        }
        if (hello.targetId() != nodeId || hello.sourceId() == nodeId) {
            throw new ProtocolException("node " + hello.sourceId() + " addressed node " + hello.targetId()
                    + ", but this is node " + nodeId);
        }
        if (carriesTables != (hello.lane() == Lane.TABLE) || (carriesTables && hello.sourceId() == 0)) {
            throw new ProtocolException("node " + hello.sourceId() + " may not use lane " + hello.lane() + " here");
        }
        if (tls != null && hello.sourceId() > 0 && !TlsContexts.hasNodeCertificate(channel)) {
            throw new ProtocolException("it claims node id " + hello.sourceId() + " without the node certificate");
        }
        if (nodeId > 0 && hello.sourceId() > 0) {
            versionCheck.checkNode(hello);
        }
    }

    /** Returns why the client that sent {@code hello} is not served, or null if it is. */
    @Nullable
    ClientRefusal admitClient(Hello hello, Channel channel) {
        if (hello.version() != Hello.VERSION) {
            return new ClientRefusal(
                    ResultCode.RESULT_CODE_INVALID,
                    "the client's protocol version is " + hello.version() + ", but the node's is " + Hello.VERSION
                            + "; use the client library of the cluster's release");
        }
        String versionRefusal = versionCheck.findClientRefusal(hello);
        if (versionRefusal != null) {
            return new ClientRefusal(ResultCode.RESULT_CODE_INVALID, versionRefusal);
        }
        boolean isFull = clientLinks.size() >= MAX_CLIENT_CONNECTIONS;
        if (isFull || !sockets.admitClient(channel)) {
            String limit = isFull ? MAX_CLIENT_CONNECTIONS + " connections" : sockets.describeClientLimit();
            return new ClientRefusal(ResultCode.RESULT_CODE_OVERLOADED, "clients are limited to " + limit);
        }
        return null;
    }

    ClientAccess authenticateClient(Hello hello, Channel channel) {
        return tls == null ? ClientAccess.UNRESTRICTED : tls.authenticateClient(hello, channel);
    }

    void admitNode(Channel channel) {
        sockets.admitChannel(channel);
    }

    /** Each connection of a client is a peer of its own, and carries the replies of every lane. */
    Link getInboundLink(Hello hello) {
        if (hello.sourceId() > 0) {
            return getNodeLink(hello.sourceId(), hello.lane());
        }
        do {
            lastClientId = lastClientId == MIN_CLIENT_PEER ? -1 : lastClientId - 1;
        } while (clientLinks.containsKey(lastClientId));
        Link link = new Link(this, lastClientId, hello.lane());
        clientLinks.put(lastClientId, link);
        return link;
    }

    void deliverMessage(int peer, Envelope message) {
        if (message.hasAdminRequest() && hasInvalidCredential(message.getAdminRequest())) {
            send(peer, Lane.CONTROL, ClientRefusal.INVALID_CREDENTIAL.createReply(message.getAdminRequest()));
            return;
        }
        scheduler.runLogic(() -> {
            for (int i = 0; i < endpoints.size(); i++) {
                endpoints.get(i).onMessage(peer, message);
            }
        });
    }

    private boolean hasInvalidCredential(AdminRequest request) {
        return tls != null && !request.getCredentialId().isEmpty() && !tls.isValidCredential(request.getCredentialId());
    }

    /** Deferred, because a connection can close within a call from the logic. */
    void reportDisconnect(int peer) {
        clientLinks.remove(peer);
        scheduler.defer(() -> {
            for (int i = 0; i < endpoints.size(); i++) {
                endpoints.get(i).onDisconnect(peer);
            }
        });
    }

    void reportUnsent(int peer, Envelope message) {
        scheduler.defer(() -> endpoints.forEach(endpoint -> endpoint.onUnsent(peer, message)));
    }

    /** Resets and timeouts are routine, and not logged. */
    void reportConnectionError(Channel channel, Throwable error) {
        if (error instanceof Error fatal) {
            scheduler.runLogic(() -> {
                throw fatal;
            });
        } else if (error instanceof SSLException) {
            warnings.logWarning("TLS with " + channel.remoteAddress() + " failed: " + TlsContexts.describeError(error));
        } else if (error instanceof ProtocolException
                || error instanceof InvalidProtocolBufferException
                || !(error instanceof IOException)) {
            warnings.logWarning("refused the connection with " + channel.remoteAddress() + ": " + error.getMessage());
        }
    }

    private boolean isQueueFull(Link link, Lane lane, Envelope message) {
        long queuedBytes = link.getQueuedBytes();
        boolean isOverReserve = link.getPeer() < 0
                ? budget.isExhausted() && queuedBytes + message.getSerializedSize() > RESERVED_LINK_QUEUE_BYTES
                : lane != Lane.CONTROL
                        && totalQueuedBytes >= MAX_TOTAL_QUEUE_BYTES
                        && queuedBytes >= RESERVED_LINK_QUEUE_BYTES;
        return isOverReserve || queuedBytes >= MAX_LINK_QUEUE_BYTES;
    }

    private Link getNodeLink(int peer, Lane lane) {
        IntObjectMap<Link> links = nodeLinks.computeIfAbsent(lane, unused -> new IntObjectHashMap<>());
        Link link = links.get(peer);
        if (link == null) {
            link = new Link(this, peer, lane);
            links.put(peer, link);
        }
        return link;
    }
}
