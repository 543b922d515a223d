package io.shardfence.shard.request;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One replica's calls to the store that hold a share of the {@link ReadScheduler}. The store never completes a call that
 * met damage or whose state machine has closed, so those are aborted here.
 */
public final class StoreReads {
    private final Set<Runnable> aborts = new LinkedHashSet<>();

    /** Returns the callback for the store. At most one of {@code onResult} and {@code onAbort} runs. */
    public <T> Consumer<T> trackRead(Consumer<T> onResult, Runnable onAbort) {
        aborts.add(onAbort);
        return result -> {
            if (aborts.remove(onAbort)) {
                onResult.accept(result);
            }
        };
    }

    public void abortAll() {
        List<Runnable> pending = List.copyOf(aborts);
        aborts.clear();
        pending.forEach(Runnable::run);
    }
}
