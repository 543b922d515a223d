package io.shardfence.coordinator.context;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ShardReport;
import java.util.Optional;

/** Names the ranges that are unowned, incomplete or disputed although their shard has a leader, by the shards' latest reports. */
public record ShardRanges(LeaderContext context) {
    /** Returns whether the shards refuse requests in their incomplete ranges, and {@code repair accept-loss} exists. */
    public boolean areLossesEnforced() {
        return Topologies.getClusterVersion(context.state().getTopology()) >= VersionRange.VERSION_9;
    }

    /** A silent shard is not judged, because its last report may predate a move that it has applied. */
    public boolean contradictsMap(int shard) {
        return context.contradictingShards().contains(shard)
                && context.reports().getLeaderNode(shard) != 0;
    }

    /** Returns a phrase that follows "the stop is", if some chunk is known to have two owners or none. */
    public Optional<String> findOwnershipWait() {
        return context.contradictingShards()
                .intStream()
                .filter(this::contradictsMap)
                .mapToObj(shard -> "waiting for shard " + shard
                        + ", which has lost moves, to correct its chunks by the coordinators' map"
                        + describeCorrectionSteps())
                .findFirst();
    }

    /**
     * Returns what the operator must do about a shard that contradicts the map, as the end of a reason. It is empty from cluster version 9,
     * in which the shard corrects itself. A stop that waits has placed its hold, which refuses the finalization.
     */
    public String describeCorrectionSteps() {
        return areLossesEnforced()
                ? ""
                : ". No shard corrects them before the upgrade is finalized: start its replicas on their latest disks, or"
                        + " release all holds and run `upgrade finalize`, after which its ranges that lost rows refuse requests";
    }

    /** Returns the reason to wait until the end of the acceptance is logged. Before that, it would apply again to disks that lack the import. */
    public Optional<String> findAcceptanceWait(PositionSet accepted) {
        PositionSet unfinished =
                new PositionSet(context.state().lossAcceptances.getLatest().getPositionsList());
        return findIncompleteRange(accepted)
                .or(() -> unfinished.retainAll(accepted).isEmpty()
                        ? Optional.empty()
                        : Optional.of("the acceptance ends once every shard that owns these ranges has reported, and"
                                + " their open moves have ended"));
    }

    /** Returns the reason to wait while a shard reports some of the {@code accepted} positions as incomplete. */
    public Optional<String> findIncompleteRange(PositionSet accepted) {
        for (int shard = 0; shard < context.state().getTopology().getShardsCount(); shard++) {
            ShardReport report = context.reports().getReport(shard);
            PositionSet remaining = report.getIncompletePositionsCount() == 0
                    ? PositionSet.EMPTY
                    : new PositionSet(report.getIncompletePositionsList()).retainAll(accepted);
            if (!remaining.isEmpty()) {
                return Optional.of("shard " + shard + " still reports the range "
                        + Positions.formatRanges(remaining.bounds()).get(0)
                        + " as incomplete. If it has a leader, a later loss, restart or acceptance has superseded this"
                        + " command: check the range's rows, and send the command with a new id");
            }
        }
        return Optional.empty();
    }

    /** Returns why {@code shard} refuses requests for some of the rows that it owns. */
    public Optional<String> findRefusal(int shard) {
        ShardReport report = context.reports().getReport(shard);
        if (report.getIncompletePositionsCount() > 0 && areLossesEnforced()) {
            return Optional.of("requests fail in a range that has lost rows, until `repair accept-loss`");
        }
        return hasBlockingDispute(shard)
                ? Optional.of("reads fail in a range in which its replicas differ; see `scrub status`")
                : Optional.empty();
    }

    public boolean hasBlockingDispute(int shard) {
        var disputes = context.reports().getReport(shard).getScrub().getDisputesList();
        return !disputes.isEmpty() && disputes.stream().anyMatch(Disputes::blocksReads);
    }
}
