package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.MemberHealth;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.ShardInfo;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Says why a replica is being rebuilt, how far it is, and what bounds its rate. */
public final class RebuildText {
    /** The total is an estimate, so an unfinished rebuild never shows more. */
    private static final long MAX_PERCENT = 99;

    private RebuildText() {}

    static Optional<String> describeFirstRebuild(LeaderContext context, Stream<ShardInfo> shards) {
        return shards.flatMap(shard -> context.listNewMembers(shard)
                        .filter(MemberHealth::hasRebuild)
                        .map(member -> "the rebuild of shard " + shard.getId() + " on "
                                + context.liveness().getNodeName(member.getNode())
                                + formatDetails(member.getRebuild())))
                .findFirst();
    }

    /** Returns a space and a parenthesis, or nothing if no detail is known. */
    public static String formatDetails(RebuildStatus rebuild) {
        StringJoiner details = new StringJoiner(", ", " (", ")").setEmptyValue("");
        switch (rebuild.getReason()) {
            case REBUILD_REASON_EMPTY_REPLICA -> details.add("it was empty");
            case REBUILD_REASON_DIVERGED_LOG -> details.add("its log has diverged from the group's");
            case REBUILD_REASON_BEHIND_LOG -> details.add("it fell behind the retained log");
            case REBUILD_REASON_UNUSABLE_STATE -> details.add("its state is damaged or incomplete");
            case REBUILD_REASON_UNSPECIFIED, UNRECOGNIZED -> {}
        }
        if (rebuild.getTotalByteCount() > 0) {
            details.add(Math.min(MAX_PERCENT, 100 * rebuild.getReceivedByteCount() / rebuild.getTotalByteCount())
                    + "% done");
        }
        switch (rebuild.getWait()) {
            case REBUILD_WAIT_OTHER_REBUILDS -> details.add("waiting for its node's other rebuilds");
            case REBUILD_WAIT_PAUSED -> details.add("paused");
            case REBUILD_WAIT_SOURCE -> details.add("waiting for a source");
            case REBUILD_WAIT_DISK_SPACE -> details.add("waiting for disk space");
            case REBUILD_WAIT_DISK -> details.add("limited by its disk");
            case REBUILD_WAIT_PROCESSOR -> details.add("limited by the processor");
            case REBUILD_WAIT_OPERATOR_RATE -> details.add("limited by --server-rate");
            case REBUILD_WAIT_NETWORK, REBUILD_WAIT_UNSPECIFIED, UNRECOGNIZED -> {}
        }
        if (rebuild.getThrottlingWrites()) {
            details.add("slowing writes");
        }
        return details.toString();
    }
}
