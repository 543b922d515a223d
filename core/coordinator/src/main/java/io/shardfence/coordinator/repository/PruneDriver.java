package io.shardfence.coordinator.repository;

import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryTask;

/** Has the servers prove what may be deleted, logs that plan, which commits the job, and only then has a server delete. See job.pml. */
final class PruneDriver extends StagedDriver {
    private static final String DELETING = "deleting";

    PruneDriver(RunningJob job, ServerCalls calls) {
        super(job, calls);
    }

    @Override
    void startStage(RepositoryJobState state) {
        if (state.hasPrune()) {
            runTask(
                    RepositoryTask.newBuilder().setExecutePrune(state.getPrune()),
                    pruned -> endStage(JobStep.newBuilder().setResult(pruned.getResult())));
            return;
        }
        CheckedTasks.runTask(
                this,
                RepositoryTask.newBuilder()
                        .setPlanPrune(job.getRecord().getCommand().getPrune())
                        .setChecksOnlySuccessors(job.isScheduled())
                        .build(),
                planned -> endStage(createStep(RepositoryJobState.newBuilder()
                                .setStage(DELETING)
                                .setPrune(planned.getPrunePlan().toBuilder()
                                        .addAllAbandonedMerges(context.state()
                                                .abandonedMerges
                                                .listMerges(job.getRecord()
                                                        .getCommand()
                                                        .getRepository()))))
                        .setCommits(true)));
    }
}
