package io.shardfence.fakes;

import io.shardfence.fakes.FakeLane.Delivery;
import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Verification;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.HistoryStatus;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * Carries encoded messages between addresses: node ids, and negative numbers for clients. A message that is in flight
 * outlives its sender, and may reach a later process at the receiver's address.
 */
public final class FakeNetwork {
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private final FakeScheduler scheduler;
    private final RandomGenerator random;
    private final Int2ObjectLinkedOpenHashMap<FakePort> ports = new Int2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<FakeLink> links = new Long2ObjectLinkedOpenHashMap<>();
    private final List<MessageFilter> filters = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();
    private LinkProfile defaultProfile = LinkProfile.LAN;

    public FakeNetwork(FakeScheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.createRandom();
    }

    /** Attaches {@code process} at {@code address}, replacing an earlier process. */
    public FakePort connect(int address, FakeProcess process) {
        FakePort port = new FakePort(this, address, process);
        ports.put(address, port);
        process.addCrashListener(() -> {
            if (!process.isPoweredOff()) {
                closeConnections(address);
            }
        });
        return port;
    }

    /** Sets the profile of every link that has none of its own. */
    public void setDefaultProfile(LinkProfile profile) {
        defaultProfile = profile;
    }

    public void setProfile(int sender, int receiver, LinkProfile profile) {
        getLink(sender, receiver).profile = profile;
    }

    public void clearProfile(int sender, int receiver) {
        getLink(sender, receiver).profile = null;
    }

    /** Makes all queued messages depart now. Otherwise each keeps the bandwidth cap under which it was sent. */
    public void flushBacklogs() {
        links.values().forEach(FakeLink::flushBacklogs);
    }

    /** Silently drops what is sent in one direction from now on. Calls nest. */
    public void blockLink(int sender, int receiver) {
        getLink(sender, receiver).blockCount++;
    }

    public void unblockLink(int sender, int receiver) {
        FakeLink link = getLink(sender, receiver);
        link.blockCount = Math.max(0, link.blockCount - 1);
    }

    /** Blocks both directions between {@code side} and every other address that has connected so far. */
    public void isolateNodes(Collection<Integer> side) {
        for (int inside : side) {
            for (int outside : ports.keySet()) {
                if (!side.contains(outside)) {
                    blockLink(inside, outside);
                    blockLink(outside, inside);
                }
            }
        }
    }

    /** Unblocks every link. Profiles and filters stay. */
    public void unblockAllLinks() {
        links.values().forEach(link -> link.blockCount = 0);
    }

    public void addFilter(MessageFilter filter) {
        filters.add(filter);
    }

    public void removeFilter(MessageFilter filter) {
        filters.remove(filter);
    }

    /** Tells {@code receiver} that its connection with {@code peer} closed, unless that direction is blocked. */
    public void sendDisconnectHint(int peer, int receiver) {
        FakeLink link = getLink(peer, receiver);
        FakePort port = ports.get(receiver);
        if (port == null || link.blockCount > 0 || link.hintPending) {
            return;
        }
        link.hintPending = true;
        LinkProfile profile = getProfile(link);
        scheduler.scheduleUs(random.nextLong(profile.minDelayUs(), profile.maxDelayUs() + 1), () -> {
            link.hintPending = false;
            port.getProcess().scheduleUs(0, () -> port.deliverDisconnect(peer));
        });
    }

    /** Delivers a message after {@code delayUs}, past all filters and faults: for one that a filter held back. */
    public void injectMessage(int sender, int receiver, Envelope message, long delayUs) {
        scheduleDelivery(sender, receiver, message.toByteArray(), delayUs);
    }

    void send(int sender, int receiver, Lane lane, Envelope message) {
        byte[] bytes = encodeMessage(message);
        for (int index = 0; index < filters.size(); index++) {
            if (!filters.get(index).accept(sender, receiver, lane, message)) {
                return;
            }
        }
        if (sender == receiver) {
            scheduleDelivery(sender, receiver, bytes, 0);
            return;
        }
        FakeLink link = getLink(sender, receiver);
        LinkProfile profile = getProfile(link);
        if (link.blockCount > 0 || drawChance(profile.lossProbability())) {
            return;
        }
        if (message.hasDataRequest() && isRefusing(receiver)) {
            FakePort port = ports.get(sender);
            // The hint is sent separately, so the two arrive in either order.
            port.getProcess()
                    .scheduleUs(
                            random.nextLong(profile.minDelayUs(), profile.maxDelayUs() + 1),
                            () -> port.deliverUnsent(receiver, message));
            sendDisconnectHint(receiver, sender);
            return;
        }
        FakeLane queue = link.getLane(lane);
        if (queue.getQueuedBytes(profile.bytesPerSecond()) > MAX_QUEUED_BYTES) {
            return;
        }
        HistoryStatus status = getHistoryStatus(sender);
        Runnable task = () -> deliverMessage(sender, status, receiver, bytes);
        long latencyUs = random.nextLong(profile.minDelayUs(), profile.maxDelayUs() + 1);
        int byteCount = bytes.length;
        // A refusal of a data request is definite only because TCP never delivers one twice.
        if (!DataRelays.unwrapMessage(message).hasDataRequest() && drawChance(profile.duplicateProbability())) {
            Delivery duplicate = new Delivery(latencyUs, drawReorderDelayUs(profile), task);
            queue.transmitMessage(byteCount, profile.bytesPerSecond(), duplicate);
            // Both copies depart together.
            byteCount = 0;
        }
        long extraDelayUs = drawChance(profile.reorderProbability()) ? drawReorderDelayUs(profile) : 0;
        queue.transmitMessage(byteCount, profile.bytesPerSecond(), new Delivery(latencyUs, extraDelayUs, task));
    }

