package io.shardfence.storage.table;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The buffers in which pieces collect for the disk. A written one is reused once it has been relayed, or else as late as possible, so that
 * relaying reads nothing from the disk. Only the transfer thread uses the pool.
 */
final class BlockPool {
    /** The pool grows beyond this only while no block has been written. */
    private static final int CACHED_BLOCK_COUNT = 64;

    private final Supplier<ByteBuffer> allocator;

    /** Oldest first. */
    private final ArrayDeque<Block> blocks = new ArrayDeque<>();

    BlockPool(Supplier<ByteBuffer> allocator) {
        this.allocator = allocator;
    }

    /** {@code onReuse} runs when the block's buffer goes to another block. */
    Block takeBlock(Runnable onReuse) {
        Block block = new Block(takeBuffer(), onReuse);
        blocks.add(block);
        return block;
    }

    private ByteBuffer takeBuffer() {
        Block reused = blocks.size() < CACHED_BLOCK_COUNT ? null : findReusableBlock();
        if (reused == null) {
            return allocator.get();
        }
        blocks.remove(reused);
        reused.onReuse.run();
        return reused.buffer;
    }

    private @Nullable Block findReusableBlock() {
        Block oldest = null;
        for (Block block : blocks) {
            if (block.released && block.relayed) {
                return block;
            } else if (block.released && oldest == null) {
                oldest = block;
            }
        }
        return oldest;
    }

    static final class Block {
        /** Its position and limit never change. */
        final ByteBuffer buffer;

        /** Set by any thread when no write needs the buffer any more. */
        volatile boolean released;

        /** Its last byte has been read for the next node of a chain, which reads in order. */
        boolean relayed;

        private final Runnable onReuse;

        private Block(ByteBuffer buffer, Runnable onReuse) {
            this.buffer = buffer;
            this.onReuse = onReuse;
        }
    }
}
