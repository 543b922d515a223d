package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes one connection's replies in the order of their commands, and accounts for the bytes not yet sent. */
final class ReplyQueue {
    private static final int MAX_REPLY_COUNT = 4_096;
    /** Large, because many clients write a whole pipeline before they read any reply. */
    private static final long MAX_CONNECTION_BYTES = 64 << 20;

    private static final long MAX_SERVER_BYTES = 128 << 20;
    /** What a connection may buffer even when the others have used up MAX_SERVER_BYTES. */
    private static final long GUARANTEED_BYTES = 16 << 10;

    private static final int WRITE_BATCH_BYTES = 256 << 10;

    private final Channel channel;
    private final Usage serverUsage;
    private final Runnable onProgress;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();
    private long bufferedBytes;

    /** The unsent bytes of all connections. */
    static final class Usage {
        private long bufferedBytes;
    }

    private final class Slot implements Consumer<Reply> {
        private final Protocol protocol;
        private @Nullable Reply reply;
        private int byteCount;

        Slot(Protocol protocol) {
            this.protocol = protocol;
        }

        @Override
        public void accept(Reply value) {
            reply = value;
            byteCount = value.getByteCount();
            addBufferedBytes(byteCount);
            onProgress.run();
        }
    }

    ReplyQueue(Channel channel, Usage serverUsage, Runnable onProgress) {
        this.channel = channel;
        this.serverUsage = serverUsage;
        this.onProgress = onProgress;
    }

    /** Reserves the next position in the order, and returns the function that fills it. */
    Consumer<Reply> reserveSlot(Protocol protocol) {
        Slot slot = new Slot(protocol);
        slots.add(slot);
        return slot;
    }

    boolean hasCapacity() {
        long maxBytes = serverUsage.bufferedBytes < MAX_SERVER_BYTES ? MAX_CONNECTION_BYTES : GUARANTEED_BYTES;
        return slots.size() < MAX_REPLY_COUNT && bufferedBytes < maxBytes;
    }

    /** Returns whether every reserved reply has been sent. */
    boolean isEmpty() {
        return slots.isEmpty() && bufferedBytes == 0;
    }

    /** On a closed channel the writes fail, which releases their bytes just the same. */
    void writeReadyReplies() {
        for (int byteCount = getBatchBytes(); byteCount > 0; byteCount = getBatchBytes()) {
            writeBatch(byteCount);
        }
    }

    private int getBatchBytes() {
        int byteCount = 0;
        for (Slot slot : slots) {
            if (slot.reply == null || byteCount >= WRITE_BATCH_BYTES) {
                break;
            }
            byteCount += slot.byteCount;
        }
        return byteCount;
    }

    private void writeBatch(int byteCount) {
        ByteBuf output = channel.alloc().ioBuffer(byteCount);
        for (int remainingBytes = byteCount; remainingBytes > 0; ) {
            Slot slot = slots.remove();
            Objects.requireNonNull(slot.reply).writeTo(output, slot.protocol);
            remainingBytes -= slot.byteCount;
        }
        var unused = channel.writeAndFlush(output).addListener(write -> {
            addBufferedBytes(-byteCount);
            if (!write.isSuccess()) {
                var unusedClose = channel.close();
            }
            onProgress.run();
        });
    }

    private void addBufferedBytes(int byteCount) {
        bufferedBytes += byteCount;
        serverUsage.bufferedBytes += byteCount;
    }
}