    public long getQueuedBytes(int sender, int receiver, Lane lane) {
        FakeLink link = getLink(sender, receiver);
        return link.getLane(lane).getQueuedBytes(getProfile(link).bytesPerSecond());
    }

    private long drawReorderDelayUs(LinkProfile profile) {
        return random.nextLong(profile.maxReorderDelayUs() + 1);
    }

    private byte[] encodeMessage(Envelope message) {
        byte[] bytes = message.toByteArray();
        if (bytes.length > Limits.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(message.getBodyCase() + " message of " + bytes.length
                    + " bytes exceeds the limit of " + Limits.MAX_MESSAGE_BYTES);
        }

        checksum.reset();
        checksum.update(bytes);
        scheduler.addToTraceHash(checksum.getValue());
        return bytes;
    }

    private void scheduleDelivery(int sender, int receiver, byte[] bytes, long delayUs) {
        HistoryStatus status = getHistoryStatus(sender);
        scheduler.scheduleUs(delayUs, () -> deliverMessage(sender, status, receiver, bytes));
    }

    private HistoryStatus getHistoryStatus(int address) {
        FakePort port = ports.get(address);
        return port == null ? HistoryStatus.getDefaultInstance() : port.getHistoryStatus();
    }

    /** {@code status} is that of the sender when it sent the message. */
    private void deliverMessage(int sender, HistoryStatus status, int receiver, byte[] bytes) {
        FakePort port = ports.get(receiver);
        if (port == null || port.getProcess().isCrashed()) {
            if (isRefusing(receiver)) {
                sendDisconnectHint(receiver, sender);
            }
        } else if (port.getProcess().isPaused()) {
            port.getProcess().scheduleUs(0, () -> deliverMessage(sender, status, receiver, bytes));
        } else if (port.notifiesLostNode(sender, status)) {
            sendLostNotice(receiver, sender);
        } else if (sender == receiver || completeHandshake(sender, status, receiver, port)) {
            port.receiveMessage(sender, Protos.parse(Envelope.parser(), bytes));
        } else {
            sendDisconnectHint(receiver, sender);
        }
    }

    /** The notice is part of the reply to a hello, so no history keeps it from {@code lostNode}. */
    private void sendLostNotice(int sender, int lostNode) {
        FakePort port = ports.get(lostNode);
        FakeLink link = getLink(sender, lostNode);
        if (port != null && link.blockCount == 0) {
            port.getProcess()
                    .scheduleUs(
                            getProfile(link).minDelayUs(), () -> port.receiveMessage(sender, Verification.LOST_NOTICE));
        }
    }

    /** Returns whether messages may follow. The sender learns the receiver's status from the reply, unless that direction is blocked. */
    private boolean completeHandshake(int sender, HistoryStatus status, int receiver, FakePort receiverPort) {
        boolean isAccepted = receiverPort.acceptPeerStatus(sender, status);
        FakePort senderPort = ports.get(sender);
        FakeLink link = getLink(/* sender= */ receiver, /* receiver= */ sender);
        if (senderPort != null
                && link.blockCount == 0
                && !(isAccepted && senderPort.hasPeerStatus(receiver, receiverPort.getHistoryStatus()))) {
            senderPort
                    .getProcess()
                    .scheduleUs(
                            getProfile(link).minDelayUs(),
                            () -> senderPort.acceptPeerStatus(receiver, receiverPort.getHistoryStatus()));
        }
        return isAccepted;
    }

    /** Returns whether a machine runs at {@code address} without a process that listens. */
    private boolean isRefusing(int address) {
        FakePort port = ports.get(address);
        return port == null
                || (port.getProcess().isCrashed() && !port.getProcess().isPoweredOff());
    }

    private void closeConnections(int address) {
        for (FakeLink link : List.copyOf(links.values())) {
            if (link.sender == address && link.receiver != address) {
                sendDisconnectHint(address, link.receiver);
            }
        }
    }

    private boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private LinkProfile getProfile(FakeLink link) {
        return link.profile == null ? defaultProfile : link.profile;
    }

    private FakeLink getLink(int sender, int receiver) {
        long key = ((long) sender << 32) | Integer.toUnsignedLong(receiver);
        FakeLink link = links.get(key);
        if (link == null) {
            link = new FakeLink(sender, receiver, scheduler);
            links.put(key, link);
        }
        return link;
    }

    /** Sees every message when it is sent. */
    public interface MessageFilter {
        /** Returns false to drop the message. */
        boolean accept(int sender, int receiver, Lane lane, Envelope message);
    }
}
