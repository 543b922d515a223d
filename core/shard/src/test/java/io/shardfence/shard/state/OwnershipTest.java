package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.KeyValueStore;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OwnershipTest {
    private static final int CHUNK_COUNT = 40;

    @Test
    void matchesAnArrayUnderRandomAssignmentsAndReloads() {
        Random random = new Random(7);
        KeyValueStore store = FakeStateStore.createEmpty(new FakeScheduler(7));
        Ownership ownership = new Ownership(0, store);
        Extent[] expected = new Extent[CHUNK_COUNT];
        for (int step = 1; step <= 2_000; step++) {
            int start = random.nextInt(CHUNK_COUNT);
            Extent extent = new Extent(
                    start, Math.min(CHUNK_COUNT, start + 1 + random.nextInt(6)), random.nextInt(3), step, step);
            ownership.assign(extent);
            Arrays.fill(expected, extent.start(), extent.end(), extent);
            ownership = step % 10 == 0 ? new Ownership(0, store) : ownership;
            for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
                assertThat(describeExtent(ownership.findExtent(chunk))).isEqualTo(describeExtent(expected[chunk]));
            }
        }
    }

    @Test
    void ownedEndStopsAtAGapOrAtEitherLimit() {
        Ownership ownership = new Ownership(0, FakeStateStore.createEmpty(new FakeScheduler(7)));
        for (int index = 0; index < 3; index++) {
            ownership.assign(new Extent(2 * index, 2 * index + 2, 0, index, index));
        }

        assertThat(ownership.findOwnedEnd(1, CHUNK_COUNT, 9)).isEqualTo(6);
        assertThat(ownership.findOwnedEnd(1, CHUNK_COUNT, 2)).isEqualTo(4);
        assertThat(ownership.findOwnedEnd(1, 3, 9)).isEqualTo(3);
    }

    private static String describeExtent(Extent extent) {
        if (extent == null) {
            return "unknown";
        }
        return extent.owner() == 0 ? "owned under " + extent.storageId() : "at shard " + extent.owner();
    }
}
