package io.shardfence.coordinator.move;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntToLongFunction;

/**
 * Shards in ascending order of a key, and then of their index in the given list. Its construction takes linear time and boxes
 * nothing, because a search among thousands of shards takes only the first few.
 */
public final class ShardQueue {
    private final IntList shards;
    private final long[] keys;
    private final IntHeapPriorityQueue indexes;

    public ShardQueue(IntList shards, IntToLongFunction getKey) {
        this.shards = shards;
        keys = new long[shards.size()];
        int[] heap = new int[shards.size()];
        for (int index = 0; index < heap.length; index++) {
            heap[index] = index;
            keys[index] = getKey.applyAsLong(shards.getInt(index));
        }
        indexes = new IntHeapPriorityQueue(heap, this::compareEntries);
    }

    public boolean isEmpty() {
        return indexes.isEmpty();
    }

    public int getFirstShard() {
        return shards.getInt(indexes.firstInt());
    }

    public long getFirstKey() {
        return keys[indexes.firstInt()];
    }

    public int removeFirstShard() {
        return shards.getInt(indexes.dequeueInt());
    }

    /** Gives the first shard {@code key}, after which another may be the first. */
    public void setFirstKey(long key) {
        keys[indexes.firstInt()] = key;
        indexes.changed();
    }

    private int compareEntries(int firstIndex, int secondIndex) {
        return keys[firstIndex] != keys[secondIndex]
                ? Long.compare(keys[firstIndex], keys[secondIndex])
                : Integer.compare(firstIndex, secondIndex);
    }
}
