package io.shardfence.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.ShardInventory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** departures-1 and arrivals-4. */
class LatestDeparturesTest {
    private final LatestDepartures departures = new LatestDepartures();
    private final Map<Integer, ShardInventory> claims = new TreeMap<>();

    @Test
    void keepsOneDepartureOfAChunkThatHasPassedManyShards() {
        for (int index = 0; index < 100; index++) {
            int shard = index * 37 % 100;
            addDonor(shard, createDeparture(1_000, shard + 1, 8, 2, 6));
        }

        assertThat(listDepartures()).containsExactly(createDeparture(1_000, 100, 8, 2, 6));
    }

    @Test
    void comparesDeparturesFromBeforeAndAfterASplit() {
        addDonor(0, createDeparture(9, 5, 4, 1, 3));
        addDonor(1, createDeparture(9, 7, 16, 6, 7));
        addDonor(2, createDeparture(9, 3, 8, 5, 7));

        assertThat(listDepartures())
                .containsExactly(
                        createDeparture(9, 5, 16, 4, 6),
                        createDeparture(9, 5, 16, 7, 12),
                        createDeparture(9, 7, 16, 6, 7),
                        createDeparture(9, 3, 16, 12, 14));
    }

    @Test
    void omitsADepartureThatItsRecipientHasApplied() {
        addDonor(0, createDeparture(1, 5, 4, 0, 1));
        claims.put(1, ShardInventory.newBuilder().setShard(1).setMapVersion(5).build());

        assertThat(listDepartures()).isEmpty();
    }

    @Test
    void releasesItsArrayAfterTheLastDonorsNextInventory() {
        addDonor(0, createDeparture(9, 5, 4, 0, 1));
        addDonor(1, createDeparture(9, 6, 4, 1, 2));

        assertThat(departures.removeInventory(0)).isTrue();
        assertThat(listDepartures()).containsExactly(createDeparture(9, 6, 4, 1, 2));

        assertThat(departures.removeInventory(1)).isTrue();
        assertThat(departures.getChunkCount()).isZero();
    }

    private void addDonor(int shard, ChunkTransfer departure) {
        ShardInventory.Builder inventory =
                ShardInventory.newBuilder().setShard(shard).setMapVersion(departure.getMapVersion());
        claims.put(shard, inventory.build());
        departures.addInventory(inventory.addDepartures(departure).build());
    }

    private List<ChunkTransfer> listDepartures() {
        return departures.createCopy().completeClaims(claims).values().stream()
                .flatMap(claim -> claim.getDeparturesList().stream())
                .toList();
    }

    private static ChunkTransfer createDeparture(int recipient, long mapVersion, int chunkCount, int start, int end) {
        return ChunkTransfer.newBuilder()
                .setMoveId(mapVersion + 1_000)
                .setMapVersion(mapVersion)
                .setRecipient(recipient)
                .setChunkCount(chunkCount)
                .addRanges(ChunkSpace.createRange(start, end))
                .build();
    }
}
