package io.shardfence.server;

import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.ReplacedStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds {@link DamagedStores} to the data directory, and to restarts of this process. */
final class DamagedStoreFiles implements DamagedStores {
    private static final Logger LOG = LoggerFactory.getLogger(DamagedStoreFiles.class);

    private final ReplacedStores stores;
    private final Executor logicExecutor;
    private volatile boolean hasKeptStores;

    DamagedStoreFiles(ReplacedStores stores, Executor logicExecutor) {
        this.stores = stores;
        this.logicExecutor = logicExecutor;
        hasKeptStores = stores.hasKeptStores();
    }

    /** For stores on which the node cannot run. It returns only if earlier ones are still kept, which shows a dead disk. */
    void replaceUnusableStores(Throwable corruption) {
        if (!hasKeptStores) {
            LOG.error("a store is corrupt: {}", StorageException.describeProblem(corruption));
            LOG.warn("the node moves its stores to {} and restarts", stores.getKeptPath());
            restartAfter(() -> stores.requestReplacement(true));
        }
    }

    @Override
    public boolean hasKeptStores() {
        return hasKeptStores;
    }

    @Override
    public Records readRecords(KeyRange stateRange) {
        return stores.readKeptRecords(stateRange);
    }

    @Override
    public void verifyKeptStores(KeyRange stateRange, Consumer<Records> onIntact, Runnable onEnd) {
        startThread(() -> {
            if (stores.areKeptStoresIntact()) {
                Records records = stores.readKeptRecords(stateRange);
                logicExecutor.execute(() -> onIntact.accept(records));
            }
            logicExecutor.execute(onEnd);
        });
    }

    @Override
    public void preventDeletion() {
        runFileTask("cannot mark " + stores.getKeptPath(), stores::preventDeletion);
    }

    @Override
    public void releaseKeptStores(Runnable onReleased) {
        startThread(() -> {
            runFileTask("cannot remove " + stores.getKeptPath(), this::removeKeptStores);
            logicExecutor.execute(() -> {
                hasKeptStores = false;
                onReleased.run();
            });
        });
    }

    @Override
    public void deleteDiscardedStores() {
        startThread(() -> runFileTask("cannot delete the discarded stores", stores::deleteDiscardedStores));
    }

    @Override
    public void archiveDiscardedStores() {
        runFileTask(
                "cannot rename the discarded stores",
                () -> stores.archiveDiscardedStores()
                        .ifPresent(archive -> LOG.warn(
                                "all replicas of a shard are now copies of one, so {} may hold rows that they lack; the node never deletes it",
                                archive)));
    }

    @Override
    public void restartWithKeptStores() {
        restartAfter(stores::requestRestoration);
    }

    @Override
    public void restartWithEmptyStores() {
        restartAfter(() -> stores.requestReplacement(false));
    }

    @Override
    public void deleteStoresAndRestart() {
        restartAfter(stores::requestDeletion);
    }

    private void removeKeptStores() throws IOException {
        if (stores.isDeletionPrevented()) {
            Path archive = stores.archiveKeptStores();
            LOG.warn("{} may hold writes that the cluster went on without; the node never deletes it", archive);
        } else {
            stores.discardKeptStores();
            LOG.info("discarded {}, because each of its groups has an intact replica", stores.getKeptPath());
        }
    }

    private static void restartAfter(FileTask request) {
        runFileTask("cannot restart with other stores", () -> {
            request.run();
            ProcessRestart.restartProcess();
        });
    }

    private static void runFileTask(String failureMessage, FileTask task) {
        try {
            task.run();
        } catch (IOException e) {
            throw new StorageException(failureMessage, e);
        }
    }

    private static void startThread(Runnable task) {
        new Thread(task, "shardfence-damaged-stores").start();
    }

    private interface FileTask {
        void run() throws IOException;
    }
}
