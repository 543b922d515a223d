package io.shardfence.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
    private final BlockPool pool = new BlockPool(() -> ByteBuffer.allocate(1));
    private final List<BlockPool.Block> blocks = new ArrayList<>();
    private final List<Integer> reusedIndexes = new ArrayList<>();

    @Test
    void relayedBlocksAreReusedFirstButNeverBeforeTheyAreWritten() {
        takeBlocks(100);
        blocks.subList(1, 50).forEach(block -> block.released = true);
        blocks.get(30).relayed = true;
        blocks.get(60).relayed = true;

        takeBlocks(3);

        assertThat(reusedIndexes).containsExactly(30, 1, 2);
    }

    private void takeBlocks(int count) {
        for (int taken = 0; taken < count; taken++) {
            int index = blocks.size();
            blocks.add(pool.takeBlock(() -> reusedIndexes.add(index)));
        }
    }
}
