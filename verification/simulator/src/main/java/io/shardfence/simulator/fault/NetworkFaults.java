package io.shardfence.simulator.fault;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Begins network faults. Each method returns the action that ends its fault. */
public final class NetworkFaults {
    private static final List<Envelope.BodyCase> MESSAGE_TYPES = Arrays.stream(Envelope.BodyCase.values())
            .filter(type -> type != Envelope.BodyCase.BODY_NOT_SET)
            .toList();
    private static final int MAX_HELD_MESSAGE_COUNT = 200;

    private final SimulatedCluster cluster;
    private final FakeNetwork network;
    private final RandomGenerator random;
    private final LinkProfile baseProfile;

    public NetworkFaults(SimulatedCluster cluster, LinkProfile baseProfile) {
        this.cluster = cluster;
        this.baseProfile = baseProfile;
        network = cluster.getNetwork();
        random = cluster.getScheduler().createRandom();
        network.setDefaultProfile(baseProfile);
    }

    /** Cuts {@code node} off from every address, present or future, in the chosen directions. */
    public Runnable isolateNode(SimulatedNode node, boolean dropsInput, boolean dropsOutput) {
        int id = node.getId();
        return addFilter((sender, receiver, lane, message) ->
                sender == receiver || !((dropsInput && receiver == id) || (dropsOutput && sender == id)));
    }

    Runnable partitionFromPeers(SimulatedNode node) {
        List<Integer> peers = cluster.getAllNodes().stream()
                .filter(peer -> peer.getId() != node.getId() && peer.isCoordinator() == node.isCoordinator())
                .map(SimulatedNode::getId)
                .toList();
        peers.forEach(peer -> network.sendDisconnectHint(node.getId(), peer));
        return blockLinks(List.of(node.getId()), peers, true);
    }

    public Runnable partitionFromOtherRole(SimulatedNode node) {
        List<Integer> inside = List.of(node.getId());
        List<Integer> outside = cluster.getAllNodes().stream()
                .filter(other -> other.isCoordinator() != node.isCoordinator())
                .map(SimulatedNode::getId)
                .toList();
        return random.nextBoolean()
                ? blockLinks(inside, outside, random.nextBoolean())
                : blockLinks(outside, inside, random.nextBoolean());
    }

    Runnable partitionNetwork(SimulatedNode node, boolean isSymmetric) {
        double insideProbability = random.nextBoolean() ? 0 : 0.4;
        double bridgeProbability = random.nextBoolean() ? 0 : 0.4;
        List<Integer> inside = new ArrayList<>();
        List<Integer> outside = new ArrayList<>();
        for (int address : cluster.getAddresses()) {
            if (address == node.getId() || Draws.drawChance(random, insideProbability)) {
                inside.add(address);
            } else if (!Draws.drawChance(random, bridgeProbability)) {
                outside.add(address);
            }
        }
        return random.nextBoolean()
                ? blockLinks(inside, outside, isSymmetric)
                : blockLinks(outside, inside, isSymmetric);
    }

    Runnable slowLinks(SimulatedNode node) {
        long delayUs = Draws.drawLogUniform(random, 2_000, 400_000);
        LinkProfile profile = baseProfile
                .withDelayUs(delayUs / 2, delayUs)
                .withBytesPerSecond(Draws.pickInt(random, 0, 5_000, 100_000));
        List<Integer> peers = cluster.getAddresses();
        for (int peer : peers) {
            network.setProfile(node.getId(), peer, profile);
            network.setProfile(peer, node.getId(), profile);
        }
        return () -> peers.forEach(peer -> {
            network.clearProfile(node.getId(), peer);
            network.clearProfile(peer, node.getId());
        });
    }

    Runnable degradeNetwork() {
        network.setDefaultProfile(baseProfile
                .withLoss(random.nextDouble(0.3))
                .withDuplication(random.nextDouble(0.3))
                .withReordering(random.nextDouble(0.5), Draws.drawLogUniform(random, 1_000, 2_000_000)));
        return () -> network.setDefaultProfile(baseProfile);
    }

    Runnable resetConnections(SimulatedNode node) {
        for (int peer : cluster.getAddresses()) {
            if (peer != node.getId() && random.nextBoolean()) {
                network.sendDisconnectHint(peer, node.getId());
                network.sendDisconnectHint(node.getId(), peer);
            }
        }
        return () -> {};
    }

