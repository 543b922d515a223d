package io.shardfence.coordinator.state;

import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AbandonedMerge;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import io.shardfence.protocol.wire.RepositoryLocation;
import java.util.ArrayList;
import java.util.List;

/**
 * The merges that have ended before their commit. A driver deletes their files at once, but none does if the job was paused, the leader
 * changes, or the repository is down. A prune cannot tell those files from the files of a running merge, so it gets this list.
 */
public final class AbandonedMerges {
    private static final int MAX_COUNT = 64;

    /** A server that has missed the cancellation of its task writes files for up to half of this time. */
    private static final long MAX_LATE_WRITE_US = 60_000_000;

    private final ClusterState state;
    private final List<AbandonedMerge> merges;

    AbandonedMerges(ClusterState state, CoordinatorCheckpoint checkpoint) {
        this.state = state;
        merges = new ArrayList<>(checkpoint.getAbandonedMergesList());
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.addAllAbandonedMerges(merges);
    }

    public List<AbandonedMerge> listMerges(RepositoryLocation repository) {
        return merges.stream()
                .filter(merge -> merge.getRepository().equals(repository))
                .toList();
    }

    void onJobEnded(ActiveJob job) {
        RepositoryJobRecord record = job.getRepositoryJob();
        if (job.getDescription().hasResult()) {
            record.getState().getPrune().getAbandonedMergesList().stream()
                    .filter(merge -> record.getCommitTimeUs() - merge.getEndTimeUs() >= MAX_LATE_WRITE_US)
                    .forEach(merges::remove);
        } else if (record.getState().hasMerge()
                && record.getCommitTimeUs() == 0
                && Topologies.getClusterVersion(state.getTopology()) >= VersionRange.VERSION_9) {
            MergePlan plan = record.getState().getMerge();
            merges.add(AbandonedMerge.newBuilder()
                    .setRepository(record.getCommand().getRepository())
                    .setPlan(MergePlan.newBuilder()
                            .setBackupId(plan.getBackupId())
                            .setDirectory(plan.getDirectory()))
                    .setEndTimeUs(job.getDescription().getEndTimeUs())
                    .build());
            if (merges.size() > MAX_COUNT) {
                merges.remove(0);
            }
        }
    }

    /** A merge that a restore of volumes has ended may go on in the earlier history, of which this cluster may be a clone. */
    void forgetMergesEndedAt(long timeUs) {
        merges.removeIf(merge -> merge.getEndTimeUs() == timeUs);
    }
}
