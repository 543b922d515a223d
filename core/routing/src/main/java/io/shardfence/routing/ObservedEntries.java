package io.shardfence.routing;

import io.shardfence.protocol.wire.AppliedEntry;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.ShardEntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The log entries on which a client's results rest. One leadership writes one sequence of entries, so the highest index of each
 * leadership stands for all of them. See journal/bugs/outlive-1.md.
 */
public final class ObservedEntries {
    /** The highest index by leadership id, by shard. */
    private final Map<Integer, Map<Long, Long>> indexesByShard = new TreeMap<>();

    void recordReply(Envelope message) {
        recordEntry(message.getShardQueryReply().getAppliedEntry());
        message.getDataReply().getResultsList().forEach(result -> recordEntry(result.getAppliedEntry()));
    }

    /** Returns the last entry of each leadership of each shard. */
    public List<AppliedEntry> listEntries() {
        List<AppliedEntry> entries = new ArrayList<>();
        indexesByShard.forEach((shard, indexes) ->
                indexes.forEach((leadershipId, index) -> entries.add(AppliedEntry.newBuilder()
                        .setShard(shard)
                        .setId(ShardEntryId.newBuilder()
                                .setLeadershipId(leadershipId)
                                .setIndex(index))
                        .build())));
        return entries;
    }

    private void recordEntry(AppliedEntry entry) {
        if (entry.getId().getIndex() > 0) {
            indexesByShard
                    .computeIfAbsent(entry.getShard(), shard -> new TreeMap<>())
                    .merge(entry.getId().getLeadershipId(), entry.getId().getIndex(), Math::max);
        }
    }
}
