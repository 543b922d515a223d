package io.shardfence.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.transport.MemoryBudget.ClientWait;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayDeque;

/** Decodes the requests of one client connection, in its turns and within the memory budget. */
final class ClientInput {
    private static final int MAX_TURN_FRAME_COUNT = 16;
    private static final int MAX_UNDECODED_BYTES = 64 << 10;
    private static final int BUFFER_OVERHEAD_BYTES = 128;

    private final PeerNetwork network;
    private final Channel channel;
    private final Link link;
    private final ClientAccess access;
    private final MemoryBudget.Account account;
    private final FrameDecoder decoder = new FrameDecoder(byte[]::new);
    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
    private final Runnable turnTrigger;
    private long undecodedBytes;
    private int frameBytes;
    private boolean awaitingBudget;
    private boolean closed;

    ClientInput(PeerNetwork network, Connection connection, Link link, ClientAccess access) {
        this.access = access;
        this.network = network;
        this.channel = connection.getChannel();
        this.link = link;
        this.turnTrigger = network.getClientTurns().createTrigger(this::runTurn);
        this.account = network.getBudget().openAccount(turnTrigger, connection::close);
    }

    /** Takes a reference to {@code buffer}, or copies it. */
    void addBuffer(ByteBuf buffer) throws IOException {
        if (account.isOverLimit()) {
            throw new IOException("the memory budget is exceeded");
        }
        // A few bytes must not retain a large read buffer.
        ByteBuf retained =
                buffer.readableBytes() < buffer.capacity() / 2 ? Unpooled.copiedBuffer(buffer) : buffer.retain();
        buffers.add(retained);
        addUndecodedBytes(getRetainedBytes(retained));
        account.recordInput();
        if (undecodedBytes > MAX_UNDECODED_BYTES || awaitingBudget) {
            channel.config().setAutoRead(false);
        }
        turnTrigger.run();
    }

    /** Counts bytes of replies that the link has queued, or has sent if {@code byteCount} is negative. */
    void addReplyBytes(long byteCount) {
        account.addBytes(byteCount);
        if (byteCount < 0) {
            account.recordProgress(ClientWait.OUTPUT);
        }
        updateClientWait();
    }

    void runTurn() {
        try {
            decodeFrames();
        } catch (IOException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
        account.finishTurn();
        if (!closed) {
            updateClientWait();
            channel.config().setAutoRead(buffers.isEmpty() && !awaitingBudget);
        }
    }

    void close() {
        closed = true;
        buffers.forEach(ByteBuf::release);
        buffers.clear();
        addUndecodedBytes(-undecodedBytes);
        releaseFrameBytes();
        account.close();
    }

    private void decodeFrames() throws IOException {
        for (int frameCount = 0; !buffers.isEmpty(); ) {
            if (frameCount == MAX_TURN_FRAME_COUNT) {
                turnTrigger.run();
                return;
            }
            ByteBuf buffer = buffers.element();
            ByteString frame = decoder.readFrame(buffer, Limits.MAX_CLIENT_FRAME_BYTES, this::reserveFrameBytes);
            if (awaitingBudget) {
                return;
            } else if (!buffer.isReadable()) {
                addUndecodedBytes(-getRetainedBytes(buffer));
                buffers.remove().release();
            }
            if (frame != null) {
                frameCount++;
                releaseFrameBytes();
                account.recordProgress(ClientWait.INPUT);
                handleRequest(decodeRequest(frame));
            }
        }
    }

    private void handleRequest(Envelope request) {
        Envelope permitted = access.filterRequest(request, reply -> network.send(link.getPeer(), Lane.DATA, reply));
        if (permitted != null) {
            network.deliverMessage(link.getPeer(), permitted);
        }
    }

    private boolean reserveFrameBytes(int byteCount) {
        awaitingBudget = !account.reserveBytes(byteCount);
        frameBytes = awaitingBudget ? 0 : byteCount;
        return !awaitingBudget;
    }

    private void releaseFrameBytes() {
        account.addBytes(-frameBytes);
        frameBytes = 0;
    }

    private static int getRetainedBytes(ByteBuf buffer) {
        return BUFFER_OVERHEAD_BYTES + buffer.capacity();
    }

    private void addUndecodedBytes(long byteCount) {
        undecodedBytes += byteCount;
        account.addBytes(byteCount);
    }

    private void updateClientWait() {
        if (link.getQueuedBytes() > 0) {
            account.setClientWait(ClientWait.OUTPUT);
        } else {
            account.setClientWait(frameBytes > 0 && buffers.isEmpty() ? ClientWait.INPUT : ClientWait.NONE);
        }
    }

    private static Envelope decodeRequest(ByteString frame) throws IOException {
        FieldCounts.checkFieldCount(frame);
        Envelope message = EnvelopeCodec.decodeMessage(frame);
        Envelope request = DataRelays.unwrapMessage(message);
        boolean isAllowed = message.hasDataRelay()
                ? message.getDataRelay().getSource() == 0 && DataRelays.isRelayableRequest(request)
                : message.hasDataRequest() || message.hasShardQuery() || message.hasAdminRequest();
        if (!isAllowed) {
            throw new ProtocolException("a client may not send " + message.getBodyCase());
        }
        int operationCount = request.getDataRequest().getOperationsCount();
        if (operationCount > Limits.MAX_BATCH_OPERATIONS) {
            throw new ProtocolException("it sent " + operationCount + " operations in one message, but the limit is "
                    + Limits.MAX_BATCH_OPERATIONS);
        }
        return message;
    }
}
