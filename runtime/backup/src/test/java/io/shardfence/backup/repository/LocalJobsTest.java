package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.backup.job.RepositoryTasks;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.JobResult;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.VerifySpec;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The jobs that a command runs without a cluster. */
class LocalJobsTest {
    private final List<String> notices = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"1, 1024, 16", "32, 1024, 3", "32, 128, 1"})
    void verificationRunsAsManyThreadsAsFitIntoTheHeap(int layerCount, long heapMib, int expectedThreadCount)
            throws Exception {
        ObjectStore store = ObjectStore.open(ModelBackups.createAccess(directory));
        Thread testThread = Thread.currentThread();
        // Each item begins by reading the manifest, and a pool starts a thread for each of its first items.
        Set<Thread> itemThreads = ConcurrentHashMap.newKeySet();
        ObjectStore recording = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    if (arguments != null
                            && String.valueOf(arguments[0]).startsWith("backups/")
                            && !Thread.currentThread().equals(testThread)) {
                        itemThreads.add(Thread.currentThread());
                    }
                    return method.invoke(store, arguments);
                });
        ModelBackups backups = new ModelBackups(directory);
        for (int index = 0; index < layerCount; index++) {
            backups.addBackup(index == 0);
        }

        JobResult result = RepositoryTasks.runLocally(
                new ModelBackups(recording, directory).repository,
                BeginRepositoryJobCommand.newBuilder()
                        .setVerify(VerifySpec.getDefaultInstance())
                        .build(),
                heapMib << 20,
                notices::add);

        assertThat(result.getRowCount()).isEqualTo(layerCount);
        // The second pass only writes the records, and always has 16 threads.
        assertThat(itemThreads).hasSize(expectedThreadCount + 16);
    }

    @Test
    void pruneWarnsOnlyIfTheBackupToDeleteDoesNotExist() throws Exception {
        ModelBackups backups = new ModelBackups(directory);
        String olderId = backups.addBackup(true);
        String newerId = backups.addBackup(true);
        BeginRepositoryJobCommand prune = BeginRepositoryJobCommand.newBuilder()
                .setPrune(PruneSpec.newBuilder().setKeep(1).addDelete(olderId))
                .build();
        RepositoryTasks.runLocally(backups.repository, prune, Long.MAX_VALUE, notices::add);
        assertThat(notices).isEmpty();

        JobResult repetition = RepositoryTasks.runLocally(backups.repository, prune, Long.MAX_VALUE, notices::add);

        assertThat(repetition.getPrune().getKeptList()).containsExactly(newerId);
        assertThat(notices).singleElement().asString().contains(olderId + ", which does not exist");
    }
}
