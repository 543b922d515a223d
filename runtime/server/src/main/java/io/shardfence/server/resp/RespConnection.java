package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.shardfence.routing.Caller;
import io.shardfence.server.node.Listener;
import io.shardfence.transport.MemoryBudget;
import io.shardfence.transport.MemoryBudget.ClientWait;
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

    private static final int MAX_READ_BYTES = 16 << 10;
    /** Enough for the smallest buffer to grow, so that a poll either empties the socket or shows a backlog. */
    private static final int MAX_READS_PER_POLL = 3;
    /** Reading stops at this much unparsed input, or at MAX_READ_BYTES before AUTH and once a quarter of the budget is used. */
    static final int MAX_INPUT_BYTES = 128 << 10;

    /** More than a connection reads by itself under memory pressure, with the TLS record that may follow its last read. */
    private static final int MAX_FORCED_INPUT_BYTES = 4 * MAX_READ_BYTES;

    private static final int MAX_TURN_COMMAND_COUNT = 256;

    /** Leaves the last command that starts its whole timeout before the process exits. */
    private static final long TRANSACTION_DRAIN_TIMEOUT_MS =
            Math.max(0, Listener.DRAIN_REQUEST_TIMEOUT_MS - Keyspace.TIMEOUT_MS);

    private final Channel channel;
    private final RouterContext router;
    private final Handshake handshake;
    private final MemoryBudget budget;
    private final Runnable turnTrigger;
    private final ConnectionMemory memory;
    private final CommandDispatcher dispatcher;
    private final TransactionCommands transaction;
    private final ReplayCheck replayCheck;
    private final RequestParser parser;
    private final OperationWindow window;
    private final ReplyQueue replies;
    private final InputHistory history;
    private final OutageClock outageClock;
    private final ReadAhead readAhead;
    private final CloseDetector closeDetector;
    private final CloseSearch closeSearch;
    private final Caller caller = new Caller();
    private final Runnable cancellation = this::abortConnection;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    /** The end of the input, which was read after the latest poll began and must not be parsed yet. */
    private int unpolledBytes;
    /** Dates from before the accept, for a close that the first poll shows. Null after that poll. */
    private @Nullable Consumer<Caller> backlogAbandonment;

    private @Nullable StartingCommand startingCommand;
    private boolean hasNewInput;
    private boolean readDelayed;
    private boolean inputEnded;
    /** The commands that have arrived run even if the channel closes. */
    private boolean abandoned;
    /** No further command is parsed, and the channel closes once the replies are sent. */
    private boolean closing;
    /** The connection begins closing once it is outside a transaction. */
    private boolean draining;
    /** An open transaction no longer delays that. */
    private boolean drainTimedOut;

    private record StartingCommand(Execution execution, Consumer<Reply> slot) {}

    private final class ReadAheadListener implements ReadAhead.Listener {
        @Override
        public ByteBuf getInput() {
            return input;
        }

        @Override
        public void onReadAheadStarted() {
            turnTrigger.run();
        }

        @Override
        public void onStillBlocked() {
            if (closeDetector.needsInputForProof()) {
                turnTrigger.run();
            }
        }

        @Override
        public void onDeadlock() {
            LOG.warn(
                    "closing RESP connection from {}: its pipeline exceeds the connection's memory, and it has read no reply for {} ms",
                    channel.remoteAddress(),
                    ReadAhead.DEADLOCK_TIMEOUT_MS);
            abortConnection();
        }
    }

    RespConnection(Channel channel, RouterContext router, Handshake handshake, Consumer<Caller> backlogAbandonment) {
        this.channel = channel;
        this.router = router;
        this.backlogAbandonment = backlogAbandonment;
        this.handshake = handshake;
        this.budget = router.memoryBudget();
        this.turnTrigger = router.turns().createTrigger(this::runTurn);
        this.outageClock = new OutageClock(router.monitor());
        this.memory =
                new ConnectionMemory(router, channel.eventLoop(), outageClock, turnTrigger, this::abortConnection);
        this.history = new InputHistory(router.monitor());
        this.transaction = new TransactionCommands(history, memory);
        this.replayCheck = new ReplayCheck(channel.eventLoop(), router.monitor(), memory, () -> input, turnTrigger);
        this.dispatcher = new CommandDispatcher(router, handshake, transaction, replayCheck);
        this.parser = new RequestParser(memory);
        this.window =
                new OperationWindow(router.keyspace(), caller, outageClock, memory, handshake::isRevoked, turnTrigger);
        LinkTimeout linkTimeout = new LinkTimeout(channel, router.tcpStateReader(), this::resetUnreachableConnection);
        this.replies = new ReplyQueue(channel, memory, turnTrigger, linkTimeout::onOutput);
        this.readAhead = new ReadAhead(channel, budget, replies, new ReadAheadListener());
        this.closeDetector = new CloseDetector(channel, router, replies, caller, this::prepareAbandonment, turnTrigger);
        this.closeSearch = new CloseSearch(budget, channel.eventLoop().ticker(), router.searchSchedule());
    }

    /**
     * Serves an open transaction to its end or its timeout, answers the commands that have started, and then closes. A client that reconnects by itself
     * would send the rest of that transaction as plain writes, or watch only its later keys.
     */
    void closeGracefully() {
        draining = true;
        closeIfDrained();
        if (!closing) {
            var timer = channel.eventLoop()
                    .schedule(this::timeOutDrain, TRANSACTION_DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            var unused = channel.closeFuture().addListener(closed -> timer.cancel(false));
        }
        turnTrigger.run();
    }

    private void timeOutDrain() {
        drainTimedOut = true;
        turnTrigger.run();
    }

    private void closeIfDrained() {
        closing |= draining && (drainTimedOut || !transaction.isOpen()) && !replayCheck.isUndecided();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        router.monitor().runAfterNextPoll(() -> backlogAbandonment = null);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 2 << 10, MAX_READ_BYTES)
                        .maxMessagesPerRead(MAX_READS_PER_POLL));
        channel.pipeline().addFirst(closeDetector);
        // The connection may have arrived before the listener had these options.
        LinkTimeout.enableKeepalive(channel);
        if (!handshake.isAuthenticated()) {
            var timer =
                    context.executor().schedule(this::closeIfUnauthenticated, AUTH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            var unused = channel.closeFuture().addListener(closed -> timer.cancel(false));
        }
    }

    /** Commands start only after the next poll. Their client may have closed this or another connection before it sent them,
     * and the writes of that one must be abandoned first. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (closing) {
            ((ByteBuf) message).release();
            return;
        }
        int byteCount = ((ByteBuf) message).readableBytes();
        history.recordInput(byteCount);
        unpolledBytes += byteCount;
        outageClock.recordInput(byteCount);
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
        countInputBytes();
        memory.bytes.recordInput();
        closeSearch.recordInput(byteCount);
        updateCloseSearch();
        int maxInputBytes = handshake.isAuthenticated() && budget.getUsedBytes() < budget.getLimitBytes() / 4
                ? MAX_INPUT_BYTES
                : MAX_READ_BYTES;
        boolean isFull = input.readableBytes() >= maxInputBytes;
        if (hasExcessInput()) {
            abortConnection();
        } else if (isFull && !shouldReadAhead() && !replayCheck.needsInput()) {
            setReading(false);
        }
        router.monitor().runAfterNextPoll(() -> {
            unpolledBytes -= byteCount;
            hasNewInput = true;
            turnTrigger.run();
        });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || SslCloseCompletionEvent.SUCCESS.equals(event)) {
            if (!inputEnded) {
                endInput();
            }
            if (event instanceof SslCloseCompletionEvent && isTlsOutputClosed() && !isIdle()) {
                resetConnection();
            }
            turnTrigger.run();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        window.cancelReads();
        if (!abandoned) {
            closing = true;
            window.close();
        }
        endInputChecks();
        memory.close();
        updateClosedConnections();
        turnTrigger.run();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && !(cause.getCause() instanceof IOException)) {
            LOG.warn("closing RESP connection from {}", channel.remoteAddress(), cause);
        }
        abortConnection();
    }

    /** When a client closes, Netty reads all of its input, even while reading is off. */
    private boolean hasExcessInput() {
        return !channel.config().isAutoRead()
                && input.readableBytes() > MAX_FORCED_INPUT_BYTES
                && (handshake.isAuthenticated()
                        ? memory.bytes.isOverLimit()
                        : budget.getUsedBytes() >= budget.getLimitBytes() / 4);
    }

    private void endInput() {
        inputEnded = true;
        endInputChecks();
        if (!history.endsPromptly()) {
            window.cancelWrites();
        } else if (!isIdle()) {
            abandoned = true;
            prepareAbandonment().accept(caller);
        }
    }

    private void endInputChecks() {
        closeDetector.close();
        readAhead.close();
    }

    private Consumer<Caller> prepareAbandonment() {
        return backlogAbandonment != null
                ? backlogAbandonment
                : router.keyspace().prepareAbandonment();
    }

    private boolean shouldReadAhead() {
        return (readAhead.shouldRead(closeDetector.needsProof()) || closeSearch.getState() == CloseSearch.State.READING)
                && handshake.isAuthenticated();
    }

    private void updateCloseSearch() {
        closeSearch.updateState(closeDetector.needsInputForProof(), input.writerIndex());
        caller.setProofUnavailable(closeSearch.getState() == CloseSearch.State.TIMED_OUT);
    }

    private void setReading(boolean isReading) {
        channel.config().setAutoRead(isReading);
        if (!isReading) {
            closeDetector.onReadingStopped();
            readAhead.onReadingStopped();
        }
    }

    /** Returns whether all input has been answered. */
    private boolean isIdle() {
        return replies.isEmpty() && !hasUnparsedInput();
    }

    private boolean hasUnparsedInput() {
        return input.isReadable() || !parser.isBetweenCommands();
    }

    /** Before TLS 1.3 the client's close_notify closes both directions. */
    private boolean isTlsOutputClosed() {
        return !channel.pipeline()
                .get(SslHandler.class)
                .engine()
                .getSession()
                .getProtocol()
                .equals("TLSv1.3");
    }

    /** A TCP reset is the only possible error once TLS has closed the output. */
    private void resetConnection() {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        channel.unsafe().close(channel.voidPromise());
    }

    private void resetUnreachableConnection() {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        abortConnection();
    }

    private void resumeReading() {
        readDelayed = false;
        if (input.isReadable() || inputEnded) {
            turnTrigger.run();
        } else {
            channel.config().setAutoRead(true);
            closeDetector.startChecks();
        }
    }

    /** One turn serves all the results of a poll, so that their replies leave in one write. */
    private void runTurn() {
        memory.beginTurn();
        updateCloseSearch();
        int previousDepth = window.getOperationCount();
        window.startReadyOperations();
        boolean needsInput = startCommands();
        if (hasNewInput) {
            hasNewInput = false;
            delayReading(window.getOperationCount() - previousDepth);
        }
        trimInput();
        // Netty's epoll transport closes a half-closed channel on which reading resumes, which would lose the replies.
        if (!inputEnded) {
            // A closing connection reads and discards, because unread input would turn the close into a reset.
            setReading(closing
                    || shouldReadAhead()
                    || replayCheck.needsInput()
                    || (!readDelayed && ((needsInput && unpolledBytes < MAX_READ_BYTES) || !input.isReadable())));
        }
        writeReplies();
        closeDetector.startChecks();
        if (!hasUnparsedInput() && channel.config().isAutoRead()) {
            outageClock.checkForEmptySocket();
        }
        boolean isInsideCommand = needsInput && (hasUnparsedInput() || transaction.isQueueing());
        memory.bytes.setClientWait(
                replies.isWriting() ? ClientWait.OUTPUT : isInsideCommand ? ClientWait.INPUT : ClientWait.NONE);
        memory.finishTurn();
        memory.admission.finishTurn(window.getOperationCount());
        if (closing && replies.isEmpty()) {
            var unused = channel.close();
        }
        updateClosedConnections();
    }

    private void writeReplies() {
        long writeCount = replies.getWriteCount();
        replies.writeReadyReplies(
                closeDetector.hasBacklog(), !closing && (hasUnparsedInput() || closeDetector.isStreaming()));
        // The remaining commands may outlast the client's timeout, and only these replies can show that its link is
        // cut.
        if (replies.getWriteCount() != writeCount && !history.hasRecentInput() && !isIdle()) {
            closeDetector.suspectClose();
        }
    }

    private void updateClosedConnections() {
        if (channel.isActive()) {
            return;
        }
        if (window.isClosed() || (closing && replies.isEmpty())) {
            router.closedConnections().removeConnection(cancellation);
        } else if (abandoned) {
            router.closedConnections().setHeldBytes(cancellation, memory.bytes.getHeldBytes());
        }
    }

    /** Returns whether it stopped for lack of input. */
    private boolean startCommands() {
        int commandCount = 0;
        // A WATCH that has failed ends its watch.
        closeIfDrained();
        while (advanceStartingCommand() && !closing && hasCapacity()) {
            if (commandCount++ == MAX_TURN_COMMAND_COUNT) {
                turnTrigger.run();
                return false;
            }
            Request request = parsePolledInput();
            if (request == null) {
                closing = inputEnded && unpolledBytes == 0 && !parser.isAwaitingMemory();
                if (!closing || !hasUnparsedInput()) {
                    return !parser.isAwaitingMemory();
                }
                request = new Request.Malformed("the input ended inside a command");
            }
            memory.bytes.recordProgress(ClientWait.INPUT);
            memory.resetWait();
            outageClock.recordCommand(input.readableBytes());
            history.recordCommand(input.readableBytes());
            Execution execution = createExecution(request);
            closeIfDrained();
            startingCommand = new StartingCommand(
                    execution, replies.reserveSlot(handshake.getProtocol(), parser.takeReservedBytes()));
        }
        return false;
    }

    private @Nullable Request parsePolledInput() {
        int endIndex = input.writerIndex();
        input.writerIndex(endIndex - unpolledBytes);
        Request request = parser.parseRequest(input, handshake.isAuthenticated());
        input.writerIndex(endIndex);
        return request;
    }

    /** A client without credentials gets no memory for replies that it does not read. */
    private boolean hasCapacity() {
        return window.hasCapacity()
                && replies.hasCapacity()
                && (handshake.isAuthenticated() || !replies.isWriting())
                && window.getOperationCount() < closeSearch.getOperationLimit(closeDetector.mayHideDelayedClose());
    }

    /** Frees the input that was parsed, or that will not be. */
    private void trimInput() {
        if (closing) {
            memory.bytes.addBytes(-parser.takeReservedBytes());
            transaction.reset();
        }
        if (closing || input.readableBytes() < input.capacity() / 4) {
            ByteBuf previous = input;
            input = closing || !previous.isReadable() ? Unpooled.EMPTY_BUFFER : previous.copy();
            previous.release();
        }
        countInputBytes();
    }

    private void countInputBytes() {
        memory.setInputBytes(input.capacity());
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
        } else if (request instanceof Request.Refused refused) {
            return handshake.isAuthenticated()
                    ? transaction.refuseUnparsedCommand(refused)
                    : Execution.createImmediate(Handshake.AUTH_REQUIRED);
        }
        closing = true;
        return Execution.createError("ERR Protocol error: " + ((Request.Malformed) request).reason());
    }

    void closeIfUnauthenticated() {
        if (!handshake.isAuthenticated()) {
            abortConnection();
        }
    }

    /** Closes below the TLS handler, which would wait for a client that does not read. One poll can abort thousands, so the input is freed at once. */
    private void abortConnection() {
        closing = true;
        window.close();
        trimInput();
        turnTrigger.run();
        channel.unsafe().close(channel.voidPromise());
    }
}
