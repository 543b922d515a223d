package io.shardfence.coordinator.job;

import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.move.TrackedCopy;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.Comparator;

/**
 * The order in which a reshard's copies take slots. It is that of their ids, which alternate between the recipients, except that the small
 * copies of one recipient form groups. A list and a report name all copies of their shard, and a group shares them.
 */
final class ScanOrder implements Comparator<TrackedCopy> {
    private static final long MAX_GROUP_LOAD = 16 * ShardLoads.CHUNK_COST_BYTES;

    /** The id of the first copy of its group, by copy id. */
    private final Long2LongLinkedOpenHashMap groupIds = new Long2LongLinkedOpenHashMap();

    private final Int2ObjectLinkedOpenHashMap<Group> lastGroupsByRecipient = new Int2ObjectLinkedOpenHashMap<>();

    private record Group(long id, long load) {}

    /** Must precede every comparison of {@code tracked}. */
    void addCopy(TrackedCopy tracked) {
        long load = tracked.totalByteCount + ShardLoads.CHUNK_COST_BYTES;
        Group last = lastGroupsByRecipient.get(tracked.copy.getRecipient());
        Group group = last == null || last.load() + load > MAX_GROUP_LOAD
                ? new Group(tracked.copy.getId(), load)
                : new Group(last.id(), last.load() + load);
        lastGroupsByRecipient.put(tracked.copy.getRecipient(), group);
        groupIds.put(tracked.copy.getId(), group.id());
    }

    void removeCopy(TrackedCopy tracked) {
        groupIds.remove(tracked.copy.getId());
    }

    @Override
    public int compare(TrackedCopy first, TrackedCopy second) {
        int order = Long.compare(groupIds.get(first.copy.getId()), groupIds.get(second.copy.getId()));
        return order != 0 ? order : Long.compare(first.copy.getId(), second.copy.getId());
    }
}
