package io.shardfence.cli.data;

import io.shardfence.api.backup.BackupSet;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.job.LoadJobs;
import io.shardfence.backup.job.SnapshotRestore;
import io.shardfence.backup.job.SubmittedJob;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.job.JobWatcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import org.assertj.core.api.ThrowingConsumer;

/** Restores from a test's own process, so that the test can act between two steps. */
final class RestoreSources {
    private RestoreSources() {}

    interface Step {
        void run() throws Exception;
    }

    static LoadJobs createJobs(TestCluster cluster) {
        return createJobs(cluster, job -> {});
    }

    /** {@code onSubmitted} runs once the job has begun, and before its end is awaited. */
    static LoadJobs createJobs(TestCluster cluster, ThrowingConsumer<SubmittedJob> onSubmitted) {
        return new LoadJobs(cluster.getAdmin(), Duration.ofSeconds(30), job -> {
            onSubmitted.accept(job);
            return new JobWatcher(cluster.getAdmin(), new PrintWriter(Writer.nullWriter())).awaitLoadResult(job, null);
        });
    }

    static SnapshotRestore openSnapshots(LoadJobs jobs, Path directory) throws IOException, InterruptedException {
        return new SnapshotRestore(BackupSet.verifyDirectory(directory), jobs, directory);
    }

    /** Returns {@code source} with {@code step} before its load, when the cluster is fenced and has no row yet. */
    static RestoreSource runBeforeLoad(RestoreSource source, Step step) {
        return runBeforeMethod(source, "loadRows", step);
    }

    static RestoreSource runBeforeMethod(RestoreSource source, String methodName, Step step) {
        return (RestoreSource) Proxy.newProxyInstance(
                RestoreSource.class.getClassLoader(),
                new Class<?>[] {RestoreSource.class},
                (proxy, method, arguments) -> {
                    if (method.getName().equals(methodName)) {
                        step.run();
                    }
                    try {
                        return method.invoke(source, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    static Restore.Result restoreBackup(TestCluster cluster, RestoreSource source)
            throws IOException, InterruptedException {
        try (ShardfenceClient client = TestRows.connectClient(cluster)) {
            return Restore.restoreBackup(cluster.getAdmin(), client, source);
        }
    }
}
