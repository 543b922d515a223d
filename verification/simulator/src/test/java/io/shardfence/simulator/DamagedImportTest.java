package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DamagedImportTest {
    private static final int SEED_COUNT = 12;
    private static final long DAMAGE_MS = 200;

    /** The fault follows the first page of a merge. The simulation requires that all replicas stay equal, and every read be right. */
    @Test
    void mergeGivesNoValidChecksumToARowWithADamagedMarker() {
        int damagedRunCount = 0;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            ClusterShape shape = ClusterShape.drawShape(new SplittableRandom(seed), 16);
            Simulation simulation = new Simulation(seed, shape, RuleSet.PRODUCTION, 8);
            simulation.startCluster();
            simulation.getCluster().addObserver(new ClusterObserver() {
                private boolean hasDamaged;

                @Override
                public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
                    if (!hasDamaged
                            && shape.replicaCount() >= 3
                            && !state.getLoads().getProgress().getMergeKey().isEmpty()) {
                        hasDamaged = true;
                        FakeStateStore store = node.getStateStore();
                        store.setReadFault((key, value) -> WrongRows.isRowKey(key)
                                ? WrongRows.flipBit(value, Byte.SIZE * value.length - 1)
                                : value);
                        simulation.getScheduler().schedule(DAMAGE_MS, () -> store.setReadFault(null));
                    }
                }
            });
            ImportWorkload workload = new ImportWorkload(simulation, false);
            simulation.getScheduler().runFor(10_000);
            workload.endImport();
            damagedRunCount +=
                    simulation.getCluster().getProbeCounts().containsKey(ShardProbe.DAMAGED_ROW_READ) ? 1 : 0;
        }
        assertThat(damagedRunCount).isPositive();
    }
}
