package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.TaskResult;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves rows between a server and a backup repository, on other threads. Calls and listeners run on the logic thread, and
 * no listener runs within a call or after a cancellation.
 */
public interface BackupWorkers {
    /** How many uploads a server runs at a time. Further ones wait. */
    int MAX_UPLOAD_COUNT = 2;

    /** Continues from what any replica has uploaded of the same cut. */
    Scheduler.Cancellable startUpload(
            String backupId, RepositoryAccess repository, CutSource source, Consumer<WorkProgress> listener);

    /** {@code listener} runs once. Its result counts only if its progress is complete. */
    Scheduler.Cancellable startTask(RepositoryTask task, BiConsumer<WorkProgress, TaskResult> listener);

    /** Verifications and merges charge {@code limit} for the bytes that they read. */
    default void limitReads(TokenBucket limit) {}

    /**
     * {@code deleteVersions} are those that {@code reader} can read besides the rows. With {@code isFirstUpload}, the upload does not look
     * for the files of an earlier one, which at worst repeats its work.
     */
    record CutSource(
            ShardCut cut, boolean incremental, List<Integer> deleteVersions, CutReader reader, boolean isFirstUpload) {
        public CutSource(ShardCut cut, boolean incremental, List<Integer> deleteVersions, CutReader reader) {
            this(cut, incremental, deleteVersions, reader, false);
        }
    }

    interface CutReader {
        /** Reads the keys that were deleted at {@code deleteVersion}, or rows if that is 0. One read runs at a time. */
        void readPage(int deleteVersion, RowCursor from, Consumer<CutPage> onPage);
    }

    /** {@code rows} decodes on the thread that calls it. {@code next} is null after the last page. An {@code unconfirmed} page is of a shard's only live replica. */
    record CutPage(
            Supplier<List<Row>> rows,
            long scannedByteCount,
            @Nullable RowCursor next,
            boolean unconfirmed) {
        public CutPage(Supplier<List<Row>> rows, long scannedByteCount, @Nullable RowCursor next) {
            this(rows, scannedByteCount, next, false);
        }
    }
}
