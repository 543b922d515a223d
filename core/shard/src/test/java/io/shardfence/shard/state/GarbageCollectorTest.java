package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class GarbageCollectorTest {
    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final GarbageCollector collector = new GarbageCollector(scheduler);
    private final List<ShardState> states = List.of(new ScriptedShard(0).state, new ScriptedShard(1).state);

    @Test
    void replicasShareTheStepsOfOneSlice() {
        addGarbage(100, 1, 1);

        scheduler.runFor(GarbageCollector.SLICE_INTERVAL_MS);
        assertThat(countKeys()).containsOnly(100 - GarbageCollector.MAX_STEPS_PER_SLICE / 2);
        scheduler.runFor(100);
        assertThat(countKeys()).containsOnly(0);
    }

    @Test
    void smallRangeWithManyKeysTakesSeveralSteps() {
        addGarbage(1, 300, 1);

        states.forEach(state -> state.garbage.deleteSomeKeys());
        assertThat(countKeys()).allMatch(count -> count > 0 && count < 300);
        scheduler.runFor(100);
        assertThat(countKeys()).containsOnly(0);
    }

    @Test
    void largeRangesAreDeletedInSpacedBatches() {
        addGarbage(100, 1, 1 << 20);

        scheduler.runFor(GarbageCollector.RANGE_BATCH_INTERVAL_MS);
        assertThat(countKeys()).containsOnly(100 - GarbageCollector.MAX_RANGES_PER_BATCH / 2);
        scheduler.runFor(GarbageCollector.RANGE_BATCH_INTERVAL_MS);
        assertThat(countKeys()).containsOnly(0);
    }

    @Test
    void dequeuedReplicaIsNotVisited() {
        addGarbage(1, 1, 1);

        collector.dequeue(states.get(0));
        scheduler.runFor(100);

        assertThat(countKeys()).containsExactly(1, 0);
    }

    private void addGarbage(int rangeCount, int keysPerRange, long bytesPerRange) {
        for (ShardState state : states) {
            for (int range = 0; range < rangeCount; range++) {
                for (int index = 0; index < keysPerRange; index++) {
                    state.store.put(StoreKeys.encodeChange(range, index), new byte[1]);
                }
                state.garbage.add(
                        StoreKeys.encodeChange(range, 0), StoreKeys.encodeChange(range, keysPerRange), bytesPerRange);
            }
            collector.enqueue(state);
        }
    }

    private List<Integer> countKeys() {
        return states.stream().map(ScriptedShard::countRowsAndChanges).toList();
    }
}
