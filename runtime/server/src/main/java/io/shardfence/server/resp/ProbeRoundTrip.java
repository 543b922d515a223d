package io.shardfence.server.resp;

import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Sends two withheld bytes and waits for their acknowledgment. A closed socket answers new data with a reset, so the
 * acknowledgment shows that the client's socket was open after the bytes were sent, whatever the link's delay.
 *
 * <p>A client with nothing to send delays the acknowledgment of one segment by 40 ms or more, but not that of a second.
 */
final class ProbeRoundTrip {
    /** The kernel reports no event for an acknowledgment, so the checks double their interval from this one. */
    private static final long FIRST_CHECK_DELAY_US = 100;

    private static final long REPEAT_DELAY_US = 8 * FIRST_CHECK_DELAY_US;
    private static final long MAX_CHECK_DELAY_US = TimeUnit.MILLISECONDS.toMicros(CloseDetector.MIN_INTERVAL_MS);

    private final Channel channel;
    private final Function<Channel, TcpState> tcpStateReader;
    private final LoopMonitor monitor;
    private final ReplyQueue replies;
    private boolean isRunning;

    ProbeRoundTrip(Channel channel, RouterContext router, ReplyQueue replies) {
        this.channel = channel;
        this.tcpStateReader = router.tcpStateReader();
        this.monitor = router.monitor();
        this.replies = replies;
    }

    boolean canStart() {
        return !isRunning && replies.hasSpareProbes(2);
    }

    /** {@code onAcknowledged} runs after a poll that has read all input that preceded the acknowledgment, or never. */
    void start(Runnable onAcknowledged) {
        isRunning = true;
        replies.writeProbe();
        replies.writeProbe();
        scheduleCheck(FIRST_CHECK_DELAY_US, onAcknowledged);
    }

    private void scheduleCheck(long delayUs, Runnable onAcknowledged) {
        Runnable check = () -> {
            TcpState state = tcpStateReader.apply(channel);
            if (!state.isEstablished() || replies.isWriting() || state.hasUnsentOutput()) {
                // The client is not reading, so only the slower proofs apply.
                isRunning = false;
            } else if (state.hasUnacknowledgedOutput()) {
                // The client may have acknowledged all but the latest segment, and so delay that one.
                if (delayUs == REPEAT_DELAY_US && replies.hasSpareProbes(1)) {
                    replies.writeProbe();
                }
                scheduleCheck(Math.min(MAX_CHECK_DELAY_US, 2 * delayUs), onAcknowledged);
            } else {
                monitor.runAfterNextPoll(() -> {
                    isRunning = false;
                    onAcknowledged.run();
                });
            }
        };
        var unused = channel.eventLoop().schedule(check, delayUs, TimeUnit.MICROSECONDS);
    }
}
