package io.shardfence.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkTransfer;
import io.shardfence.protocol.wire.ShardInventory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** arrivals-4. Shard 0 has given one chunk to shard 1 at each map version. */
class DepartureFilterTest {
    private static final int MOVE_COUNT = 1_000;

    private final AtomicInteger invalidationCount = new AtomicInteger();
    private final DepartureFilter filter = new DepartureFilter(invalidationCount::incrementAndGet);

    @Test
    void keepsOnlyTheDeparturesThatTheRecipientLacks() {
        assertThat(filter.filterInventory(createDonor(MOVE_COUNT))).isNull();
        filter.filterInventory(createRecipient(MOVE_COUNT - 2));

        assertThat(filter.filterInventory(createDonor(MOVE_COUNT)).getDeparturesList())
                .extracting(ChunkTransfer::getMapVersion)
                .containsExactly(MOVE_COUNT - 1L, (long) MOVE_COUNT);
    }

    @Test
    void keepsTheDeparturesToASilentRecipientFromTheSecondInventory() {
        ShardInventory donor = createDonor(MOVE_COUNT);

        assertThat(filter.filterInventory(donor)).isNull();
        assertThat(filter.filterInventory(donor)).isEqualTo(donor);
    }

    @Test
    void keepsASmallFirstInventory() {
        ShardInventory donor = createDonor(DepartureFilter.MAX_UNCHECKED_RANGE_COUNT);

        assertThat(filter.filterInventory(donor)).isEqualTo(donor);
    }

    @Test
    void lowerMapVersionInvalidatesEarlierResults() {
        filter.filterInventory(createRecipient(MOVE_COUNT));
        filter.filterInventory(createRecipient(MOVE_COUNT));
        assertThat(filter.filterInventory(createDonor(MOVE_COUNT)).getDeparturesList())
                .isEmpty();
        assertThat(invalidationCount).hasValue(0);

        filter.filterInventory(createRecipient(MOVE_COUNT - 1));

        assertThat(invalidationCount).hasValue(1);
        assertThat(filter.filterInventory(createDonor(MOVE_COUNT)).getDeparturesList())
                .hasSize(1);
    }

    private static ShardInventory createDonor(int moveCount) {
        ShardInventory.Builder inventory = ShardInventory.newBuilder().setMapVersion(moveCount);
        for (int move = 1; move <= moveCount; move++) {
            inventory
                    .addDeparturesBuilder()
                    .setMoveId(move)
                    .setMapVersion(move)
                    .setRecipient(1)
                    .addRanges(ChunkSpace.createRange(move - 1, move));
        }
        return inventory.build();
    }

    private static ShardInventory createRecipient(long mapVersion) {
        return ShardInventory.newBuilder().setShard(1).setMapVersion(mapVersion).build();
    }
}
