package io.shardfence.coordinator.repository;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.Topology;
import java.util.Collection;
import java.util.List;

/**
 * Has a server release the pin of a restore that has committed, because its command may have been closed. Each of a few servers tries
 * once: they may have only read access, and a command that still runs deletes the pin itself.
 */
final class PinReleaser implements RemoteWork.Listener {
    private static final String RECORD_ID = "pin";

    private final RunningJob job;
    private final CallScope scope;
    private boolean hasStarted;
    private boolean hasEnded;

    PinReleaser(RunningJob job, ServerCalls calls) {
        this.job = job;
        scope = new CallScope(job, calls);
    }

    /** Returns whether nothing remains to be tried. */
    boolean advanceRelease() {
        if (hasStarted) {
            return hasEnded;
        }
        LoadSpec spec = job.getRecord().getCommand().getRestore();
        Topology topology = job.getContext().state().getTopology();
        List<Integer> servers = SecretDistributor.listLiveServers(job.getContext()).stream()
                .limit(StagedDriver.MAX_CANDIDATE_COUNT)
                .toList();
        if (spec.getBackup().isEmpty()
                || job.getAccess().getLocation().isEmpty()
                || servers.isEmpty()
                || Topologies.getClusterVersion(topology) < VersionRange.VERSION_9) {
            return true;
        }
        hasStarted = true;
        RepositoryTask.Builder task =
                RepositoryTask.newBuilder().setId(Positions.hashWholeKey(ByteString.copyFromUtf8(job.getId())));
        task.getReleasePinBuilder()
                .setBackupId(spec.getBackup())
                .setHistoryId(Topologies.getHistoryId(topology))
                .setClusterId(job.getContext().state().getClusterId())
                .setRestoreId(spec.getLoadId());
        RemoteWork.startWork(
                scope,
                RECORD_ID,
                servers,
                0,
                () -> JobCall.newBuilder().setTask(task.setRepository(job.getAccess())),
                this);
        return false;
    }

    void close() {
        scope.close();
        scope.cancelTasks();
    }

    @Override
    public void onComplete(JobReply reply) {
        endRelease();
    }

    @Override
    public void onFailure(Collection<JobReply> failures, String reason) {
        endRelease();
    }

    private void endRelease() {
        hasEnded = true;
        job.requestAdvance();
    }
}
