package io.shardfence.server;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.raft.RaftHost;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.ReplacedStores;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs damage that no single replica's rebuild removes, by restarting the node with empty stores. Damaged stores are
 * deleted only after peers have shown that they hold every row. See journal/store-replacement.md.
 */
final class StoreReplacement {
    private static final Logger LOG = LoggerFactory.getLogger(StoreReplacement.class);
    private static final long CHECK_INTERVAL_MS = 250;

    private final ReplacedStores stores;
    private volatile Phase phase;

    private enum Phase {
        NO_KEPT_STORES,
        KEEPING_STORES,
        DELETING_KEPT_STORES
    }

    StoreReplacement(ReplacedStores stores) {
        this.stores = stores;
        phase = stores.hasKeptStores() ? Phase.KEEPING_STORES : Phase.NO_KEPT_STORES;
    }

    boolean hasKeptStores() {
        return phase != Phase.NO_KEPT_STORES;
    }

    /** For stores on which the node cannot run. It returns only if earlier ones are still kept, which shows a dead disk. */
    void replaceUnusableStores(Throwable corruption) {
        if (!hasKeptStores()) {
            LOG.error("a store is corrupt: {}", StorageException.describeProblem(corruption));
            LOG.warn("no operator is needed: the node moves its stores to {} and restarts", stores.getKeptPath());
            restartWithEmptyStores(true);
        }
    }

    /** Must precede the start of {@code host}. {@code assignedGroups} supplies nothing until the topology is known. */
    void startChecks(
            RaftHost host,
            Supplier<Optional<List<Integer>>> assignedGroups,
            Scheduler scheduler,
            Executor logicExecutor) {
        if (hasKeptStores()) {
            // The disk may have no space for a second copy of the rows.
            LOG.warn(
                    "{} stays, and no rebuild begins, until each of its groups has an intact replica",
                    stores.getKeptPath());
            host.markStoreDamaged();
        }
        scheduler.repeat(CHECK_INTERVAL_MS, () -> {
            if (phase == Phase.KEEPING_STORES
                    && assignedGroups
                            .get()
                            .filter(groups -> groups.stream().allMatch(host::hasIntactCopy))
                            .isPresent()) {
                phase = Phase.DELETING_KEPT_STORES;
                new Thread(() -> deleteKeptStores(host, logicExecutor), "shardfence-delete-stores").start();
            } else if (!hasKeptStores()
                    && host.isStoreDamaged()
                    && assignedGroups.get().orElseGet(host::getGroups).stream()
                            .filter(host::hasGroup)
                            .allMatch(host::prepareToDiscard)) {
                LOG.warn("all other replicas are intact, so the node deletes its damaged stores and restarts");
                restartWithEmptyStores(false);
            }
        });
    }

    private void deleteKeptStores(RaftHost host, Executor logicExecutor) {
        try {
            stores.deleteKeptStores();
        } catch (IOException e) {
            throw new StorageException("cannot delete " + stores.getKeptPath(), e);
        }
        LOG.info("deleted {}, because each of its groups has an intact replica", stores.getKeptPath());
        logicExecutor.execute(() -> {
            host.clearStoreDamage();
            phase = Phase.NO_KEPT_STORES;
        });
    }

    private void restartWithEmptyStores(boolean keepsStores) {
        try {
            stores.requestReplacement(keepsStores);
            ProcessRestart.restartProcess();
        } catch (IOException e) {
            throw new StorageException("cannot restart with empty stores", e);
        }
    }
}
