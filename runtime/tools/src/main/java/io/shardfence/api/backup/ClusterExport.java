package io.shardfence.api.backup;

import io.shardfence.api.backup.SnapshotReader.RowConsumer;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.TopologyQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads rows from a live cluster, and proves that the shards lost none of them meanwhile. It works without the coordinators. */
public final class ClusterExport {
    /** A shard that does not answer delays the export of a selection by this much, and fails it only if it is needed. */
    private static final Duration OPTIONAL_REPLY_TIMEOUT = Duration.ofSeconds(5);

    private final ShardfenceClient client;
    private final int initialShardCount;
    private final Duration timeout;

    /** {@code initialShardCount} is that of the cluster file. */
    public ClusterExport(ShardfenceClient client, int initialShardCount, Duration timeout) {
        this.client = client;
        this.initialShardCount = initialShardCount;
        this.timeout = timeout;
    }

    /**
     * The rows are complete only if this throws nothing. Returns the shards that served none of them and did not answer, which is an error if all positions are selected.
     */
    public List<Integer> readRows(RowSelection selection, RowConsumer consumer) throws InterruptedException {
        List<RowSelection.Range> ranges = selection.listRanges();
        if (ranges.isEmpty()) {
            return List.of();
        }
        long firstPosition = ranges.get(0).firstPosition();
        long lastPosition = ranges.get(ranges.size() - 1).lastPosition();
        EntryCheck entryCheck = new EntryCheck(client);
        // The replies name each owner's entry, so that a rollback is also noticed if it precedes the first read of that
        // shard.
        createOwnershipCheck(timeout).awaitOwners(firstPosition, lastPosition);
        new ClusterRows(client).readRows(selection, consumer);
        entryCheck.run();

        boolean selectsAll = firstPosition == 0 && lastPosition == -1;
        OwnershipCheck ownership = createOwnershipCheck(selectsAll ? timeout : OPTIONAL_REPLY_TIMEOUT);
        ownership.requireSingleOwner(firstPosition, lastPosition, timeout);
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
