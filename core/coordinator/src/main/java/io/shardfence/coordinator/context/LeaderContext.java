package io.shardfence.coordinator.context;

import io.shardfence.coordinator.monitor.NodeLiveness;
import io.shardfence.coordinator.monitor.ShardReports;
import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.Replica;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.Stream;

/**
 * What the parts of the leader of one term share. {@code laggingShards} have long left a list unacknowledged. The last report of each of
 * {@code contradictingShards} had other chunks than the map assigned to it then.
 */
public record LeaderContext(
        Environment env,
        CoordinatorRules rules,
        ClusterState state,
        Replica replica,
        long term,
        long leadershipId,
        ShardReports reports,
        NodeLiveness liveness,
        ClusterClock clock,
        DriverRecords timers,
        IntSet laggingShards,
        IntSet contradictingShards,
        InheritedLists inheritedLists,
        SilentShards silentShards,
        StopPriority stopPriority) {
    /** Fewer shards are all visited within about a millisecond. */
    static final int MAX_UNDEFERRED_SHARD_COUNT = 256;

    public LeaderContext(
            Environment env,
            CoordinatorRules rules,
            ClusterState state,
            Replica replica,
            ShardReports reports,
            NodeLiveness liveness) {
        this(
                env,
                rules,
                state,
                replica,
                replica.getTerm(),
                replica.getAppliedLeadershipId(),
                reports,
                liveness,
                new ClusterClock(env.scheduler(), rules, replica, state::getTimeUs),
                new DriverRecords(env.scheduler(), state.getLeaderTimers()),
                new IntRBTreeSet(),
                new IntRBTreeSet(),
                new InheritedLists(state, rules.keepsInheritedReceipts()),
                new SilentShards(state),
                new StopPriority(env.scheduler()));
    }

    public long getNowMs() {
        return env.scheduler().getNowMs();
    }

    public long getNowUs() {
        return clock.getNowUs();
    }

    public boolean isWindowOpen() {
        return DailySchedule.isOpen(state.getSettings().getSchedule(), clock.getWallTimeUs());
    }

    public void hitProbe(CoordinatorProbe probe) {
        env.tracer().hitProbe(probe);
    }

    /** Returns whether optional work that visits all shards should wait for a later turn: for a stop, or until the takeover knows which shards are up to date. */
    public boolean defersShardScans() {
        return state.getTopology().getShardsCount() > MAX_UNDEFERRED_SHARD_COUNT
                && (stopPriority.isActive() || !inheritedLists.isScanComplete());
    }

    public WitnessProgress getWitnesses() {
        return new WitnessProgress(this);
    }

    /** Returns whether a majority of the witness shards has accepted this leadership, whose log therefore has every acknowledged stop. */
    public boolean isLeadershipWitnessed() {
        return getWitnesses().isWitnessed(0);
    }

    /** Returns whether this leader may open and commit the moves of {@code job}, or of the balancer if that is empty. */
    public boolean canOpenMoves(String job) {
        return state.canOpenMoves(job) && isLeadershipWitnessed();
    }

    /** Returns whether the shard's fence is of another leader of this term, whose entries a rollback has lost. */
    public boolean repeatsTerm(ShardReport report) {
        return report.getTerm() == term && report.getLeadershipId() != leadershipId;
    }

    /** Returns whether the shard has logged a directive of this leadership that includes the action at {@code timeUs}. */
    public boolean hasAcceptedDirective(int shard, long timeUs) {
        ShardReport report = reports.getReport(shard);
        return report.getLeadershipId() == leadershipId && report.getDirectiveTimeUs() >= timeUs;
    }

    /**
     * Returns whether the shard has logged the settings, row version and restore token of the action at {@code timeUs}, or later ones.
     * Unlike {@link #hasAcceptedDirective}, this also holds for a shard that needs no list of this leadership.
     */
    public boolean hasAcceptedSettings(int shard, long timeUs) {
        return hasAcceptedDirective(shard, timeUs) || inheritedLists.hasPresentSettings(reports.getReport(shard));
    }

    /** Returns whether the shard has a leader, applies its lists, and has reported its size since it got a current one. */
    public boolean isResponsive(int shard) {
        return (inheritedLists.isCurrent(shard) || reports.getReport(shard).getLeadershipId() == leadershipId)
                && reports.getLeaderNode(shard) != 0
                && reports.hasChunkSizes(shard)
                && !laggingShards.contains(shard);
    }

    /** Returns whether this process has just started, and some node or shard has yet to report to it. */
    public boolean awaitsFirstReports() {
        Topology topology = state.getTopology();
        return liveness.isStarting()
                && (topology.getNodesList().stream().anyMatch(node -> !liveness.isAlive(node.getId()))
                        || topology.getShardsList().stream()
                                .anyMatch(shard -> reports.getLeaderNode(shard.getId()) == 0));
    }

    /** Returns the rows of all shards, by their latest reports. */
    public long getTotalByteCount() {
        return reports.getTotalByteCount(state.getTopology().getShardsCount());
    }

    /** Estimates the size of {@code chunkCount} of the shard's chunks from their mean size. */
    public long estimateByteCount(int shard, int chunkCount) {
        return (long) ((double) reports.getReport(shard).getByteCount()
                * chunkCount
                / Math.max(1, state.map.getChunkCount(shard)));
    }

    /** Returns what the shard's leader says of the members that the change in progress adds. */
    public Stream<MemberHealth> listNewMembers(ShardInfo shard) {
        return shard.getTargetReplicasList().stream()
                .filter(node -> !Topologies.getPreviousReplicas(shard).contains(node))
                .map(node -> liveness.getMemberHealth(shard.getId(), node));
    }
}
