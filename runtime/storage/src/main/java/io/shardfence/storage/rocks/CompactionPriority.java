package io.shardfence.storage.rocks;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;

/**
 * Keeps the compaction threads at a low CPU priority. Flushes keep theirs, because writes wait for them.
 *
 * <p>Each call of a listener attaches its thread to the JVM, which restores the normal priority if the process has the
 * privilege. So this must be the last listener, and have every callback that the others have.
 */
final class CompactionPriority extends AbstractEventListener {
    CompactionPriority() {
        super(
                EnabledEventCallback.ON_COMPACTION_BEGIN,
                EnabledEventCallback.ON_TABLE_FILE_CREATED,
                EnabledEventCallback.ON_COMPACTION_COMPLETED);
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    }

    @Override
    public void onCompactionBegin(RocksDB unused, CompactionJobInfo compaction) {
        StoreThreads.lowerPriority();
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo file) {
        if (file.getReason() == TableFileCreationReason.COMPACTION) {
            StoreThreads.lowerPriority();
        }
    }

    @Override
    public void onCompactionCompleted(RocksDB unused, CompactionJobInfo compaction) {
        StoreThreads.lowerPriority();
    }
}
