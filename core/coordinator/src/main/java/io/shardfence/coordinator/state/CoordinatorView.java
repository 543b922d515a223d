package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.AuditRecord;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The applied state of one coordinator replica, which may be stale. */
public interface CoordinatorView {
    /** Returns the cluster time of the last action. */
    long getTimeUs();

    long getMapVersion();

    int getOwner(int chunk);

    int getChunkCount(int shard);

    Topology getTopology();

    /** Returns the holds, oldest first. A hold that is not acknowledged is still draining. */
    List<Hold> getHolds();

    /** Returns every copy with its unclosed move. It takes time proportional to their ranges. */
    List<CopyRecord> getCopies();

    long getMovesCommitted();

    @Nullable
    Job findJob(String id);

    @Nullable
    AuditRecord findCommand(String id);
}
