package io.shardfence.coordinator.repository;

import io.shardfence.protocol.Findings;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.Topology;
import java.util.function.Consumer;

/**
 * Runs a task that depends on the files of whole layers. The task names the check that it requires, the servers share that check, and the
 * task runs again with their findings. No finding is logged: a new leader sends the same tasks, and the servers still have their results.
 */
final class CheckedTasks {
    private CheckedTasks() {}

    /** {@code onSuccess} gets the first result that requires no check. The job fails unless every task is OK. */
    static void runTask(StagedDriver driver, RepositoryTask task, Consumer<TaskResult> onSuccess) {
        driver.runTask(task.toBuilder(), result -> {
            if (!result.hasRequiredCheck()) {
                onSuccess.accept(result);
                return;
            }
            CheckLayers.Builder item = result.getRequiredCheck().toBuilder();
            item.setItemCount(countItems(driver.context.state().getTopology(), item.getReadsRows()));
            driver.runTasks(
                    item.getItemCount(),
                    index -> RepositoryTask.newBuilder().setCheckLayers(item.setIndex(index)),
                    shares -> runTask(
                            driver,
                            task.toBuilder()
                                    .setFindings(Findings.addShares(
                                            result.getFindings(),
                                            shares.stream()
                                                    .map(TaskResult::getFindings)
                                                    .toList()))
                                    .build(),
                            onSuccess));
            driver.job.setWaitReason("the servers to "
                    + (item.getReadsRows() ? "read the unverified files" : "check the files") + " of "
                    + item.getLayersCount() + " layers");
        });
    }

    /** The count does not depend on which servers are alive, so that a new leader continues the running items. */
    private static int countItems(Topology topology, boolean readsRows) {
        int serverCount = (int) topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER)
                .count();
        // Each item decodes every layer, so more items than the servers run at a time would only repeat that.
        return Math.min(
                readsRows ? topology.getShardsCount() : Repositories.countGroups(topology.getShardsCount()),
                VerifyDriver.ITEMS_PER_SERVER * serverCount);
    }
}
