package io.shardfence.storage.rocks.database;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;

/**
 * Tracks the running compactions of level 0. Each spans nearly all keys, so a file that is ingested meanwhile goes to level
 * 0, and is rewritten on its way to the last level.
 */
public final class Level0Compactions extends AbstractEventListener {
    private final Set<Integer> jobIds = ConcurrentHashMap.newKeySet();

    Level0Compactions() {
        super(EnabledEventCallback.ON_COMPACTION_BEGIN, EnabledEventCallback.ON_COMPACTION_COMPLETED);
    }

    boolean containsJob(int jobId) {
        return jobIds.contains(jobId);
    }

    public boolean isRunning() {
        return !jobIds.isEmpty();
    }

    @Override
    public void onCompactionBegin(RocksDB unused, CompactionJobInfo compaction) {
        if (compaction.baseInputLevel() == 0) {
            jobIds.add(compaction.jobId());
        }
    }

    @Override
    public void onCompactionCompleted(RocksDB unused, CompactionJobInfo compaction) {
        jobIds.remove(compaction.jobId());
    }
}
