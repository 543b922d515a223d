package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RepositoryJobRecord;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A job that has neither committed nor been aborted. */
public final class ActiveJob {
    static final String RESHARD = "reshard";
    static final String DRAIN = "drain";
    static final String REMOVE_NODE = "remove_node";

    private final ChunkRange chunks;
    private final int successorNode;
    Job job;
    RepositoryJobRecord repositoryJob;

    ActiveJob(JobRecord record) {
        job = record.getJob();
        chunks = record.getChunks();
        successorNode = record.getSuccessorNode();
        repositoryJob = record.getRepositoryJob();
    }

    JobRecord toRecord() {
        JobRecord.Builder record =
                JobRecord.newBuilder().setJob(job).setChunks(chunks).setSuccessorNode(successorNode);
        return (isRepositoryJob() ? record.setRepositoryJob(repositoryJob) : record).build();
    }

    public String getId() {
        return job.getId();
    }

    /** Returns the logged description, whose progress counts only committed moves. */
    public Job getDescription() {
        return job;
    }

    /** Returns the latency budget that the job has in place of the cluster's. 0 means no limit. */
    public OptionalLong findLatencyBudgetUs() {
        return job.hasLatencyBudgetUs() ? OptionalLong.of(job.getLatencyBudgetUs()) : OptionalLong.empty();
    }

    public boolean isDrain() {
        return job.getKind().equals(DRAIN);
    }

    /** Returns the names of the servers that a removal takes out of the cluster in one step. */
    public List<String> listRemovedServers() {
        return Stream.concat(Stream.of(job.getNode()), job.getMoreNodesList().stream())
                .toList();
    }

    /** Returns the server that should get the replicas of a removal, or 0. */
    public int getSuccessorNode() {
        return successorNode;
    }

    public boolean isNodeRemoval() {
        return job.getKind().equals(REMOVE_NODE);
    }

    public boolean isRepositoryJob() {
        return repositoryJob.hasCommand();
    }

    /** Returns the default instance unless this is a repository job. */
    public RepositoryJobRecord getRepositoryJob() {
        return repositoryJob;
    }

    /** Returns whether the operator paused the job. */
    public boolean isPaused() {
        return job.getState() == JobState.JOB_STATE_PAUSED;
    }

    /** Returns the shard that a drain empties. */
    public int getShard() {
        return job.getShard();
    }

    /** Returns the chunks that a reshard reserves. The range of a drain is empty. */
    public ChunkRange getChunks() {
        return chunks;
    }
}
