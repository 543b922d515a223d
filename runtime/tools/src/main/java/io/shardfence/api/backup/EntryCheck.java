package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.AppliedEntry;
import io.shardfence.protocol.wire.CheckEntries;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Proves that no shard has lost a log entry that a long command has seen, as a rollback of disks would cause. It needs no coordinator. See
 * journal/bugs/outlive-1.md.
 */
public final class EntryCheck implements FinalCheck {
    private final ShardfenceClient client;

    /** Must precede the first request of {@code client} to a shard. */
    public EntryCheck(ShardfenceClient client) {
        this.client = client;
        client.observeEntries();
    }

    /**
     * Throws {@code rejected} if the role of {@code client} may not send the queries of {@link #run}. Any server refuses them, also without a
     * leader, so other failures are left to the command.
     */
    public static void requirePermission(ShardfenceClient client) throws InterruptedException {
        try {
            client.checkEntries(0, CheckEntries.getDefaultInstance()).get();
        } catch (ExecutionException e) {
            Failures.requirePermittedRole(
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        }
    }

    /** Must follow the last result. Throws {@code retryable} unless every shard that has answered confirms its entries. */
    @Override
    public void run() throws InterruptedException {
        Map<Integer, CheckEntries.Builder> checks = new TreeMap<>();
        for (AppliedEntry entry : client.listObservedEntries()) {
            checks.computeIfAbsent(entry.getShard(), shard -> CheckEntries.newBuilder())
                    .addEntries(entry.getId());
        }
        Map<Integer, CompletableFuture<Boolean>> replies = new TreeMap<>();
        checks.forEach((shard, check) -> replies.put(shard, client.checkEntries(shard, check.build())));
        for (Map.Entry<Integer, CompletableFuture<Boolean>> reply : replies.entrySet()) {
            if (!Failures.awaitResult(
                    reply.getValue(),
                    "confirm that shard " + reply.getKey() + " still has the state that this command saw")) {
                throw Failures.createRetryable(
                        "the log of shard " + reply.getKey()
                                + " no longer contains an entry that this command saw, as after a rollback of disks; repeat the command");
            }
        }
    }
}
