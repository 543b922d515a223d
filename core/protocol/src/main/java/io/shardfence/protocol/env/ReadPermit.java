package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets one router thread answer a batch of GETs from its server's row cache. The shard confirmed its leadership after those GETs
 * had begun. A permit serves only that batch, so it needs no clock. See journal/decisions/router-threads.md.
 */
public interface ReadPermit {
    /** Serves no row. */
    ReadPermit REFUSED = new ReadPermit() {
        @Override
        public @Nullable CachedRow readRow(int index, ByteString key, int maxValueBytes) {
            return null;
        }

        @Override
        public void countReads() {}
    };

    /** The shards of a server. */
    interface Source {
        /**
         * Runs on the logic thread, as {@code callback} does, which may run within the call, or never.
         *
         * @param positions those of the batch's keys, which the caller no longer modifies
         */
        void requestPermit(int shard, long[] positions, Consumer<ReadPermit> callback);
    }

    record CachedRow(boolean exists, ByteString value) {}

    /**
     * Answers the batch's read {@code index}, or returns null if the caller must send an ordinary GET. A {@code maxValueBytes} of 0 is
     * no limit.
     */
    @Nullable
    CachedRow readRow(int index, ByteString key, int maxValueBytes);

    /** Adds the answered reads to the shard's statistics. It runs once, on the logic thread, after the last {@link #readRow}. */
    void countReads();
}
