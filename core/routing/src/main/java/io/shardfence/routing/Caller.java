package io.shardfence.routing;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The origin of some writes, such as a connection. See {@link ClusterClient#abandonWrites}. */
public final class Caller {
    /** By server, the logical times that were adopted before the abandonment. Null until then. */
    @Nullable
    Int2LongMap abandonmentTimes;

    /** The writes up to this sequence began before the abandonment. */
    long abandonmentSequence;

    /** 0 until {@link AbandonedWrites} has recorded one of its writes. */
    long id;

    int proofDelayMs;

    private boolean isProofUnavailable;

    /** Null unless the abandonment is provisional. */
    private @Nullable Consumer<Runnable> proofExecutor;

    /**
     * Makes the abandonment provisional: a write that may have been overtaken does not fail, but waits for a proof that the
     * caller is still connected. {@code proofExecutor} runs a task once the abandonment has been withdrawn, finalized, or
     * replaced by one that was prepared after the task's submission.
     */
    public void makeAbandonmentProvisional(Consumer<Runnable> proofExecutor) {
        this.proofExecutor = proofExecutor;
    }

    /** Sets how long a proof may take, for which a shard then keeps a write's position among those of its key. */
    public void setProofDelayMs(int delayMs) {
        proofDelayMs = delayMs;
    }

    /** While this holds, a write that needs a proof fails at once instead of at its timeout. */
    public void setProofUnavailable(boolean isUnavailable) {
        isProofUnavailable = isUnavailable;
    }

    public boolean isProofUnavailable() {
        return isProofUnavailable;
    }

    public void withdrawAbandonment() {
        abandonmentTimes = null;
        proofExecutor = null;
    }

    /** Makes a provisional abandonment final. */
    public void finalizeAbandonment() {
        proofExecutor = null;
    }

    public boolean isProvisionallyAbandoned() {
        return proofExecutor != null;
    }

    /** Runs {@code task} within the call, unless the abandonment is provisional. */
    public void runAfterProof(Runnable task) {
        if (proofExecutor == null) {
            task.run();
        } else {
            proofExecutor.accept(task);
        }
    }
}
