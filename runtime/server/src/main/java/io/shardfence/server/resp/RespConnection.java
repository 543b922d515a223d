package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection. It parses a command only when it has capacity to run it, and else stops reading. */
final class RespConnection extends ChannelInboundHandlerAdapter {
    static final long AUTH_TIMEOUT_SECONDS = 30;
    static final int MIN_DELAYED_DEPTH = 16;
    static final long READ_DELAY_US = 200;

    private static final Logger LOG = LoggerFactory.getLogger(RespConnection.class);

    private final Channel channel;
    private final Handshake handshake;
    private final CommandDispatcher dispatcher;
    private final RequestParser parser = new RequestParser();
    private final OperationWindow window;
    private final ReplyQueue replies;
    private final InputHistory history;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private @Nullable StartingCommand startingCommand;
    private boolean advanceRequested;
    private boolean hasNewInput;
    private boolean readDelayed;
    private boolean inputEnded;
    /** No further command is parsed, and the channel closes once the replies are sent. */
    private boolean closing;

    private record StartingCommand(Execution execution, Consumer<Reply> slot) {}

    RespConnection(
            Channel channel,
            Keyspace keyspace,
            Handshake handshake,
            ReplyQueue.Usage serverUsage,
            LoopMonitor monitor) {
        this.history = new InputHistory(monitor);
        this.channel = channel;
        this.handshake = handshake;
        this.dispatcher = new CommandDispatcher(keyspace, handshake);
        this.window = new OperationWindow(channel.eventLoop(), keyspace, this::requestAdvance);
        this.replies = new ReplyQueue(channel, serverUsage, this::requestAdvance);
    }

    /** Answers the commands that have started, and then closes. */
    void closeGracefully() {
        closing = true;
        requestAdvance();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        // There is no idle timeout, so a client whose host has failed would count toward the connection limit for ever.
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (!handshake.isAuthenticated()) {
            var timer =
                    context.executor().schedule(this::closeIfUnauthenticated, AUTH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            var unused = channel.closeFuture().addListener(closed -> timer.cancel(false));
        }
    }

    /** Commands start only after the poll, because the same poll may show that their client has closed. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        history.recordInput(replies.isEmpty() && !input.isReadable() && parser.isBetweenCommands());
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
        hasNewInput = true;
        requestAdvance();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            if (!history.isBatch()) {
                window.cancelWrites();
            }
            requestAdvance();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closing = true;
        window.cancelWrites();
        requestAdvance();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && !(cause.getCause() instanceof IOException)) {
            LOG.warn("closing RESP connection from {}", channel.remoteAddress(), cause);
        }
        closeChannel();
    }

    /** Deferred, so that all the results of one event loop turn leave in one write. */
    private void requestAdvance() {
        if (!advanceRequested) {
            advanceRequested = true;
            channel.eventLoop().execute(this::advanceConnection);
        }
    }

    private void resumeReading() {
        readDelayed = false;
        advanceConnection();
    }

    private void advanceConnection() {
        advanceRequested = false;
        startCommands();
        replies.writeReadyReplies();
        if (closing && replies.isEmpty()) {
            closeChannel();
        }
    }

    private void startCommands() {
        int previousDepth = window.getOperationCount();
        boolean needsInput = false;
        while (advanceStartingCommand() && !closing && window.hasCapacity() && replies.hasCapacity()) {
            Request request = parser.parseRequest(input, handshake.isAuthenticated());
            if (request == null) {
                needsInput = true;
                closing = inputEnded;
                break;
            }
            Execution execution = createExecution(request);
            startingCommand = new StartingCommand(execution, replies.reserveSlot(handshake.getProtocol()));
        }
        if (hasNewInput) {
            hasNewInput = false;
            delayReading(window.getOperationCount() - previousDepth);
        }
        if (closing || !input.isReadable()) {
            input.release();
            input = Unpooled.EMPTY_BUFFER;
        } else if (needsInput) {
            input.discardSomeReadBytes();
        }
        // Netty's epoll transport closes a half-closed channel on which reading resumes, which would lose the replies.
        if (!inputEnded) {
            // A closing connection reads and discards, because unread input would turn the close into a reset.
            channel.config().setAutoRead(closing || (!readDelayed && (needsInput || !input.isReadable())));
        }
    }

    /** Reading a deep pipeline command by command would cost a wake-up and a message to a shard for each command. */
    private void delayReading(int newOperationCount) {
        int depth = window.getOperationCount();
        if (!readDelayed && depth >= MIN_DELAYED_DEPTH && newOperationCount > 0 && newOperationCount <= depth / 4) {
            readDelayed = true;
            var unused = channel.eventLoop().schedule(this::resumeReading, READ_DELAY_US, TimeUnit.MICROSECONDS);
        }
    }

    private boolean advanceStartingCommand() {
        if (startingCommand != null && startingCommand.execution().startOperations(window, startingCommand.slot())) {
            startingCommand = null;
        }
        return startingCommand == null;
    }

    private Execution createExecution(Request request) {
        if (request instanceof Request.Command command) {
            String name = command.getKeyword(0);
            closing = name.equals("QUIT");
            return closing ? Execution.createImmediate(Reply.OK) : dispatcher.dispatchCommand(name, command);
        } else if (request instanceof Request.Oversized oversized) {
            return handshake.isAuthenticated()
                    ? Execution.createError("ERR " + oversized.reason())
                    : Execution.createImmediate(Handshake.AUTH_REQUIRED);
        }
        closing = true;
        return Execution.createError("ERR Protocol error: " + ((Request.Malformed) request).reason());
    }

    private void closeIfUnauthenticated() {
        if (!handshake.isAuthenticated()) {
            closeChannel();
        }
    }

    private void closeChannel() {
        window.cancelWrites();
        var unused = channel.close();
    }
}
