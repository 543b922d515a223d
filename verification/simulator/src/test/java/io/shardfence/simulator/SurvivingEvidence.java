package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.state.CoordinatorView;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The writes that each node knows of. A server knows the rows that it has had as their owner. A coordinator knows that a move took the
 * rows which were acknowledged before its commit. After a recovery, no read may return an older value than a survivor has known of.
 */
final class SurvivingEvidence {
    private static final long SAMPLE_INTERVAL_MS = 100;

    /** A node may apply an entry before its own disk has it, so a power cut may undo its latest samples. */
    private static final int UNSYNCED_SAMPLE_COUNT = 5;

    private final LostNodesScript script;
    private final Map<SimulatedNode, ArrayDeque<long[]>> recentValuesByNode = new HashMap<>();
    private final Map<SimulatedNode, long[]> durableValuesByNode = new HashMap<>();
    private final int[] owners = new int[KEY_COUNT];
    private final long[] commitVersions = new long[KEY_COUNT];
    /** The acknowledged value of each key at the last sample before the commit at {@link #commitVersions}. */
    private final long[] movedValues = new long[KEY_COUNT];

    private long[] acknowledgedValues = new long[KEY_COUNT];
    private boolean isSampling = true;

    SurvivingEvidence(LostNodesScript script) {
        this.script = script;
        script.cluster.getScheduler().repeat(SAMPLE_INTERVAL_MS, this::takeSample);
    }

    /** Must precede the replacement of any disk. */
    void endSampling() {
        isSampling = false;
    }

    /** A read that is refused in a named range is no wrong answer. */
    void assertNoReadIsOlder(Collection<SimulatedNode> survivors) {
        script.readValues()
                .forEach((key, value) -> survivors.forEach(survivor -> assertThat(value)
                        .as("the value of key %s against the evidence on %s", key, survivor)
                        .isGreaterThanOrEqualTo(durableValuesByNode.getOrDefault(survivor, new long[KEY_COUNT])[key])));
    }

    private void takeSample() {
        if (!isSampling) {
            return;
        }
        script.cluster.findCoordinatorLeader().ifPresent(this::recordMoves);
        for (SimulatedNode node : script.cluster.getAllNodes()) {
            ArrayDeque<long[]> recentValues = recentValuesByNode.computeIfAbsent(node, unused -> new ArrayDeque<>());
            if (!node.isRunning()) {
                recentValues.clear();
                continue;
            }
            recentValues.add(node.isCoordinator() ? readMovedValues(node) : readOwnedValues(node));
            if (recentValues.size() > UNSYNCED_SAMPLE_COUNT) {
                durableValuesByNode.merge(node, recentValues.remove(), SurvivingEvidence::mergeMaximums);
            }
        }
    }

    private void recordMoves(SimulatedNode leader) {
        CoordinatorView view = leader.getCoordinator().getView();
        if (view == null) {
            return;
        }
        ChunkSpace space = new ChunkSpace(view.getTopology().getChunkCount());
        for (int key = 0; key < KEY_COUNT; key++) {
            int owner = view.getOwner(space.getChunk(Positions.hashKey(LostNodesScript.createKey(key))));
            if (owner != owners[key]) {
                owners[key] = owner;
                commitVersions[key] = view.getMapVersion();
                movedValues[key] = acknowledgedValues[key];
            }
        }
        acknowledgedValues = script.getAcknowledgedValues();
    }

    private long[] readMovedValues(SimulatedNode coordinator) {
        CoordinatorView view = coordinator.getCoordinator().getView();
        return IntStream.range(0, KEY_COUNT)
                .mapToLong(key -> view != null && view.getMapVersion() >= commitVersions[key] ? movedValues[key] : 0)
                .toArray();
    }

    private static long[] readOwnedValues(SimulatedNode server) {
        long[] values = new long[KEY_COUNT];
        server.getShardViews()
                .forEach(view -> view.state().scanRowsBlocking(0, Integer.MAX_VALUE, row -> {
                    int key = LostNodesScript.parseKey(row.getKey());
                    int length = view.state()
                            .getRowFormat()
                            .getValueLength(row.getValue().toByteArray());
                    values[key] = Math.max(
                            values[key],
                            Long.parseLong(row.getValue().substring(0, length).toStringUtf8()));
                }));
        return values;
    }

    private static long[] mergeMaximums(long[] first, long[] second) {
        return IntStream.range(0, KEY_COUNT)
                .mapToLong(key -> Math.max(first[key], second[key]))
                .toArray();
    }
}
