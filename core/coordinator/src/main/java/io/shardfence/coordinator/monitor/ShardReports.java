package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.ChunkSize;
import io.shardfence.protocol.wire.ChunkSizes;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.ShardShares;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** The latest report of each shard. Followers keep them too, so that a new leader knows the shards' leaders and sizes. */
public final class ShardReports {
    /** Shards report at least once a second. */
    private static final long MAX_REPORT_AGE_MS = 2_500;

    private final Scheduler scheduler;
    private final List<Entry> entries = new ArrayList<>();
    /** By shard. Sums over all shards read these, because each report costs a cache miss. */
    private final LongArrayList byteCounts = new LongArrayList();
    /** By node. A disconnection invalidates the node's leaderships by raising its count, without a scan of all shards. */
    private final Int2IntLinkedOpenHashMap disconnectCounts = new Int2IntLinkedOpenHashMap();

    private int chunkCount;
    private ShardShares shares = ShardShares.getDefaultInstance();

    private static final class Entry {
        ShardReport report = ShardReport.getDefaultInstance();
        ChunkSizes sizes = ChunkSizes.getDefaultInstance();
        boolean hasSizes;
        long convergedVersion;
        long pausedVersion;
        List<Integer> convergedVoters = List.of();
        int leaderNode;
        int leaderDisconnectCount;
        long receivedMs;
    }

    public ShardReports(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns false, and keeps nothing, if {@code report} is older than the one held. */
    public boolean add(int node, ShardReport report) {
        Entry entry = getEntry(report.getShard());
        // An expired report never suppresses another, because a shard's terms can repeat after `recover --trust-disks`.
        if (!isNewer(report, entry.report) && scheduler.getNowMs() - entry.receivedMs <= MAX_REPORT_AGE_MS) {
            return false;
        }
        entry.report = report;
        byteCounts.set(report.getShard(), report.getByteCount());
        entry.leaderNode = node;
        entry.leaderDisconnectCount = disconnectCounts.get(node);
        entry.receivedMs = scheduler.getNowMs();
        if (report.hasChunkSizes()) {
            entry.sizes = omitForeignIndexes(report.getChunkSizes());
            entry.hasSizes = true;
            entry.convergedVersion = report.getConvergedTopologyVersion();
            entry.pausedVersion = report.getPausedTopologyVersion();
            entry.convergedVoters = report.getConvergedVotersList();
        }
        return true;
    }

    /** Sets the count to which all chunk indexes in arguments and results refer. */
    public void setChunkCount(int count) {
        if (count != chunkCount) {
            chunkCount = count;
            entries.forEach(entry -> entry.sizes = omitForeignIndexes(entry.sizes));
        }
    }

    /** Returns the shares of the latest plan of this node as the leader, or those in a leader's heartbeat if that came later. */
    public ShardShares getShares() {
        return shares;
    }

    public void setShares(ShardShares latest) {
        shares = latest;
    }

    public void onDisconnect(int node) {
        disconnectCounts.addTo(node, 1);
    }

    /** Returns the latest report however old, or an empty one. */
    public ShardReport getReport(int shard) {
        return getEntry(shard).report;
    }

    /** Returns the rows of the shard by {@link #getReport}. */
    public long getByteCount(int shard) {
        return shard < byteCounts.size() ? byteCounts.getLong(shard) : 0;
    }

    /** Returns the rows of the shards below {@code shardCount}. */
    public long getTotalByteCount(int shardCount) {
        long byteCount = 0;
        for (int shard = 0; shard < shardCount; shard++) {
            byteCount += getByteCount(shard);
        }
        return byteCount;
    }

    /** Returns the node that recently reported as the shard's leader, or 0. */
    public int getLeaderNode(int shard) {
        return getLeaderNode(getEntry(shard), scheduler.getNowMs());
    }

    /** Returns the shards below {@code shardCount} for which {@link #getLeaderNode} names a node. */
    public IntList listLedShards(int shardCount) {
        long nowMs = scheduler.getNowMs();
        IntList shards = new IntArrayList(shardCount);
        for (int shard = 0; shard < shardCount; shard++) {
            if (getLeaderNode(getEntry(shard), nowMs) != 0) {
                shards.add(shard);
            }
        }
        return shards;
    }

    private int getLeaderNode(Entry entry, long nowMs) {
        boolean isCurrent = nowMs - entry.receivedMs <= MAX_REPORT_AGE_MS
                && entry.leaderDisconnectCount == disconnectCounts.get(entry.leaderNode);
        return isCurrent ? entry.leaderNode : 0;
    }

    public long getReportAgeMs(int shard) {
        return scheduler.getNowMs() - getEntry(shard).receivedMs;
    }

    /** Returns the version of a topology whose target replicas the shard has reached, or 0. */
    public long getConvergedVersion(int shard) {
        return getEntry(shard).convergedVersion;
    }

    /** Returns the version of a topology whose pause of a replica move is in the shard's log, or 0. */
    public long getPausedVersion(int shard) {
        return getEntry(shard).pausedVersion;
    }

    /** Returns the voters that the shard had at {@link #getConvergedVersion} or {@link #getPausedVersion}. */
    public List<Integer> getConvergedVoters(int shard) {
        return getEntry(shard).convergedVoters;
    }

    public ChunkSizes getChunkSizes(int shard) {
        return getEntry(shard).sizes;
    }

    public boolean hasChunkSizes(int shard) {
        return getEntry(shard).hasSizes;
    }

    /** Returns the bound on the size of every chunk that is not among the shard's largest. */
    public long getDefaultSizeBound(int shard) {
        return getEntry(shard).sizes.getMaxOtherByteCount();
    }

    public long getSizeBound(int shard, int chunk) {
        ChunkSizes sizes = getEntry(shard).sizes;
        for (ChunkSize size : sizes.getLargestChunksList()) {
            if (size.getChunk() == chunk) {
                return size.getByteCount();
            }
        }
        return sizes.getMaxOtherByteCount();
    }

    public long getMaxChunkBytes(int shard) {
        return getMaxChunkBytes(getEntry(shard).sizes);
    }

    /** A shard and this replica apply a split at different times. In between, one bound stands for all of its chunks. */
    private ChunkSizes omitForeignIndexes(ChunkSizes sizes) {
        return sizes.getChunkCount() == chunkCount || sizes.getChunkCount() == 0
                ? sizes
                : sizes.toBuilder()
                        .clearLargestChunks()
                        .clearHottestChunks()
                        .setMaxOtherByteCount(getMaxChunkBytes(sizes))
                        .build();
    }

    private static long getMaxChunkBytes(ChunkSizes sizes) {
        long maxByteCount = sizes.getLargestChunksCount() == 0 ? sizes.getMaxOtherByteCount() : 0;
        for (int index = 0; index < sizes.getLargestChunksCount(); index++) {
            maxByteCount = Math.max(maxByteCount, sizes.getLargestChunks(index).getByteCount());
        }
        return maxByteCount;
    }

    private static boolean isNewer(ShardReport report, ShardReport held) {
        return report.getRaftTerm() != held.getRaftTerm()
                ? report.getRaftTerm() > held.getRaftTerm()
                : report.getReportNumber() > held.getReportNumber();
    }

    private Entry getEntry(int shard) {
        while (entries.size() <= shard) {
            entries.add(new Entry());
            byteCounts.add(0);
        }
        return entries.get(shard);
    }
}
