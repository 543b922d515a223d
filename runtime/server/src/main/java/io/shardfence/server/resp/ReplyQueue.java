package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.shardfence.transport.MemoryBudget.ClientWait;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one connection's replies in the order of their commands, and accounts for them until they are sent. */
final class ReplyQueue {
    /** Applies while the socket accepts all output. */
    private static final int MAX_REPLY_COUNT = 4_096;
    /** Replies are encoded only about this far ahead of the socket. */
    private static final int WRITE_BATCH_BYTES = 256 << 10;

    private final Channel channel;
    private final ConnectionMemory memory;
    private final Runnable onProgress;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();
    /** The parts of the replies that are next in order. */
    private final ArrayDeque<Reply.Part> parts = new ArrayDeque<>();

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

    ReplyQueue(Channel channel, ConnectionMemory memory, Runnable onProgress) {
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
        return slots.isEmpty() && parts.isEmpty() && writingBytes == 0;
    }

    /** Returns whether the socket has not accepted all that was written. */
    boolean isWriting() {
        return writingBytes > 0;
    }

    long getWriteCount() {
        return writeCount;
    }

    /** Writes one batch. On a closed channel the write fails, which releases its bytes just the same. */
    void writeReadyReplies() {
        int byteCount = writingBytes < WRITE_BATCH_BYTES ? collectParts() : 0;
        if (byteCount > 0) {
            writeBatch(byteCount);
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

    private void writeBatch(int expectedBytes) {
        int firstPartBytes = parts.element().getByteCount();
        ByteBuf output = channel.alloc().ioBuffer(Math.max(firstPartBytes, expectedBytes));
        long memoryBytes = 0;
        do {
            Reply.Part part = parts.remove();
            part.writeTo(output);
            memoryBytes += part.getMemoryBytes();
        } while (!parts.isEmpty() && parts.element().getByteCount() <= output.writableBytes());
        int byteCount = output.readableBytes();
        long releasedBytes = memoryBytes;
        writingBytes += byteCount;
        writeCount++;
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
