package io.shardfence.storage.rocks.database;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;

/**
 * Keeps the compaction threads at a low CPU priority, until writes or ingestions would soon wait for them, as they do for flushes.
 *
 * <p>Each call of a listener attaches its thread to the JVM, which restores the normal priority if the process has the
 * privilege. So this must be the last listener, and have every callback that the others have.
 */
public final class CompactionPriority extends AbstractEventListener {
    private final Level0Compactions level0Compactions;
    private volatile boolean urgent;
    private volatile boolean level0Urgent;

    CompactionPriority(Level0Compactions level0Compactions) {
        super(
                EnabledEventCallback.ON_COMPACTION_BEGIN,
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_COMPACTION_COMPLETED);
        this.level0Compactions = level0Compactions;
    }

    /** Takes effect at each thread's next file. */
    public void setUrgent(boolean urgent) {
        this.urgent = urgent;
    }

    public void setLevel0Urgent(boolean level0Urgent) {
        this.level0Urgent = level0Urgent;
    }

    @Override
    public void onCompactionBegin(RocksDB unused, CompactionJobInfo compaction) {
        applyPriority(compaction.jobId());
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo file) {
        if (file.getReason() == TableFileCreationReason.COMPACTION) {
            applyPriority(file.getJobId());
        }
    }

    @Override
    public void onCompactionCompleted(RocksDB unused, CompactionJobInfo compaction) {
        applyPriority(compaction.jobId());
    }

    private void applyPriority(int jobId) {
        if (!urgent && !(level0Urgent && level0Compactions.containsJob(jobId))) {
            StoreThreads.lowerPriority();
        }
    }
}
