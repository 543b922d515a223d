package io.shardfence.coordinator.state;

import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyDelta;
import io.shardfence.protocol.wire.TopologyDeltaChain;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The deltas that led to this replica's topology. They are neither replicated nor stored, because a whole topology can replace them. */
public final class RecentTopologies {
    /** A receiver copies its list of shards once for each delta. */
    static final int MAX_DELTA_COUNT = 32;

    private final List<TopologyDelta> deltas = new ArrayList<>();
    private Topology latest = Topology.getDefaultInstance();

    /** It must be called with each topology before that is sent to anyone. */
    public void addTopology(Topology topology) {
        TopologyDeltas.createDelta(latest, topology).ifPresentOrElse(deltas::add, deltas::clear);
        latest = topology;
        while (deltas.size() > MAX_DELTA_COUNT
                || deltas.stream().mapToLong(TopologyDelta::getSerializedSize).sum() > topology.getSerializedSize()) {
            deltas.remove(0);
        }
    }

    /** Returns the deltas from the named topology to the latest, or nothing if the receiver needs the whole topology. */
    public Optional<TopologyDeltaChain> findDeltas(long knownVersion, long knownLeadershipId) {
        for (int index = deltas.size() - 1; index >= 0; index--) {
            if (TopologyDeltas.isBasedOn(deltas.get(index), knownVersion, knownLeadershipId)) {
                return Optional.of(TopologyDeltaChain.newBuilder()
                        .addAllDeltas(deltas.subList(index, deltas.size()))
                        .build());
            }
        }
        return Optional.empty();
    }
}
