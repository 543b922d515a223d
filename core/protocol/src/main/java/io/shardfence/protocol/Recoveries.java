package io.shardfence.protocol;

import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.RecoveryMessage;
import io.shardfence.protocol.wire.Topology;
import java.util.Comparator;

/** What servers, coordinators and clients agree on about {@code recover --coordinators}. */
public final class Recoveries {
    /** How long a server remembers a coordinator leader. It is longer than an election and a heartbeat interval. */
    public static final long LEADER_TIMEOUT_MS = 3_000;

    /** Coordinators that have lost entries can raise the version of an outdated placement, so the version decides last. */
    public static final Comparator<Topology> TOPOLOGY_ORDER = Comparator.comparingLong(Topology::getHistoryNumber)
            .thenComparingLong(topology -> topology.getPlacementDecision().getIndex())
            .thenComparingLong(Topology::getVersion);

    private Recoveries() {}

    /** Returns the fields of {@code topology} that {@link #TOPOLOGY_ORDER} compares. */
    public static Topology extractOrder(Topology topology) {
        return Topology.newBuilder()
                .setHistoryNumber(topology.getHistoryNumber())
                .setPlacementDecision(topology.getPlacementDecision())
                .setVersion(topology.getVersion())
                .build();
    }

    public static Envelope createEnvelope(RecoveryMessage.Builder message) {
        return Envelope.newBuilder().setRecovery(message).build();
    }
}
