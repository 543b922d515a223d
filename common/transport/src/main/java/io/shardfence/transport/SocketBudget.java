package io.shardfence.transport;

import io.netty.channel.Channel;
import io.shardfence.config.DescriptorLimits;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Keeps the sockets of all ports within their share of the file descriptors. An accepted connection is provisional until
 * its listener admits it, and at that limit, or at one that follows from the heap, the oldest provisional one is closed. Any thread may call the methods.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
public final class SocketBudget {
    /** A handshake holds up to 64 KiB of buffers, and all together may hold as much as a quarter of the heap. */
    private static final long HEAP_BYTES_PER_PROVISIONAL_CHANNEL = 256 << 10;

    private final DescriptorLimits limits;
    private final long maxProvisionalCount;
    private final Set<Channel> provisionalChannels = new LinkedHashSet<>();
    private final Set<Channel> admittedChannels = new HashSet<>();

    public SocketBudget(DescriptorLimits limits) {
        this(limits, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_PROVISIONAL_CHANNEL);
    }

    SocketBudget(DescriptorLimits limits, long maxProvisionalCount) {
        this.limits = limits;
        this.maxProvisionalCount = maxProvisionalCount;
    }

    public static SocketBudget createUnlimited() {
        return new SocketBudget(new DescriptorLimits(Integer.MAX_VALUE));
    }

    public DescriptorLimits getLimits() {
        return limits;
    }

    /** Counts a new channel. At the limit it closes one, possibly {@code channel} itself. */
    synchronized void addChannel(Channel channel) {
        provisionalChannels.add(channel);
        channel.closeFuture().addListener(closed -> removeChannel(channel));
        if (provisionalChannels.size() > maxProvisionalCount
                || provisionalChannels.size() + admittedChannels.size() > limits.getMaxSocketCount()) {
            Channel oldest = provisionalChannels.iterator().next();
            provisionalChannels.remove(oldest);
            // Closing below the TLS handler frees the descriptor at once.
            if (oldest.eventLoop().inEventLoop()) {
                oldest.unsafe().close(oldest.voidPromise());
            } else {
                oldest.close();
            }
        }
    }

    /** Exempts the channel of a node or an operator from being closed at the limit. */
    public synchronized void admitChannel(Channel channel) {
        if (provisionalChannels.remove(channel)) {
            admittedChannels.add(channel);
        }
    }

    /** Returns false if the caller must refuse the RESP or Java client on {@code channel}. */
    public synchronized boolean admitClient(Channel channel) {
        boolean hasCapacity = admittedChannels.size() < limits.getMaxSocketCountForClients();
        if (hasCapacity) {
            admitChannel(channel);
        }
        return hasCapacity;
    }

    public String describeClientLimit() {
        return limits.getMaxSocketCountForClients() + " sockets, which is half of the node's file descriptor limit";
    }

    private synchronized void removeChannel(Channel channel) {
        provisionalChannels.remove(channel);
        admittedChannels.remove(channel);
    }
}
