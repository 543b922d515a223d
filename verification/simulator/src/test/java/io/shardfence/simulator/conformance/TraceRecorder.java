package io.shardfence.simulator.conformance;

import io.shardfence.model.TraceEvent;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterObserver;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** Records a run as model events. An entry takes effect in the trace when the first replica applies it. */
final class TraceRecorder implements ClusterObserver, Tracer {
    private final SimulatedCluster cluster;
    private final TraceBuilder trace;
    private final CoordinatorTranslator coordinator;
    private final ShardTranslator shards;
    private List<Integer> pendingChangedChunks = new ArrayList<>();
    private List<Integer> lastChangedChunks = List.of();

    private TraceRecorder(SimulatedCluster cluster) {
        this.cluster = cluster;
        trace = new TraceBuilder(cluster.getShape().chunkCount());
        coordinator = new CoordinatorTranslator(trace, cluster.getShape().chunkCount());
        shards = new ShardTranslator(trace);
    }

    static TraceRecorder attachTo(SimulatedCluster cluster) {
        TraceRecorder recorder = new TraceRecorder(cluster);
        cluster.addTracer(recorder);
        cluster.addObserver(recorder);
        return recorder;
    }

    /** The trace begins with every shard of the final topology, so a shard that was added later begins empty. */
    List<TraceEvent> getTrace() {
        Topology topology = cluster.getTopology();
        List<TraceEvent> events = new ArrayList<>();
        for (ShardInfo shard : topology.getShardsList()) {
            ChunkRange chunks = shard.getInitialChunks();
            events.add(TraceEvent.of(
                    TraceEvent.Kind.INITIALIZE,
                    shard.getId(),
                    trace.toChunkSet(chunks.getStart(), chunks.getEnd(), topology.getChunkCount()),
                    trace.toChunkSet(0, topology.getChunkCount(), topology.getChunkCount())));
        }
        events.addAll(trace.events);
        return events;
    }

    @Override
    public void onRowChange(int shard, int chunk) {
        pendingChangedChunks.add(chunk);
    }

    /** Every replica calls this, and the first then calls the observer's method for the same entry. */
    @Override
    public void onShardEntry(int shard, long index, ShardEntry entry, boolean accepted) {
        lastChangedChunks = pendingChangedChunks;
        pendingChangedChunks = new ArrayList<>();
    }

    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        shards.translateEntry(state, entry, accepted, lastChangedChunks);
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        coordinator.translateAction(term, action, accepted);
    }
}
