package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.CopyReport;
import io.shardfence.protocol.wire.ShardReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * Tells a shard that keeps the receipt of an aborted move when the move's other shard has logged that abort. That shard would have
 * refused the abort after a commit, and refuses a commit after it. A new leader rebuilds this state from reports. See
 * journal/decisions/inherited-receipts.md.
 */
public final class AbortConfirmations {
    private final LeaderContext context;
    private final IntConsumer markChanged;
    /** By the awaited shard, and then by move id. */
    private final Map<Integer, Map<Long, KeptReceipt>> keptReceipts = new TreeMap<>();

    private final Map<Integer, Set<Long>> confirmedMoveIdsByShard = new TreeMap<>();

    /** Every list of this leadership from the cluster time {@code abortTimeUs} on includes the abort. */
    private record KeptReceipt(int shard, long moveId, long abortTimeUs) {}

    AbortConfirmations(LeaderContext context, IntConsumer markChanged) {
        this.context = context;
        this.markChanged = markChanged;
    }

    /** Describes a receipt that a shard has kept for so long that the shard counts as lagging. */
    public static Optional<String> describeWait(LeaderContext context) {
        return context.laggingShards()
                .intStream()
                .boxed()
                .flatMap(shard -> context.reports().getReport(shard).getCopiesList().stream()
                        .filter(CopyReport::hasAwaitedShard)
                        .map(line -> "shard " + shard + " blocks the chunks of move " + line.getMoveId()
                                + " until shard " + line.getAwaitedShard() + " has logged the abort of that move"))
                .findFirst();
    }

    Set<Long> getConfirmedMoveIds(int shard) {
        return confirmedMoveIdsByShard.getOrDefault(shard, Set.of());
    }

    void onReport(ShardReport report) {
        if (report.getLeadershipId() != context.leadershipId()) {
            return;
        }
        List<CopyReport> keptLines = report.getCopiesList().stream()
                .filter(CopyReport::hasAwaitedShard)
                .toList();
        if (keptLines.isEmpty()) {
            confirmedMoveIdsByShard.remove(report.getShard());
        }
        for (CopyReport line : keptLines) {
            if (!getConfirmedMoveIds(report.getShard()).contains(line.getMoveId())) {
                awaitShard(
                        line.getAwaitedShard(),
                        new KeptReceipt(report.getShard(), line.getMoveId(), report.getDirectiveTimeUs()));
            }
        }
        Map<Long, KeptReceipt> receipts = keptReceipts.remove(report.getShard());
        if (receipts != null) {
            for (KeptReceipt receipt : receipts.values()) {
                if (!confirmIfLogged(report.getShard(), receipt)) {
                    addReceipt(report.getShard(), receipt);
                }
            }
        }
    }

    private void awaitShard(int awaitedShard, KeptReceipt receipt) {
        if (!confirmIfLogged(awaitedShard, receipt) && addReceipt(awaitedShard, receipt)) {
            // The last list of `awaitedShard` may precede `abortTimeUs`.
            markChanged.accept(awaitedShard);
        }
    }

    /** Returns false if the move is already recorded. Its first time is kept, so that later lists do not prolong the wait. */
    private boolean addReceipt(int awaitedShard, KeptReceipt receipt) {
        return keptReceipts
                        .computeIfAbsent(awaitedShard, unused -> new TreeMap<>())
                        .putIfAbsent(receipt.moveId(), receipt)
                == null;
    }

    private boolean confirmIfLogged(int awaitedShard, KeptReceipt receipt) {
        // A restore of volumes discards the shards that were added after the coordinators' snapshots.
        boolean isDiscarded = awaitedShard >= context.state().getTopology().getShardsCount();
        if (!isDiscarded && !context.hasAcceptedDirective(awaitedShard, receipt.abortTimeUs())) {
            return false;
        }
        confirmedMoveIdsByShard
                .computeIfAbsent(receipt.shard(), unused -> new TreeSet<>())
                .add(receipt.moveId());
        markChanged.accept(receipt.shard());
        return true;
    }
}
