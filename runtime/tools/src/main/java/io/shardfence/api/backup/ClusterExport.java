package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.TopologyQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads rows from a live cluster, and proves that the shards lost none of them meanwhile. It works without the coordinators. */
public final class ClusterExport {
    /** A shard that does not answer delays the export of a selection by this much, and fails it only if it is needed. */
    private static final Duration OPTIONAL_REPLY_TIMEOUT = Duration.ofSeconds(5);

    private final ShardfenceClient client;
    private final int initialShardCount;
    private final Duration timeout;

    /** The unsigned positions, both inclusive, and within them perhaps only one key. */
    public record Selection(
            long firstPosition, long lastPosition, @Nullable ByteString key) {}

    /** {@code initialShardCount} is that of the cluster file. */
    public ClusterExport(ShardfenceClient client, int initialShardCount, Duration timeout) {
        this.client = client;
        this.initialShardCount = initialShardCount;
        this.timeout = timeout;
    }

    /**
     * The rows are complete only if this throws nothing. Returns the shards that served none of them and did not answer, which is an error if all positions are selected.
     */
    public List<Integer> readRows(Selection selection, RowConsumer consumer) throws InterruptedException {
        EntryCheck entryCheck = new EntryCheck(client);
        // The replies name each owner's entry, so that a rollback is also noticed if it precedes the first read of that
        // shard.
        createOwnershipCheck(timeout).awaitOwners(selection.firstPosition(), selection.lastPosition());
        ClusterRows rows = new ClusterRows(client);
        if (selection.key() != null) {
            rows.readKeys(List.of(selection.key()), consumer);
        } else {
            rows.readPositions(selection.firstPosition(), selection.lastPosition(), consumer);
        }
        entryCheck.run();

        boolean selectsAll = selection.firstPosition() == 0 && selection.lastPosition() == -1;
        OwnershipCheck ownership = createOwnershipCheck(selectsAll ? timeout : OPTIONAL_REPLY_TIMEOUT);
        ownership.requireSingleOwner(selection.firstPosition(), selection.lastPosition(), timeout);
        List<Integer> silentShards = ownership.listSilentShards();
        if (selectsAll && !silentShards.isEmpty()) {
            throw Failures.createRetryable("the shards " + silentShards
                    + " did not list their chunks, so they may hold rows that the export lacks");
        }
        return silentShards;
    }

    private OwnershipCheck createOwnershipCheck(Duration replyTimeout) throws InterruptedException {
        AdminRequest request = AdminRequest.newBuilder()
                .setTopology(TopologyQuery.getDefaultInstance())
                .build();
        int shardCount = Failures.awaitResult(
                        client.sendAdminRequest(request, OPTIONAL_REPLY_TIMEOUT), "read the topology")
                .getTopology()
                .getShardsCount();
        return new OwnershipCheck(
                shardCount > 0 ? shardCount : initialShardCount,
                shard -> client.readOwnership(shard).orTimeout(replyTimeout.toMillis(), TimeUnit.MILLISECONDS));
    }
}
