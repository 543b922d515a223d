package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.wire.DiskSize;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyDelta;
import io.shardfence.protocol.wire.TopologyDeltaChain;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentTopologiesTest {
    private static final int INITIAL_COUNT = 1_000;

    private final Random random = new Random(1);
    private final RecentTopologies recent = new RecentTopologies();

    @Test
    void deltasReproduceTheLatestTopologyFromEachRecentOne() {
        List<Topology> versions = new ArrayList<>(List.of(createTopology()));
        recent.addTopology(versions.get(0));
        for (int step = 0; step < 100; step++) {
            Topology latest = changeAtRandom(versions.get(step));
            recent.addTopology(latest);
            versions.add(latest);
            int baseIndex = Math.max(0, step - random.nextInt(RecentTopologies.MAX_DELTA_COUNT));
            List<TopologyDelta> deltas =
                    findDeltas(versions.get(baseIndex)).orElseThrow().getDeltasList();

            // The receiver may have advanced since it named its version.
            Topology known = versions.get(random.nextInt(baseIndex, versions.size()));
            assertThat(TopologyDeltas.applyDeltas(known, deltas)).isEqualTo(latest);
            assertThat(deltas).allMatch(delta -> delta.getSerializedSize() < 100);
        }
        assertThat(findDeltas(versions.get(99 - RecentTopologies.MAX_DELTA_COUNT)))
                .isEmpty();
    }

    @Test
    void deltaOmitsUnchangedRepositoryIds() {
        Topology base = createTopology().toBuilder()
                .putRepositoryIds("/mnt/backups", "id")
                .build();
        Topology next = base.toBuilder().setVersion(base.getVersion() + 1).build();

        TopologyDelta delta = TopologyDeltas.createDelta(base, next).orElseThrow();

        assertThat(delta.getChanges().getRepositoryIdsMap()).isEmpty();
        assertThat(TopologyDeltas.applyDeltas(base, List.of(delta))).isEqualTo(next);
    }

    @Test
    void sameVersionOfAnotherLeadershipIsNoBase() {
        Topology base = createTopology();
        recent.addTopology(base);
        recent.addTopology(changeAtRandom(base));
        Topology lost = base.toBuilder().setLeadershipId(99).build();

        assertThat(findDeltas(lost)).isEmpty();
        assertThat(TopologyDeltas.applyDeltas(
                        lost, findDeltas(base).orElseThrow().getDeltasList()))
                .isSameAs(lost);
    }

    @Test
    void changeThatNoDeltaExpressesNeedsTheWholeTopology() {
        Topology first = createTopology();
        Topology second = changeAtRandom(first);
        recent.addTopology(first);
        recent.addTopology(second);
        recent.addTopology(
                second.toBuilder().setVersion(3).removeShards(INITIAL_COUNT - 1).build());

        assertThat(findDeltas(first)).isEmpty();
        assertThat(findDeltas(second)).isEmpty();
    }

    @Test
    void topologyWithoutALeadershipIdIsNoBase() {
        Topology legacy = createTopology().toBuilder().clearLeadershipId().build();
        recent.addTopology(legacy);
        recent.addTopology(changeAtRandom(legacy));

        assertThat(findDeltas(legacy)).isEmpty();
    }

    private Optional<TopologyDeltaChain> findDeltas(Topology known) {
        return recent.findDeltas(known.getVersion(), known.getLeadershipId());
    }

    private static Topology createTopology() {
        Topology.Builder topology = Topology.newBuilder().setVersion(1).setLeadershipId(1);
        for (int index = 0; index < INITIAL_COUNT; index++) {
            topology.addNodes(NodeInfo.newBuilder().setId(index + 1).setName("server-" + index))
                    .addShards(Topologies.createFormingShard(index, List.of(index + 1)));
        }
        return topology.build();
    }

    private Topology changeAtRandom(Topology base) {
        Topology.Builder next =
                base.toBuilder().setVersion(base.getVersion() + 1).setLeadershipId(random.nextLong(1, 4));
        int nodeIndex = random.nextInt(base.getNodesCount());
        int newNode = Topologies.getMaxNodeId(base) + 1;
        switch (random.nextInt(6)) {
            case 0 -> next.removeNodes(nodeIndex);
            case 1 -> next.addNodes(NodeInfo.newBuilder().setId(newNode)).putJoinIds(newNode, random.nextLong());
            case 2 -> next.getNodesBuilder(nodeIndex).setLeaving(true);
            case 3 -> next.addShards(Topologies.createFormingShard(base.getShardsCount(), List.of(1)));
            case 4 ->
                next.getShardsBuilder(random.nextInt(base.getShardsCount())).addReplicas(2);
            default -> next.clearDiskSizes().addDiskSizes(DiskSize.newBuilder().setByteCount(random.nextInt(9)));
        }
        return next.build();
    }
}
