package io.shardfence.raft.log;

import com.google.protobuf.ByteString;
import java.util.ArrayList;

/** The payloads of a suffix of one log. */
public final class EntryCache {
    private final Budget budget;
    private final ArrayList<ByteString> payloads = new ArrayList<>();
    /** The number of released slots at the start of {@code payloads}. */
    private int releasedCount;

    private long firstIndex = 1;

    EntryCache(Budget budget) {
        this.budget = budget;
    }

    boolean contains(long index) {
        return index >= firstIndex;
    }

    ByteString get(long index) {
        return payloads.get(releasedCount + (int) (index - firstIndex));
    }

    void append(ByteString payload) {
        payloads.add(payload);
        budget.freeBytes -= Payloads.getCostBytes(payload);
        while (budget.freeBytes < 0 && getSize() > 0) {
            releaseThrough(firstIndex);
        }
    }

    void releaseThrough(long index) {
        for (; firstIndex <= index && getSize() > 0; firstIndex++) {
            budget.freeBytes += Payloads.getCostBytes(payloads.set(releasedCount++, ByteString.EMPTY));
        }
        if (releasedCount > getSize()) {
            payloads.subList(0, releasedCount).clear();
            releasedCount = 0;
        }
    }

    void removeAfter(long index) {
        while (getSize() > 0 && firstIndex + getSize() - 1 > index) {
            budget.freeBytes += Payloads.getCostBytes(payloads.remove(payloads.size() - 1));
        }
        firstIndex = Math.min(firstIndex, index + 1);
    }

    void reset(long nextIndex) {
        releaseThrough(Long.MAX_VALUE);
        firstIndex = nextIndex;
    }

    private int getSize() {
        return payloads.size() - releasedCount;
    }

    /** The memory that the caches of all groups share. */
    public static final class Budget {
        private long freeBytes;

        public Budget(long limitBytes) {
            freeBytes = limitBytes;
        }
    }
}
