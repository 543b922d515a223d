package io.shardfence.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.shardfence.server.TestAuthenticators;
import io.shardfence.transport.MemoryBudget;
import io.shardfence.transport.SocketBudget;
import io.shardfence.transport.auth.Authenticator;
import java.util.concurrent.TimeUnit;

/** One connection to a RespServer, without a socket. A string holds one byte in each character. */
final class TestConnection {
    final FakeKeyspace keyspace;
    final RespServer server;
    final MemoryBudget budget;
    /** Null without a password. */
    final Authenticator authenticator;

    final EmbeddedChannel channel = new EmbeddedChannel();
    /** What the kernel reports. Bytes arrive without a delay in any case. */
    long roundTripMs;
    /** If set, the kernel reports this instead. */
    TcpState tcpState;

    TestConnection(long seed, String password) {
        this(seed, password, 512 << 20);
    }

    TestConnection(long seed, String password, long budgetBytes) {
        keyspace = new FakeKeyspace(seed);
        channel.freezeTime();
        budget = new MemoryBudget(channel.eventLoop(), budgetBytes, warning -> {});
        authenticator = password == null ? null : TestAuthenticators.createForFiles(password);
        server = new RespServer(
                channel.eventLoop(),
                budget,
                SocketBudget.createUnlimited(),
                keyspace,
                this::getTcpState,
                authenticator);
        server.acceptConnection(channel);
    }

    static String encodeCommand(String... arguments) {
        StringBuilder text = new StringBuilder("*" + arguments.length + "\r\n");
        for (String argument : arguments) {
            text.append(encodeBulk(argument));
        }
        return text.toString();
    }

    static String encodeBulk(String value) {
        return "$" + value.length() + "\r\n" + value + "\r\n";
    }

    void stallLoop(long durationMs) {
        channel.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        channel.runPendingTasks();
    }

    void runLoop(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            stallLoop(1);
        }
    }

    void blockOutput() {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {}
        });
    }

    void sendBytes(String bytes) {
        if (channel.isOpen()) {
            channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
            channel.runPendingTasks();
        }
    }

    /** Delivers {@code bytes} and the end of the input in one poll. */
    void sendLastBytes(String bytes) {
        channel.pipeline().fireChannelRead(Unpooled.copiedBuffer(bytes, ISO_8859_1));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }

    /** Completes every operation, and returns all the output. */
    String readReplies() {
        // Input is parsed after a second poll.
        channel.runPendingTasks();
        channel.runPendingTasks();
        while (keyspace.getPendingCount() > 0) {
            keyspace.completeOneOperation();
            channel.runPendingTasks();
        }
        channel.checkException();
        StringBuilder output = new StringBuilder();
        for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
            output.append(buffer.toString(ISO_8859_1));
            buffer.release();
        }
        return output.toString();
    }

    String exchangeBytes(String bytes) {
        sendBytes(bytes);
        return readReplies();
    }

    String runCommand(String... arguments) {
        return exchangeBytes(encodeCommand(arguments));
    }

    private TcpState getTcpState(Channel socket) {
        return tcpState != null
                ? tcpState
                : new TcpState(
                        socket.isActive(),
                        TimeUnit.MILLISECONDS.toMicros(roundTripMs),
                        false,
                        false,
                        Long.MAX_VALUE,
                        Long.MAX_VALUE,
                        0,
                        0);
    }
}
