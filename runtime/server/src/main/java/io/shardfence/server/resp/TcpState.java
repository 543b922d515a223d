package io.shardfence.server.resp;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** What the kernel knows of a connection. The ages are the times since it last sent data and received an acknowledgment. */
record TcpState(
        boolean isEstablished,
        long roundTripUs,
        boolean hasUnacknowledgedOutput,
        long outputAgeMs,
        long acknowledgmentAgeMs) {
    private static final int TCP_ESTABLISHED = 1;

    static TcpState readState(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            EpollTcpInfo info = socket.tcpInfo();
            return new TcpState(
                    info.state() == TCP_ESTABLISHED,
                    info.rtt(),
                    info.unacked() > 0,
                    info.lastDataSent(),
                    info.lastAckRecv());
        }
        return new TcpState(channel.isActive(), 0, false, Long.MAX_VALUE, Long.MAX_VALUE);
    }
}
