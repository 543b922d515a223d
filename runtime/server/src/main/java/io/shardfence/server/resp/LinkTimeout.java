package io.shardfence.server.resp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Ends a connection whose client has been unreachable for {@link #TIMEOUT_MS}. A write that the client's kernel retransmits
 * after such an outage then draws a reset, and cannot undo the client's later writes. See
 * journal/decisions/resp-keepalive.md.
 *
 * <p>The kernel's keepalive covers an idle connection. It sends no probe while output is unacknowledged, so this class covers
 * that state. TCP_USER_TIMEOUT would also end a client that sends a long pipeline before it reads.
 */
final class LinkTimeout {
    /** One second by default. Clients on a slow link raise their timeouts together with the router's. */
    private static final int PROBE_INTERVAL_SECONDS = (int) Math.max(1, Keyspace.TIMEOUT_MS / 1_800);

    private static final int PROBE_COUNT = 2;
    static final long TIMEOUT_MS = TimeUnit.SECONDS.toMillis((1L + PROBE_COUNT) * PROBE_INTERVAL_SECONDS);
    static final long CHECK_INTERVAL_MS = 100;

    // Netty's named options do not apply to a listener, so these are Linux's levels and numbers.
    private static final IntegerUnixChannelOption SO_KEEPALIVE = new IntegerUnixChannelOption("SO_KEEPALIVE", 1, 9);
    private static final IntegerUnixChannelOption TCP_KEEPIDLE = new IntegerUnixChannelOption("TCP_KEEPIDLE", 6, 4);
    private static final IntegerUnixChannelOption TCP_KEEPINTVL = new IntegerUnixChannelOption("TCP_KEEPINTVL", 6, 5);
    private static final IntegerUnixChannelOption TCP_KEEPCNT = new IntegerUnixChannelOption("TCP_KEEPCNT", 6, 6);

    private final Channel channel;
    private final Function<Channel, TcpState> tcpStateReader;
    private final Runnable onTimeout;
    private boolean checkScheduled;

    LinkTimeout(Channel channel, Function<Channel, TcpState> tcpStateReader, Runnable onTimeout) {
        this.channel = channel;
        this.tcpStateReader = tcpStateReader;
        this.onTimeout = onTimeout;
    }

    /** A connection inherits these options from its listener, so it has them even while the router is paused. */
    static void enableKeepalive(Channel channel) {
        ChannelConfig config = channel.config();
        config.setOption(TCP_KEEPIDLE, PROBE_INTERVAL_SECONDS);
        config.setOption(TCP_KEEPINTVL, PROBE_INTERVAL_SECONDS);
        config.setOption(TCP_KEEPCNT, PROBE_COUNT);
        config.setOption(SO_KEEPALIVE, 1);
    }

    /** Checks the connection until all of its output is acknowledged. */
    void onOutput() {
        if (!checkScheduled) {
            checkScheduled = true;
            var unused = channel.eventLoop().schedule(this::checkOutput, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkOutput() {
        checkScheduled = false;
        TcpState state = tcpStateReader.apply(channel);
        if (hasTimedOut(state)) {
            onTimeout.run();
        } else if (state.hasUnacknowledgedOutput() || state.hasUnsentOutput()) {
            onOutput();
        }
    }

    /**
     * A client that does not read answers each retransmission, although those become rare. So the latest transmission must
     * be unanswered too, after enough time for its acknowledgment.
     */
    private static boolean hasTimedOut(TcpState state) {
        return state.hasUnacknowledgedOutput()
                && state.acknowledgmentAgeMs() >= TIMEOUT_MS
                && state.outputAgeMs() < state.acknowledgmentAgeMs()
                && state.outputAgeMs() >= CHECK_INTERVAL_MS + 2 * TimeUnit.MICROSECONDS.toMillis(state.roundTripUs());
    }
}
