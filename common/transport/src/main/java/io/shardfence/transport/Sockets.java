package io.shardfence.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Creates sockets, and holds their TCP options. Only a client may lack epoll: a node does not start without it. */
final class Sockets {
    /** Long enough for a slow link, short enough that the kernel's SYN backoff stays at 2 s or less. */
    private static final int CONNECT_TIMEOUT_MS = 3_500;

    /**
     * Closes a connection whose data stays unacknowledged. Without it, TCP's retransmission backoff would delay the
     * first message after a long partition by up to two minutes.
     */
    private static final int USER_TIMEOUT_MS = 5_000;

    private static final int KEEPALIVE_IDLE_S = 20;
    private static final int KEEPALIVE_INTERVAL_S = 2;

    /** One connection may deliver 512 KiB per turn, so that a copy cannot starve control traffic. */
    private static final int MAX_READ_BYTES = 256 << 10;

    private static final int MAX_READS_PER_TURN = 2;

    /** Above the sum of all connection limits. The router's rules for abandoned writes need one poll to show every close. */
    private static final int MAX_POLL_EVENT_COUNT = 1 << 16;

    private Sockets() {}

    static EventLoopGroup createEventLoopGroup(String threadName, int priority) {
        return new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory(threadName, true, priority),
                Epoll.isAvailable()
                        ? EpollIoHandler.newFactory(MAX_POLL_EVENT_COUNT, DefaultSelectStrategyFactory.INSTANCE)
                        : NioIoHandler.newFactory());
    }

    static ByteBufAllocator getAllocator() {
        return PooledByteBufAllocator.DEFAULT;
    }

    /** {@code acceptor} gets each connection on {@code eventLoop}, and must register it with an event loop. */
    static Channel bind(EventLoop eventLoop, String host, int port, Consumer<Channel> acceptor) {
        ChannelFuture future = new ServerBootstrap()
                .group(eventLoop)
                .channelFactory(
                        () -> Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                // The bootstrap's own handler gets no connection, but still pauses the listener after a failed accept.
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object channel) {
                        acceptor.accept((Channel) channel);
                    }
                })
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(host, port)
                .awaitUninterruptibly();
        if (!future.isSuccess()) {
            String message = "cannot listen on " + host + ":" + port + ": " + future.cause();
            throw new UncheckedIOException(message, new IOException(message, future.cause()));
        }
        return future.channel();
    }

    static ChannelFuture connect(EventLoop eventLoop, InetSocketAddress address, Consumer<Channel> initializer) {
        return new Bootstrap()
                .group(eventLoop)
                .channelFactory(() -> Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.ALLOCATOR, getAllocator())
                // Its ephemeral port must not keep a restarting node from binding the same number.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(createInitializer(initializer))
                .connect(address);
    }

    static void configurePeerChannel(Channel channel) {
        ChannelConfig config = channel.config();
        config.setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8 << 10, 16 << 10, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READS_PER_TURN));
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MS);
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_S);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S);
        }
    }

    static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }
}
