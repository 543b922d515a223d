package io.shardfence.server.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.shardfence.transport.MemoryBudget;
import io.shardfence.transport.SocketBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uses the native transport, whose polls order the events. Clients that act on the event loop stand in for its pause. */
class ClosePollingTest {
    /** More than one poll accepts. */
    private static final int BACKLOG_COUNT = 40;

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private final FakeKeyspace keyspace = new FakeKeyspace(1);
    private final List<Socket> sockets = new ArrayList<>();
    private final BlockingQueue<InputEnd> inputEnds = new LinkedBlockingQueue<>();
    private final InetSocketAddress address;

    /** The state of the keyspace after the router has handled the end of a connection's input. */
    private record InputEnd(long abandonmentTime, int startedCount) {}

    ClosePollingTest() throws InterruptedException {
        RespServer server = new RespServer(
                group.next(),
                new MemoryBudget(group.next(), 512 << 20, warning -> {}),
                SocketBudget.createUnlimited(),
                keyspace,
                TcpState::readState,
                null);
        address = (InetSocketAddress) new ServerBootstrap()
                .group(group)
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Observer());
                        server.acceptConnection(channel);
                        keyspace.logicalTime++;
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress();
    }

    @AfterEach
    void closeSockets() throws Exception {
        for (Socket socket : sockets) {
            socket.close();
        }
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void connectionsThatClosedInTheBacklogAreAbandonedAsOfTheFirstAccept() throws Exception {
        group.submit(() -> {
                    for (int index = 0; index < BACKLOG_COUNT; index++) {
                        openSocket("DEL a\n").shutdownOutput();
                    }
                    return null;
                })
                .sync();

        for (int index = 0; index < BACKLOG_COUNT; index++) {
            assertThat(inputEnds.poll(1, TimeUnit.MINUTES).abandonmentTime()).isZero();
        }
    }

    @Test
    void commandThatWasSentAfterACloseStartsOnlyOnceThatCloseIsKnown() throws Exception {
        group.submit(() -> openSocket("PING\n")).get().getInputStream().readNBytes(1);

        group.submit(() -> openSocket("SET a 1\n")).sync();

        assertThat(inputEnds.poll(1, TimeUnit.MINUTES).startedCount()).isZero();
    }

    private Socket openSocket(String input) throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        sockets.add(socket);
        socket.getOutputStream().write(input.getBytes(US_ASCII));
        return socket;
    }

    /** Ends the output of the first socket between the poll that reports a SET and the read of that SET. */
    private final class Observer extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object input) throws IOException {
            if (((ByteBuf) input).toString(US_ASCII).startsWith("SET")) {
                sockets.get(0).shutdownOutput();
            }
            context.fireChannelRead(input);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            context.fireUserEventTriggered(event);
            if (event instanceof ChannelInputShutdownEvent) {
                inputEnds.add(new InputEnd(keyspace.abandonmentTime, keyspace.getPendingCount()));
            }
        }
    }
}
