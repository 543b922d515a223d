package io.shardfence.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.WorkProgress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerWorkersTest {
    private static final int TASK_COUNT = 100;
    private static final String CLUSTER_TEXT = """
            version: 1
            cluster_id: dense
            chunks: 1
            nodes:
              - {name: c, id: 1, role: coordinator, host: 127.0.0.1, peer_port: 10, http_port: 11, data_directory: c}
              - {name: s, id: 2, role: server, host: 127.0.0.1, peer_port: 20, http_port: 21, resp_port: 22, data_directory: s}
            shards:
              - {id: 0, replicas: [s]}
            """;

    /** Each task first reads the cluster file, which is repaired only when the running tasks have failed on it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shareTasksOfOneRepositoryRunAFewAtATime(boolean checksLayers, @TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("cluster.yaml"), CLUSTER_TEXT);
        BlockingQueue<Runnable> turns = new LinkedBlockingQueue<>();
        ServerWorkers workers = new ServerWorkers(ClusterFile.load(file), turns::add);
        Files.delete(file);
        RepositoryTask.Builder task = RepositoryTask.newBuilder();
        task.getRepositoryBuilder().setLocation(directory.resolve("repository").toString());
        if (checksLayers) {
            task.getCheckLayersBuilder();
        } else {
            task.getCollectPartsBuilder();
        }
        List<WorkProgress> ends = new ArrayList<>();

        for (int index = 0; index < TASK_COUNT; index++) {
            workers.startTask(task.build(), (progress, result) -> ends.add(progress));
        }
        List<Runnable> firstEnds = new ArrayList<>();
        while (firstEnds.size() < TaskQueues.MAX_RUNNING_COUNT) {
            firstEnds.add(turns.take());
        }
        Files.writeString(file, CLUSTER_TEXT);
        firstEnds.forEach(Runnable::run);
        while (ends.size() < TASK_COUNT) {
            turns.take().run();
        }

        assertThat(ends)
                .filteredOn(end -> end.getFailure().contains("cannot check allowed_repositories"))
                .hasSize(TaskQueues.MAX_RUNNING_COUNT);
    }
}
