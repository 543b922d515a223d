package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.CutPause;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.BackupSpec;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.routing.ClusterCut;
import io.shardfence.routing.QueryResult;
import io.shardfence.routing.SnapshotSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The rows that the shards' replicas have pinned for one backup. They keep them until this is closed, or its process dies. */
public final class BackupCut implements AutoCloseable {
    private static final Duration RETAIN_INTERVAL = Duration.ofSeconds(5);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

    private final ShardfenceClient client;
    private final String backupId;
    private final Set<Integer> releasedShards = ConcurrentHashMap.newKeySet();
    private final Set<Integer> unconfirmedShards = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private volatile List<ShardCut> shards;

    /** {@code shards} is empty for a new backup, and otherwise what an earlier process has cut. */
    public BackupCut(ShardfenceClient client, String backupId, List<ShardCut> shards) {
        this.client = client;
        this.backupId = backupId;
        this.shards = shards;
        var unused = timer.scheduleWithFixedDelay(
                () -> sendToAll(CutAction.CUT_ACTION_RETAIN, QUERY_TIMEOUT),
                RETAIN_INTERVAL.toSeconds(),
                RETAIN_INTERVAL.toSeconds(),
                TimeUnit.SECONDS);
    }

    /** As the other {@code takeCut}, with a pause that is never raised. */
    public boolean takeCut(StatusReply status, Duration maxPause, Duration retryDuration) throws InterruptedException {
        BackupSpec spec =
                BackupSpec.newBuilder().setMaxPauseMs((int) maxPause.toMillis()).build();
        return takeCut(status, new CutPause(spec, 0, status.getShardCount()), retryDuration);
    }

    /**
     * Cuts every shard, and repeats that for up to {@code retryDuration} until the cuts are one instant. Returns whether
     * they are. The caller holds an acknowledged stop, under which it has read {@code status}.
     */
    public boolean takeCut(StatusReply status, CutPause pause, Duration retryDuration) throws InterruptedException {
        long startNs = System.nanoTime();
        TakeCut.Builder request = TakeCut.newBuilder().setBackupId(backupId);
        for (int attempt = 1; ; attempt++) {
            long attemptStartNs = System.nanoTime();
            ClusterCut cut = runAttempt(
                    request.setAttempt(attempt)
                            .setMaxPauseMs(pause.getPauseMs())
                            .build(),
                    status.getShardCount());
            Failures.requireOk(cut.outcome());
            if (cut.oneInstant() || System.nanoTime() - startNs >= retryDuration.toNanos()) {
                shards = refineCuts(cut.shards(), status.getChunkCount());
                return cut.oneInstant();
            }
            long delayMs = pause.getDelayMs();
            pause.recordFailure(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - attemptStartNs));
            Thread.sleep(delayMs);
        }
    }

    /** Returns {@code cuts} at one chunk count, of at least {@code minChunkCount}. Throws {@code rejected} unless they claim each chunk once. */
    public static List<ShardCut> refineCuts(List<ShardCut> cuts, int minChunkCount) {
        ChunkSpace space =
                new ChunkSpace(cuts.stream().mapToInt(ShardCut::getChunkCount).reduce(minChunkCount, Math::max));
        List<ShardCut> refined = ClusterCut.refineShards(cuts, space);
        List<String> problems = BackupChecks.findGapsAndOverlaps(space, refined);
        if (!problems.isEmpty()) {
            throw Failures.createRejected("chunks moved during the cut, or the coordinators have lost entries or were"
                    + " bootstrapped from a cluster file that lacks a shard: " + problems.get(0));
        }
        return refined;
    }

    /** However the attempt ends, {@link #close} then knows the replicas to release. */
    private ClusterCut runAttempt(TakeCut request, int shardCount) throws InterruptedException {
        CompletableFuture<Void> cancellation = new CompletableFuture<>();
        CompletableFuture<ClusterCut> result = client.takeCut(request, List.of(), shardCount, cancellation);
        try {
            return Failures.awaitResult(result, "cut the shards");
        } finally {
            cancellation.complete(null);
            // A shard that this attempt has not reached still pins the cut of the previous one.
            Map<Integer, ShardCut> cutsByShard = new TreeMap<>();
            Stream.concat(shards.stream(), result.join().shards().stream())
                    .filter(cut -> cut.getNodesCount() > 0)
                    .forEach(cut -> cutsByShard.put(cut.getShard(), cut));
            shards = List.copyOf(cutsByShard.values());
        }
    }

    public List<ShardCut> getShards() {
        return shards;
    }

    /** {@code status} was read under the stop {@code stopId}, which lasted throughout the cut. */
    public static SnapshotSink.Header createHeader(ShardCut shard, StatusReply status, String stopId) {
        return new SnapshotSink.Header(
                status.getClusterId(),
                shard.getShard(),
                status.getShardCount(),
                shard.getChunkCount(),
                List.of(stopId),
                status.getMapVersion(),
                status.getTimeUs(),
                shard.getChunksList(),
                0,
                Histories.parseId(status.getHistoryId()),
                List.of(status.getHoldsList().stream()
                        .filter(hold -> hold.getStopId().equals(stopId))
                        .mapToLong(Hold::getSinceUs)
                        .findFirst()
                        .orElse(0)));
    }

    public BackupQuery.Builder createQuery(ShardCut shard) {
        return BackupQuery.newBuilder().setBackupId(backupId).setCutIndex(shard.getIndex());
    }

    /** Returns whether {@code node}, from which the shard was downloaded, says that a second replica has confirmed every page. */
    boolean checkConfirmation(ShardCut cut, int node) {
        BackupQuery query =
                createQuery(cut).setAction(CutAction.CUT_ACTION_RETAIN).build();
        BackupReply reply = client.sendBackupQuery(node, cut.getShard(), query, QUERY_TIMEOUT)
                .join()
                .reply()
                .getBackup();
        if (reply.getUnconfirmed() || reply.getCut().getIndex() != cut.getIndex()) {
            unconfirmedShards.add(cut.getShard());
            return false;
        }
        return true;
    }

    /** Returns the downloaded shards of which some rows may not have been confirmed by a second replica, ascending. */
    public List<Integer> listUnconfirmedShards() {
        return unconfirmedShards.stream().sorted().toList();
    }

    /** Lets the replicas of one shard reclaim their space, without waiting for them. */
    public void releaseShard(int shard) {
        releasedShards.add(shard);
        var unused = sendToReplicas(shards.get(shard), CutAction.CUT_ACTION_RELEASE, QUERY_TIMEOUT);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        releasedShards.clear();
        sendToAll(CutAction.CUT_ACTION_RELEASE, RELEASE_TIMEOUT);
    }

    private void sendToAll(CutAction action, Duration timeout) {
        shards.stream()
                .filter(shard -> !releasedShards.contains(shard.getShard()))
                .flatMap(shard -> sendToReplicas(shard, action, timeout).stream())
                .toList()
                .forEach(CompletableFuture::join);
    }

    private List<CompletableFuture<QueryResult>> sendToReplicas(ShardCut shard, CutAction action, Duration timeout) {
        BackupQuery query = createQuery(shard).setAction(action).build();
        return shard.getNodesList().stream()
                .map(node -> client.sendBackupQuery(node, shard.getShard(), query, timeout))
                .toList();
    }
}
