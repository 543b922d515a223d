package io.shardfence.server.resp;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What the kernel knows of a connection. The ages are the times since it last sent data and received an acknowledgment.
 *
 * @param hasUnacknowledgedOutput the kernel has sent output that the client has not acknowledged
 * @param hasUnsentOutput the kernel holds output that it has not sent, as when the client's receive window is closed
 * @param inputSegmentBytes an estimate of the full segments in which the client would send a backlog, or 0 if unknown
 * @param outOfOrderCount the segments that have arrived behind a missing one, or 0 before Linux 5.4
 */
record TcpState(
        boolean isEstablished,
        long roundTripUs,
        boolean hasUnacknowledgedOutput,
        boolean hasUnsentOutput,
        long outputAgeMs,
        long acknowledgmentAgeMs,
        int inputSegmentBytes,
        int outOfOrderCount) {
    private static final int TCP_ESTABLISHED = 1;

    /** The kernel takes repeated short segments of one size for full ones. No path has smaller full segments than this, or than its MSS. */
    private static final int MIN_SEGMENT_BYTES = 1_300;

    // The offsets in Linux's struct tcp_info. Netty's EpollTcpInfo lacks tcpi_notsent_bytes.
    private static final int STATE_OFFSET = 0;
    private static final int SND_MSS_OFFSET = 16;
    private static final int RCV_MSS_OFFSET = 20;
    private static final int UNACKED_OFFSET = 24;
    private static final int LAST_DATA_SENT_OFFSET = 44;
    private static final int LAST_ACK_RECV_OFFSET = 56;
    private static final int RTT_OFFSET = 68;
    private static final int NOTSENT_BYTES_OFFSET = 144;
    private static final int RCV_OOOPACK_OFFSET = 224;

    private static final RawUnixChannelOption TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", 6, 11, RCV_OOOPACK_OFFSET + Integer.BYTES);

    static TcpState readState(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            ByteBuffer info = socket.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
            return new TcpState(
                    info.get(STATE_OFFSET) == TCP_ESTABLISHED,
                    Integer.toUnsignedLong(info.getInt(RTT_OFFSET)),
                    info.getInt(UNACKED_OFFSET) != 0,
                    info.getInt(NOTSENT_BYTES_OFFSET) != 0,
                    Integer.toUnsignedLong(info.getInt(LAST_DATA_SENT_OFFSET)),
                    Integer.toUnsignedLong(info.getInt(LAST_ACK_RECV_OFFSET)),
                    Math.max(info.getInt(RCV_MSS_OFFSET), Math.min(info.getInt(SND_MSS_OFFSET), MIN_SEGMENT_BYTES)),
                    info.getInt(RCV_OOOPACK_OFFSET));
        }
        return new TcpState(channel.isActive(), 0, false, false, Long.MAX_VALUE, Long.MAX_VALUE, 0, 0);
    }
}
