package io.shardfence.coordinator.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.ChunkTransferList;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The commits of moves by recipient, from cluster version 9. They tell a shard that has lost entries which of its rows are outdated. {@link
 * OwnershipHistory} cannot: it has no move ids, and each start of a sole replica would scan the commits of all shards.
 */
public final class ChunkArrivals {
    private final KeyValueStore store;

    private record Key(int shard, long mapVersion) {}

    ChunkArrivals(KeyValueStore store) {
        this.store = store;
    }

    /** Returns the commits above {@code mapVersion} that have brought chunks to {@code shard}. */
    public List<ChunkTransfer> listArrivals(int shard, long mapVersion) {
        List<ChunkTransfer> arrivals = new ArrayList<>();
        store.scan(
                StoreKeys.ARRIVAL.createKey(shard, mapVersion + 1),
                StoreKeys.ARRIVAL.createKey(shard + 1L),
                (key, value) -> {
                    arrivals.addAll(
                            Protos.parse(ChunkTransferList.parser(), value).getTransfersList());
                    return true;
                });
        return arrivals;
    }

    /** {@code moves} must be all committed moves of one map version. */
    void recordMoves(Topology topology, List<Copy> moves) {
        if (Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9) {
            storeArrivals(moves.stream()
                    .map(move -> createArrival(move, topology.getChunkCount()))
                    .toList());
        }
    }

    /** For a recovery, which voids the commits that no shard has applied. */
    void replaceArrivals(Topology topology, List<ChunkTransfer> arrivals) {
        if (Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9) {
            store.deleteRange(StoreKeys.ARRIVAL.createKey(), StoreKeys.ARRIVAL.createEndKey());
            storeArrivals(arrivals);
        }
    }

    private void storeArrivals(List<ChunkTransfer> arrivals) {
        Map<Key, ChunkTransferList.Builder> lists = new LinkedHashMap<>();
        for (ChunkTransfer arrival : arrivals) {
            Key key = new Key(arrival.getRecipient(), arrival.getMapVersion());
            lists.computeIfAbsent(key, unused -> ChunkTransferList.newBuilder()).addTransfers(arrival);
        }
        lists.forEach((key, list) -> store.put(
                StoreKeys.ARRIVAL.createKey(key.shard(), key.mapVersion()),
                list.build().toByteArray()));
    }

    private static ChunkTransfer createArrival(Copy move, int chunkCount) {
        ChunkTransfer.Builder arrival = ChunkTransfer.newBuilder()
                .setMoveId(move.getMoveId())
                .setMapVersion(move.getMapVersion())
                .setRecipient(move.getRecipient())
                .setChunkCount(chunkCount);
        for (int index = 0; index < move.getRangeCount(); index++) {
            arrival.addRanges(ChunkSpace.createRange(move.getRangeStart(index), move.getRangeEnd(index)));
        }
        return arrival.build();
    }
}
