package io.shardfence.storage.table;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Supplier;

/**
 * The buffers in which pieces collect for the disk. A written one is reused as late as possible, so that relaying its bytes
 * reads nothing from the disk. Only the transfer thread uses the pool.
 */
final class BlockPool {
    /** The pool grows beyond this only while no block has been written. */
    static final int CACHED_BLOCK_COUNT = 64;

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
        for (Iterator<Block> iterator = blocks.iterator();
                blocks.size() >= CACHED_BLOCK_COUNT && iterator.hasNext(); ) {
            Block block = iterator.next();
            if (block.released) {
                iterator.remove();
                block.onReuse.run();
                return block.buffer;
            }
        }
        return allocator.get();
    }

    static final class Block {
        /** Its position and limit never change. */
        final ByteBuffer buffer;

        /** Set by any thread when no write needs the buffer any more. */
        volatile boolean released;

        private final Runnable onReuse;

        private Block(ByteBuffer buffer, Runnable onReuse) {
            this.buffer = buffer;
            this.onReuse = onReuse;
        }
    }
}
