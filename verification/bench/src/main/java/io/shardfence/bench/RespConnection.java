package io.shardfence.bench;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisEncoder;
import io.netty.handler.codec.redis.RedisMessage;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.shardfence.client.DataResult;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.OperationKind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Sends operations to the servers' RESP ports in turn, pipelined, and never resends one. */
final class RespConnection implements DataConnection {
    /** Replies are in order, so more connections mean that a frozen chunk delays fewer other operations. */
    private static final int CONNECTION_COUNT = 48;

    private static final int MAX_WRITES_PER_FLUSH = 256;

    /** Longer than a running router lets a command wait, which is 25 s for memory. */
    private static final long REPLY_TIMEOUT_MS = 30_000;

    /** The timeout is counted in checks, so that a pause of this process counts against no router. */
    private static final int TIMEOUT_CHECK_COUNT = 30;

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<NodeEntry> servers;
    private final @Nullable Credentials credentials;
    private final long checkIntervalMs;
    private final @Nullable Pipeline[] pipelines = new Pipeline[CONNECTION_COUNT];
    private int nextIndex;
    private int nextServer;

    RespConnection(ClusterFile file, List<NodeEntry> servers) {
        this(file.getCredentials(), servers, REPLY_TIMEOUT_MS);
    }

    /** A connection that awaits a reply and gets none for {@code replyTimeoutMs} is closed. */
    RespConnection(@Nullable Credentials credentials, List<NodeEntry> servers, long replyTimeoutMs) {
        this.servers = servers;
        this.credentials = credentials;
        checkIntervalMs = replyTimeoutMs / TIMEOUT_CHECK_COUNT;
        nextServer = ThreadLocalRandom.current().nextInt(servers.size());
    }

    @Override
    public void executeOperation(OperationKind kind, ByteString key, ByteString value, Consumer<DataResult> callback) {
        List<ByteString> arguments = switch (kind) {
            case OPERATION_KIND_GET -> List.of(encodeWord("GET"), key);
            case OPERATION_KIND_EXISTS -> List.of(encodeWord("EXISTS"), key);
            case OPERATION_KIND_DELETE -> List.of(encodeWord("DEL"), key);
            case OPERATION_KIND_SET_IF_ABSENT -> List.of(encodeWord("SET"), key, value, encodeWord("NX"));
            case OPERATION_KIND_SET_IF_PRESENT -> List.of(encodeWord("SET"), key, value, encodeWord("XX"));
            default -> List.of(encodeWord("SET"), key, value);
        };
        eventLoop.execute(() -> choosePipeline().sendCommand(arguments, callback));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the end of the shutdown.
    public void close() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private Pipeline choosePipeline() {
        nextIndex = (nextIndex + 1) % CONNECTION_COUNT;
        Pipeline pipeline = pipelines[nextIndex];
        if (pipeline == null || !pipeline.connection.channel().isOpen()) {
            nextServer = (nextServer + 1) % servers.size();
            pipeline = new Pipeline(servers.get(nextServer));
            pipelines[nextIndex] = pipeline;
        }
        return pipeline;
    }

    private static ByteString encodeWord(String word) {
        return ByteString.copyFromUtf8(word);
    }

    private static DataResult createResult(DataResult.Status status, String reason) {
        return new DataResult(status, ByteString.EMPTY, reason);
    }

    private static DataResult decodeReply(RedisMessage reply) {
        if (reply instanceof ErrorRedisMessage error) {
            return createResult(
                    error.content().startsWith("UNKNOWN") ? DataResult.Status.UNKNOWN : DataResult.Status.UNAVAILABLE,
                    error.content());
        }
        if (reply instanceof FullBulkStringRedisMessage bulk) {
            return bulk.isNull()
                    ? createResult(DataResult.Status.NO_MATCH, "")
                    : new DataResult(
                            DataResult.Status.OK, ByteString.copyFrom(ByteBufUtil.getBytes(bulk.content())), "");
        }
        boolean isZero = reply instanceof IntegerRedisMessage integer && integer.value() == 0;
        return createResult(isZero ? DataResult.Status.NO_MATCH : DataResult.Status.OK, "");
    }

    /** One connection, with the callbacks of the commands that await a reply. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which fails the callbacks.
    private final class Pipeline extends SimpleChannelInboundHandler<RedisMessage> {
        private final Queue<Consumer<DataResult>> callbacks = new ArrayDeque<>();
        private final ChannelFuture connection;
        private int silentCheckCount;

        Pipeline(NodeEntry server) {
            connection = new Bootstrap()
                    .group(eventLoop)
                    .channel(NioSocketChannel.class)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            addHandlers(channel);
                        }
                    })
                    .connect(server.host(), server.respPort());
            if (credentials != null) {
                sendCommand(List.of(encodeWord("AUTH"), encodeWord(credentials.readRespPassword())), result -> {});
            }
        }

        private void addHandlers(Channel channel) {
            if (credentials != null) {
                SSLEngine engine = credentials.createClientSslContext().createSSLEngine();
                engine.setUseClientMode(true);
                channel.pipeline().addLast(new SslHandler(engine));
            }
            channel.pipeline()
                    .addLast(new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true))
                    .addLast(new RedisEncoder(), new RedisDecoder(), new RedisBulkStringAggregator(), this);
        }

        void sendCommand(List<ByteString> arguments, Consumer<DataResult> callback) {
            connection.addListener(connected -> {
                if (!connection.channel().isActive()) {
                    callback.accept(createResult(DataResult.Status.UNAVAILABLE, "no RESP connection"));
                    return;
                }
                callbacks.add(callback);
                connection
                        .channel()
                        .writeAndFlush(new ArrayRedisMessage(arguments.stream()
                                .<RedisMessage>map(argument ->
                                        new FullBulkStringRedisMessage(Unpooled.wrappedBuffer(argument.toByteArray())))
                                .toList()));
            });
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var timer = context.executor()
                    .scheduleWithFixedDelay(
                            this::checkTimeout, checkIntervalMs, checkIntervalMs, TimeUnit.MILLISECONDS);
            context.channel().closeFuture().addListener(closed -> timer.cancel(false));
        }

        private void checkTimeout() {
            silentCheckCount = callbacks.isEmpty() ? 0 : silentCheckCount + 1;
            if (silentCheckCount > TIMEOUT_CHECK_COUNT) {
                connection.channel().close();
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
            silentCheckCount = 0;
            callbacks.remove().accept(decodeReply(reply));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            while (!callbacks.isEmpty()) {
                callbacks.remove().accept(createResult(DataResult.Status.UNKNOWN, "the RESP connection closed"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
