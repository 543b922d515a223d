package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.shardfence.transport.MemoryBudget.ClientWait;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's replies in the order of their commands, and accounts for them until they are sent.
 *
 * <p>RESP has no byte that a client ignores. So the last bytes before an unanswered command can be withheld as probes for
 * {@link CloseDetector}.
 */
final class ReplyQueue {
    /** Applies while the socket accepts all output. */
    private static final int MAX_REPLY_COUNT = 4_096;
    /** Replies are encoded only about this far ahead of the socket. */
    private static final int WRITE_BATCH_BYTES = 256 << 10;

    /** The length of the shortest reply, so that a shallow pipeline has only one delayed reply. */
    private static final int MIN_PROBE_COUNT = 3;

    private static final int MAX_PROBE_COUNT = 64;
    private static final int COMMANDS_PER_PROBE = 8;

    private final Channel channel;
    private final ConnectionMemory memory;
    private final Runnable onProgress;
    private final Runnable onOutput;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();
    /** The parts of the replies that are next in order. */
    private final ArrayDeque<Reply.Part> parts = new ArrayDeque<>();

    /** The withheld end of the encoded replies. */
    private byte[] probes = new byte[0];

    private int writingBytes;
    private long writeCount;

    private final class Slot implements Consumer<Reply> {
        private final Protocol protocol;
        private final int commandBytes;
        private @Nullable Reply reply;
        private long replyBytes;

        Slot(Protocol protocol, int commandBytes) {
            this.protocol = protocol;
            this.commandBytes = commandBytes;
        }

        @Override
        public void accept(Reply value) {
            reply = value;
            replyBytes = value.getMemoryBytes();
            memory.bytes.addBytes(replyBytes - commandBytes);
            onProgress.run();
        }
    }

    ReplyQueue(Channel channel, ConnectionMemory memory, Runnable onProgress, Runnable onOutput) {
        this.onOutput = onOutput;
        this.channel = channel;
        this.memory = memory;
        this.onProgress = onProgress;
    }

    /** Reserves the next position in the order, and returns the function that fills it and frees the command's bytes. */
    Consumer<Reply> reserveSlot(Protocol protocol, int commandBytes) {
        Slot slot = new Slot(protocol, commandBytes);
        slots.add(slot);
        return slot;
    }

    /** A client may send a whole pipeline before it reads, so only the memory budget limits its unread replies. */
    boolean hasCapacity() {
        return slots.size() < MAX_REPLY_COUNT || (isWriting() && memory.bytes.tryReserveBytes(0));
    }

    /** Returns whether every reserved reply has been sent. */
    boolean isEmpty() {
        return slots.isEmpty() && parts.isEmpty() && probes.length == 0 && writingBytes == 0;
    }

    /** Returns whether the socket has not accepted all that was written. */
    boolean isWriting() {
        return writingBytes > 0;
    }

    long getWriteCount() {
        return writeCount;
    }

    /**
     * Writes one batch. On a closed channel the write fails, which releases its bytes just the same. If {@code needsProbes},
     * it withholds some bytes while a further reply is due, as it is if {@code expectsCommand}.
     */
    void writeReadyReplies(boolean needsProbes, boolean expectsCommand) {
        int byteCount = writingBytes < WRITE_BATCH_BYTES ? collectParts() : 0;
        int probeCount = needsProbes && (expectsCommand || !slots.isEmpty())
                ? Math.max(MIN_PROBE_COUNT, Math.min(MAX_PROBE_COUNT, slots.size() / COMMANDS_PER_PROBE))
                : 0;
        if (byteCount > 0) {
            writeBatch(byteCount, probeCount);
        } else if (probeCount == 0 && !isWriting()) {
            writeProbes(0);
        }
    }

    /** Writes one withheld byte, if there is any. */
    void writeProbe() {
        writeProbes(probes.length - 1);
    }

    private void writeProbes(int remainingCount) {
        if (probes.length > 0) {
            writeOutput(channel.alloc().ioBuffer(probes.length).writeBytes(probes), remainingCount, 0);
        }
    }

    /** Returns an upper bound on the encoded size of the next batch. */
    private int collectParts() {
        int byteCount = 0;
        for (var iterator = parts.iterator(); iterator.hasNext() && byteCount < WRITE_BATCH_BYTES; ) {
            byteCount += iterator.next().getByteCount();
        }
        while (byteCount < WRITE_BATCH_BYTES && !slots.isEmpty()) {
            Slot slot = slots.element();
            if (slot.reply == null) {
                break;
            }
            slots.remove();
            slot.reply.addParts(slot.protocol, parts);
            byteCount += (int) Math.min(WRITE_BATCH_BYTES, slot.replyBytes);
        }
        return byteCount;
    }

    private void writeBatch(int expectedBytes, int probeCount) {
        int firstPartBytes = parts.element().getByteCount();
        ByteBuf output = channel.alloc().ioBuffer(probes.length + Math.max(firstPartBytes, expectedBytes));
        output.writeBytes(probes);
        long memoryBytes = 0;
        do {
            Reply.Part part = parts.remove();
            part.writeTo(output);
            memoryBytes += part.getMemoryBytes();
        } while (!parts.isEmpty() && parts.element().getByteCount() <= output.writableBytes());
        writeOutput(output, Math.min(probeCount, output.readableBytes() - 1), memoryBytes);
    }

    /** Writes all but the last {@code probeCount} bytes of {@code output}. */
    private void writeOutput(ByteBuf output, int probeCount, long releasedBytes) {
        int byteCount = output.readableBytes() - probeCount;
        probes = ByteBufUtil.getBytes(output, byteCount, probeCount);
        output.writerIndex(byteCount);
        writingBytes += byteCount;
        writeCount++;
        onOutput.run();
        memory.hasUnsentOutput = true;
        var unused = channel.writeAndFlush(output).addListener(write -> {
            writingBytes -= byteCount;
            memory.hasUnsentOutput = writingBytes > 0 || !parts.isEmpty();
            memory.bytes.addBytes(-releasedBytes);
            memory.bytes.recordProgress(ClientWait.OUTPUT);
            if (!write.isSuccess()) {
                var unusedClose = channel.close();
            }
            onProgress.run();
        });
    }
}
