package io.shardfence.api.salvage;

import io.shardfence.api.backup.Failures;
import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.concurrent.CompletableFuture;

/**
 * Fails a page that is of another history than the replica's earlier pages. A shard that needs a salvage may have no leader, so each
 * replica checks its own log. Requests must not overlap. See journal/bugs/outlive-1.md.
 */
public final class CheckedReplicaReader implements ReplicaReader {
    private final ReplicaReader replica;

    /** A log that contains it also contains the entries of all earlier pages. */
    private volatile ShardEntryId latestEntry = ShardEntryId.getDefaultInstance();

    public CheckedReplicaReader(ReplicaReader replica) {
        this.replica = replica;
    }

    @Override
    public CompletableFuture<ShardQueryReply> readPage(SalvageRows request) {
        return replica.readPage(
                        latestEntry.getIndex() == 0
                                ? request
                                : request.toBuilder()
                                        .setExpectedEntry(latestEntry)
                                        .build())
                .thenApply(this::checkPage);
    }

    /** A replica that is only behind, as after the loss of its store, may hold the last copy. {@link Salvage} reports its pages as older. */
    private ShardQueryReply checkPage(ShardQueryReply reply) {
        SalvagePage page = reply.getSalvage();
        if (!page.getLacksExpectedEntry()) {
            latestEntry = page.getAppliedEntry();
        } else if (page.getAppliedIndex() >= latestEntry.getIndex()) {
            throw Failures.createRetryable("its log no longer contains entry " + latestEntry.getIndex()
                    + " of an earlier page, as after a rollback of disks");
        }
        return reply;
    }
}
