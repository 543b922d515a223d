package io.shardfence.coordinator.context;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.RestoreRecord;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.protocol.wire.Topology;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards for which the empty list of an earlier leadership is still current, so that a takeover costs them no log entry. Their
 * fence then keeps its term. That is safe, because every list derives from committed state, and a commit needs receipts of its own term.
 * The model is takeover.pml. See journal/decisions/takeover.md.
 */
public final class InheritedLists {
    private final ClusterState state;
    private final boolean keepsInheritedReceipts;
    private final BitSet currentShards = new BitSet();
    private @Nullable Directive settings;
    /** The cluster time of the state from which {@link #settings} derives. */
    private long settingsTimeUs;

    private int nextScannedShard;
    private boolean isScanComplete;

    InheritedLists(ClusterState state, boolean keepsInheritedReceipts) {
        this.state = state;
        this.keepsInheritedReceipts = keepsInheritedReceipts;
    }

    /** Returns the fields of a directive that are the same for all shards and leaderships, with their digest. */
    public Directive getSettings() {
        if (settings == null || settingsTimeUs != state.getTimeUs()) {
            settings = createSettings();
            settingsTimeUs = state.getTimeUs();
        }
        return settings;
    }

    /** Returns whether the last list that {@code report} shows has the present settings, whichever leadership has sent it. */
    boolean hasPresentSettings(ShardReport report) {
        return report.hasSettingsDigest()
                && getSettings().hasSettingsDigest()
                && report.getSettingsDigest() == getSettings().getSettingsDigest()
                // The fence of a recovery changes these two without a list.
                && report.getHistoryNumber() == state.getTopology().getHistoryNumber()
                && report.getSequence() > 0
                && state.decisions.contains(report.getDecision());
    }

    /**
     * Records and returns whether {@code shard}, to which this leader has sent no list, needs none by its latest {@code report}. A
     * delayed list of a deposed leader can change that, so every later report must be passed too.
     */
    public boolean checkReport(int shard, ShardReport report, boolean hasListedCopies) {
        boolean isCurrent = !hasListedCopies
                && report.getCopiesCount() == 0
                && report.getOwnershipDoubtId() == 0
                && report.getIncompletePositionsCount() == 0
                && report.getOwnershipDigest() == state.map.getDigest(shard)
                // A follower's report can be a second old, and so precede a move that still freezes chunks.
                && report.getDirectiveTimeUs() >= state.copies.getCancellationTimeUs(shard)
                && hasPresentSettings(report);
        currentShards.set(shard, isCurrent);
        return isCurrent;
    }

    /** Returns whether {@code shard} has been found up to date without a list of this leadership. */
    public boolean isCurrent(int shard) {
        return currentShards.get(shard);
    }

    /** Passes the next shards to {@code checkShard}, and returns whether the takeover has visited all. */
    public boolean scanNextShards(IntConsumer checkShard) {
        int shardCount = state.getTopology().getShardsCount();
        int endShard = Math.min(shardCount, nextScannedShard + LeaderContext.MAX_UNDEFERRED_SHARD_COUNT);
        while (nextScannedShard < endShard) {
            checkShard.accept(nextScannedShard++);
        }
        isScanComplete = endShard == shardCount;
        return isScanComplete;
    }

    boolean isScanComplete() {
        return isScanComplete;
    }

    private Directive createSettings() {
        Topology topology = state.getTopology();
        RestoreRecord restore = state.restores.getRecord();
        Directive.Builder directive = Directive.newBuilder()
                .setKeepsInheritedReceipts(keepsInheritedReceipts)
                .setHistoryNumber(topology.getHistoryNumber())
                .setRestoreToken(Restores.getToken(restore))
                .setServesLoadedRows(restore.getServesLoadedRows())
                .setScrubRequestCount(state.getScrubRequestCount())
                .setClusterVersion(topology.getClusterVersion())
                .setChunkCount(topology.getChunkCount());
        if (state.backups.getRowVersioning().getVersion() > 0) {
            directive.setRowVersioning(state.backups.getRowVersioning());
        }
        if (Restores.isUnfinished(restore)) {
            directive.setRestore(restore);
        } else if (restore.getVersion() > 0) {
            directive.getRestoreBuilder().setVersion(restore.getVersion()).setState(restore.getState());
        }
        state.loads.findDirective().ifPresent(directive::setLoad);
        // A loading shard reports its progress to the sender of its last list, so it needs one from every leader.
        if (!directive.hasLoad() && Topologies.getClusterVersion(topology) >= VersionRange.VERSION_9) {
            directive.setSettingsDigest(Positions.hashWholeKey(directive.build().toByteString()));
        }
        return directive.build();
    }
}
