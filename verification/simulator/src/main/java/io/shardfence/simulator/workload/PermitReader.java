package io.shardfence.simulator.workload;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.random.RandomGenerator;

/**
 * Reads under the permits of every server that takes itself for a leader, as a router thread does that is descheduled for seconds
 * before its lookup. Simulated router threads use a permit too soon, and ask a deposed leader too rarely, to meet those races.
 */
final class PermitReader {
    private static final long MAX_HOLD_US = 5_000_000;

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final RandomGenerator random;

    PermitReader(SimulatedCluster cluster, Recorder recorder, RandomGenerator random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.random = random;
    }

    void startRead(int key) {
        for (SimulatedNode node : cluster.getMembers()) {
            if (!node.isCoordinator() && node.isRunning()) {
                node.getShardViews().stream()
                        .filter(view -> view.leader())
                        .forEach(view -> requestPermit(node, view.shard(), key));
            }
        }
    }

    private void requestPermit(SimulatedNode node, int shard, int key) {
        FakeProcess process = node.getProcess();
        long invokeNs = recorder.readClockNs();
        long holdUs = Draws.drawLogUniform(random, 1_000, MAX_HOLD_US);
        long[] positions = {recorder.getKeys().getPosition(key)};
        process.scheduleUs(
                0,
                () -> node.getServer()
                        .requestReadPermit(
                                shard,
                                positions,
                                permit -> process.scheduleUs(holdUs, () -> readRow(permit, key, invokeNs))));
    }

    private void readRow(ReadPermit permit, int key, long invokeNs) {
        ReadPermit.CachedRow row = permit.readRow(0, KeySpace.encodeKey(key), 0);
        if (row != null) {
            recorder.recordCachedRead(key, row, invokeNs);
        }
    }
}
