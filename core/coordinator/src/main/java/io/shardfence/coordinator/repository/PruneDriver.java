package io.shardfence.coordinator.repository;

import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Has a server prove what may be deleted, logs that plan, which commits the job, and only then has a server delete. See job.pml. */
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
        } else {
            runTask(createTask().setListPruneLayers(getSpec()), listed -> checkLayers(listed.getLayersList()));
        }
    }

    private void checkLayers(List<BlobReference> layers) {
        CheckLayers.Builder item = CheckLayers.newBuilder()
                .addAllLayers(layers)
                .setItemCount(
                        Repositories.countGroups(context.state().getTopology().getShardsCount()));
        runTasks(
                item.getItemCount(),
                index -> RepositoryTask.newBuilder().setCheckLayers(item.setIndex(index)),
                results -> planPrune(LayerFindings.newBuilder()
                        .addAllCompleteLayers(intersectLayers(results, LayerFindings::getCompleteLayersList))
                        .addAllVerifiedLayers(intersectLayers(results, LayerFindings::getVerifiedLayersList))));
    }

    private void planPrune(LayerFindings.Builder findings) {
        runTask(
                createTask().setPlanPrune(getSpec()).setFindings(findings),
                planned -> endStage(createStep(RepositoryJobState.newBuilder()
                                .setStage(DELETING)
                                .setPrune(planned.getPrunePlan()))
                        .setCommits(true)));
    }

    /** A finding holds for a layer only if it holds for every share. */
    private static Set<String> intersectLayers(
            List<TaskResult> results, Function<LayerFindings, List<String>> getLayers) {
        Set<String> layers = new TreeSet<>(getLayers.apply(results.get(0).getFindings()));
        results.forEach(result -> layers.retainAll(new TreeSet<>(getLayers.apply(result.getFindings()))));
        return layers;
    }

    private RepositoryTask.Builder createTask() {
        return RepositoryTask.newBuilder().setChecksOnlySuccessors(job.isScheduled());
    }

    private PruneSpec getSpec() {
        return job.getRecord().getCommand().getPrune();
    }
}