    Runnable dropMessageType() {
        Envelope.BodyCase type = drawMessageType(MESSAGE_TYPES);
        double probability = random.nextBoolean() ? 1 : 0.5;
        return addFilter((sender, receiver, lane, message) ->
                message.getBodyCase() != type || !Draws.drawChance(random, probability));
    }

    /** Drops all copy requests, or only the prepares. */
    public Runnable dropCopyRequests() {
        boolean dropsOnlyPrepares = random.nextBoolean();
        return addFilter((sender, receiver, lane, message) ->
                !(dropsOnlyPrepares ? message.getCopyRequest().hasPrepare() : message.hasCopyRequest()));
    }

    Runnable dropTopologies(SimulatedNode node) {
        return addFilter((sender, receiver, lane, message) -> receiver != node.getId()
                || !TopologyDeltas.carriesTopology(
                        (message.hasRelay() ? message.getRelay().getMessage() : message).getCoordinatorHeartbeat()));
    }

    Runnable damageTablePieces() {
        return addFilter((sender, receiver, lane, message) -> {
            if (!message.getTransfer().hasPiece() || random.nextBoolean()) {
                return true;
            }
            byte[] data = message.getTransfer().getPiece().getData().toByteArray();
            data[random.nextInt(data.length)]++;
            Envelope.Builder damaged = message.toBuilder();
            damaged.getTransferBuilder().getPieceBuilder().setData(ByteString.copyFrom(data));
            network.injectMessage(sender, receiver, damaged.build(), baseProfile.minDelayUs());
            return false;
        });
    }

    Runnable damageCopyBatches() {
        return addFilter((sender, receiver, lane, message) -> {
            if (message.getCopyRequest().getBatch().getRowsCount() == 0 || random.nextBoolean()) {
                return true;
            }
            Envelope.Builder damaged = message.toBuilder();
            damaged.getCopyRequestBuilder().getBatchBuilder().removeRows(0);
            cluster.getDamagedCopies().add(message.getCopyRequest().getCopyId());
            network.injectMessage(sender, receiver, damaged.build(), baseProfile.minDelayUs());
            return false;
        });
    }

    Runnable delayMessageType(SimulatedNode node) {
        Envelope.BodyCase type = drawMessageType(
                node.isCoordinator()
                        ? List.of(
                                Envelope.BodyCase.RAFT,
                                Envelope.BodyCase.DIRECTIVE,
                                Envelope.BodyCase.DIRECTIVE,
                                Envelope.BodyCase.SHARD_REPORT,
                                Envelope.BodyCase.SHARD_REPORT_BATCH,
                                Envelope.BodyCase.ADMIN_REQUEST)
                        : MESSAGE_TYPES);
        double probability = random.nextBoolean() ? 1 : 0.4;
        List<Runnable> deliveries = new ArrayList<>();
        Runnable removal = addFilter((sender, receiver, lane, message) -> {
            boolean isHeld = (sender == node.getId() || receiver == node.getId())
                    && message.getBodyCase() == type
                    && deliveries.size() < MAX_HELD_MESSAGE_COUNT
                    && Draws.drawChance(random, probability);
            if (isHeld) {
                deliveries.add(() ->
                        network.injectMessage(sender, receiver, message, Draws.drawLogUniform(random, 100, 500_000)));
            }
            return !isHeld;
        });
        return () -> {
            removal.run();
            deliveries.forEach(Runnable::run);
        };
    }

    private Envelope.BodyCase drawMessageType(List<Envelope.BodyCase> candidates) {
        Envelope.BodyCase type = Draws.pickOne(random, candidates);
        cluster.getTimeline().addLine(() -> "  the affected message type is " + type);
        return type;
    }

    private Runnable addFilter(FakeNetwork.MessageFilter filter) {
        network.addFilter(filter);
        return () -> network.removeFilter(filter);
    }

    private Runnable blockLinks(List<Integer> senders, List<Integer> receivers, boolean isSymmetric) {
        cluster.getTimeline().addLine(() -> "  blocked: " + senders + (isSymmetric ? " <-> " : " -> ") + receivers);
        visitLinks(senders, receivers, isSymmetric, network::blockLink);
        return () -> visitLinks(senders, receivers, isSymmetric, network::unblockLink);
    }

    private static void visitLinks(
            List<Integer> senders, List<Integer> receivers, boolean isSymmetric, BiConsumer<Integer, Integer> visitor) {
        for (int sender : senders) {
            for (int receiver : receivers) {
                visitor.accept(sender, receiver);
                if (isSymmetric) {
                    visitor.accept(receiver, sender);
                }
            }
        }
    }
}
