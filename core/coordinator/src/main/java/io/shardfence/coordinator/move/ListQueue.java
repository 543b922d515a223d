package io.shardfence.coordinator.move;

import io.shardfence.coordinator.monitor.ShardReports;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;

/**
 * The shards whose lists wait to be sent. A long queue is grouped by the shards' leaders, because the lists that one server gets in
 * one turn share their packets and its log sync, and so do the reports that answer them.
 */
final class ListQueue {
    /** A shorter queue is sent within two turns. */
    private static final int MIN_GROUPED_COUNT = 64;

    private final ShardReports reports;
    private final IntLinkedOpenHashSet shards = new IntLinkedOpenHashSet();
    /** The shards that were added since the queue was last grouped or empty. */
    private int addedCount;

    ListQueue(ShardReports reports) {
        this.reports = reports;
    }

    int getSize() {
        return shards.size();
    }

    boolean isEmpty() {
        return shards.isEmpty();
    }

    boolean containsShard(int shard) {
        return shards.contains(shard);
    }

    void forEach(IntConsumer action) {
        shards.forEach(action);
    }

    void addFirst(int shard) {
        addedCount += shards.addAndMoveToFirst(shard) ? 1 : 0;
    }

    /** A shard that is queued already keeps its position. */
    void addLast(int shard) {
        addedCount += shards.add(shard) ? 1 : 0;
    }

    void removeShard(int shard) {
        shards.remove(shard);
        addedCount = shards.isEmpty() ? 0 : addedCount;
    }

    int removeFirst() {
        // Grouping only after half of the queue is new keeps its cost constant for each shard.
        if (shards.size() >= MIN_GROUPED_COUNT && 2 * addedCount >= shards.size()) {
            groupByServer();
        }
        int shard = shards.firstInt();
        removeShard(shard);
        return shard;
    }

    /** The servers keep the order of their first shards. */
    private void groupByServer() {
        Int2ObjectLinkedOpenHashMap<IntList> shardsByServer = new Int2ObjectLinkedOpenHashMap<>();
        shards.forEach((int shard) -> shardsByServer
                .computeIfAbsent(reports.getLeaderNode(shard), server -> new IntArrayList())
                .add(shard));
        shardsByServer.values().forEach(group -> group.forEach((int shard) -> shards.addAndMoveToLast(shard)));
        addedCount = 0;
    }
}
