package io.shardfence.raft.recovery;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.protocol.wire.RaftHardState;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.KeptStores;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.StorageFormat;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs damage that no single replica's rebuild removes, by a restart with empty stores. Damaged stores are discarded only
 * after peers have shown that they hold every row, and deleted when the rebuilt replicas have been compared, or need their space. It also frees a disk
 * that is too full for the deletion of the node's last replicas. See journal/decisions/store-replacement.md.
 */
public final class StoreReplacement implements KeptStores {
    private static final Logger LOG = LoggerFactory.getLogger(StoreReplacement.class);
    private static final long CHECK_INTERVAL_MS = 250;
    private static final long FIRST_CONFIRMATION_TIMEOUT_MS = 1_500;

    /**
     * The interval between checks of the kept stores. It also limits the rate of restarts on a disk whose reads fail
     * intermittently.
     */
    private static final long VERIFICATION_INTERVAL_MS = 15_000;

    /** On a disk that still has room for two flushes, removed replicas are deleted within this time. */
    private static final long DELETION_TIMEOUT_MS = 30_000;

    private static final LogPosition UNKNOWN_END = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

    private final HostContext host;
    private final Int2ObjectMap<? extends RecoveryGroup> groups;
    private final DamagedStores stores;
    private final Supplier<Optional<List<Integer>>> assignedGroups;
    private final Map<Integer, RaftAppliedState> keptCommits = new TreeMap<>();
    private final Map<Integer, LogPosition> keptEnds = new TreeMap<>();
    private Phase phase = Phase.NO_KEPT_STORES;
    private long nextVerificationMs;
    private boolean deletionPrevented;
    private boolean mayHaveDiscardedStores = true;
    private boolean areDiscardedStoresPinned;

    /** Until this time, all offers that count have arrived since {@link #confirmOffers} asked for them. */
    private long confirmationDeadlineMs = Long.MIN_VALUE;

    private long confirmationTimeoutMs = FIRST_CONFIRMATION_TIMEOUT_MS;

    /** The size of the table files when this process last had a replica. It is 0 after a start on empty stores. */
    private long replicaTableBytes;

    private long deletionDeadlineMs = Long.MAX_VALUE;

    private enum Phase {
        NO_KEPT_STORES,
        KEEPING_STORES,
        RELEASING_STORES
    }

    /** {@code assignedGroups} supplies nothing until the topology is known. */
    public StoreReplacement(
            HostContext host,
            Int2ObjectMap<? extends RecoveryGroup> groups,
            DamagedStores stores,
            Supplier<Optional<List<Integer>>> assignedGroups) {
        this.host = host;
        this.groups = groups;
        this.stores = stores;
        this.assignedGroups = assignedGroups;
    }

    /** Must precede the start of the groups. */
    public void start() {
        if (stores.hasKeptStores()) {
            // The disk may have no space for a second copy of the rows.
            LOG.warn("damaged/ stays, and no rows are fetched, until each of its groups has an intact replica");
            phase = Phase.KEEPING_STORES;
            host.storeDamaged = true;
            nextVerificationMs = host.getNowMs() + VERIFICATION_INTERVAL_MS;
            loadCommits(stores.readRecords(StorageFormat.getCheckpointRange()));
        }
        host.scheduler.repeat(CHECK_INTERVAL_MS, this::checkStores);
    }

    @Override
    public boolean hasKeptStores() {
        return phase != Phase.NO_KEPT_STORES;
    }

    @Override
    public RaftAppliedState getKeptCommit(int group) {
        return keptCommits.getOrDefault(group, RaftAppliedState.getDefaultInstance());
    }

    @Override
    public LogPosition getKeptEnd(int group) {
        return hasKeptStores() ? keptEnds.getOrDefault(group, UNKNOWN_END) : LogPosition.EMPTY;
    }

    /** After an override of recovery, no replica is known to hold all that the kept stores do. */
    public void preventDeletion() {
        if (phase == Phase.KEEPING_STORES && !deletionPrevented) {
            deletionPrevented = true;
            stores.preventDeletion();
        }
    }

    @Override
    public void abandonCommit(int group) {
        preventDeletion();
        keptCommits.remove(group);
        keptEnds.put(group, LogPosition.EMPTY);
    }

    @Override
    public void onRowsRetained() {
        mayHaveDiscardedStores = true;
    }

    public void setDiscardedStoresPinned(boolean isPinned) {
        areDiscardedStoresPinned = isPinned;
    }

    @Override
    public void archiveDiscardedStores() {
        if (phase == Phase.NO_KEPT_STORES && mayHaveDiscardedStores) {
            mayHaveDiscardedStores = false;
            stores.archiveDiscardedStores();
        }
    }

    private void loadCommits(DamagedStores.Records records) {
        records.logMetadata().forEach((group, metadata) -> {
            RaftHardState state = HardState.decode(metadata);
            recordCommit(group, state.getCommitIndex(), state.getCommitTerm());
        });
        records.stateValues().forEach((key, value) -> {
            RaftAppliedState applied = parseCheckpoint(value).getApplied();
            recordCommit(StorageFormat.decodeGroup(key.toByteArray()), applied.getIndex(), applied.getTerm());
        });
        records.logEnds().forEach((group, end) -> {
            if (end.index() <= getKeptCommit(group).getIndex()) {
                keptEnds.put(group, LogPosition.EMPTY);
            } else if (end.term() != 0) {
                keptEnds.put(group, new LogPosition(end.term(), end.index()));
            }
        });
    }

    private void recordCommit(int group, long index, long term) {
        if (index > getKeptCommit(group).getIndex()) {
            keptCommits.put(
                    group,
                    RaftAppliedState.newBuilder().setIndex(index).setTerm(term).build());
        }
    }

    private void checkStores() {
        if (host.sealed) {
            return;
        }
        if (phase == Phase.NO_KEPT_STORES && isDeletionOverdue()) {
            LOG.warn(
                    "the node has no replica left, and its disk is too full to delete them, so it deletes its stores and restarts");
            stores.deleteStoresAndRestart();
        } else if (phase == Phase.KEEPING_STORES) {
            checkKeptStores();
        } else if (phase == Phase.NO_KEPT_STORES && host.storeDamaged) {
            checkRunningStores();
        } else if (phase == Phase.NO_KEPT_STORES && mayHaveDiscardedStores) {
            checkDiscardedStores();
        }
    }

    /**
     * The table files of a removed replica go only after its removal is flushed, with all else that the memtables hold. On a full disk
     * that flush waits for the space that it would free. See journal/bugs/aging-2.md.
     */
    private boolean isDeletionOverdue() {
        DiskUsage usage = host.stateStore.getDiskUsage();
        if (!groups.isEmpty()) {
            replicaTableBytes = usage.liveTableBytes();
        }
        boolean isWaiting = usage.isOutOfSpace()
                && replicaTableBytes > 0
                && usage.liveTableBytes() > replicaTableBytes / 2
                && assignedGroups.get().filter(List::isEmpty).isPresent();
        deletionDeadlineMs =
                isWaiting ? Math.min(deletionDeadlineMs, host.getNowMs() + DELETION_TIMEOUT_MS) : Long.MAX_VALUE;
        return host.getNowMs() >= deletionDeadlineMs;
    }

    private void checkRunningStores() {
        boolean hasAllOffers = assignedGroups.get().orElseGet(() -> List.copyOf(groups.keySet())).stream()
                .map(group -> groups.get((int) group))
                .filter(Objects::nonNull)
                .allMatch(StoreReplacement::prepareToDiscard);
        if (hasAllOffers && confirmOffers()) {
            LOG.warn("all other replicas are intact, so the node discards its damaged stores and restarts");
            stores.restartWithEmptyStores();
        }
    }

    /** A peer may have met damage since its offer. Returns false, and asks all peers again, unless that has just been done. */
    private boolean confirmOffers() {
        if (host.getNowMs() < confirmationDeadlineMs) {
            return true;
        }
        confirmationDeadlineMs = host.getNowMs() + confirmationTimeoutMs;
        // Slow disks of the peers must not prevent the repair for good.
        confirmationTimeoutMs = Math.min(2 * confirmationTimeoutMs, IntactCopies.OFFER_LIFETIME_MS);
        groups.values().forEach(group -> group.getIntactCopies().expireOffers());
        return false;
    }

    private void checkDiscardedStores() {
        DiskUsage usage = host.stateStore.getDiskUsage();
        if (usage.freeBytes() < usage.getMarginBytes()
                || (!areDiscardedStoresPinned && holdsForAllGroups(this::isRebuiltAndCompared))) {
            mayHaveDiscardedStores = false;
            stores.deleteDiscardedStores();
        }
    }

    private boolean holdsForAllGroups(Predicate<RecoveryGroup> condition) {
        return assignedGroups
                .get()
                .filter(ids -> ids.stream()
                        .map(id -> groups.get((int) id))
                        .allMatch(group -> group != null && condition.test(group)))
                .isPresent();
    }

    /** An offer proves a log position, and not the rows. The source may lack a row that the discarded stores have. */
    private boolean isRebuiltAndCompared(RecoveryGroup group) {
        return group.getRecovery().hasAppliedRecoveredLog()
                && !group.getSnapshotReceiver().needsSnapshot()
                && group.getApplier().getCopiedFromNode() == 0;
    }

    private void checkKeptStores() {
        if (holdsForAllGroups(group -> group.getIntactCopies().hasAnyCopy()) && confirmOffers()) {
            phase = Phase.RELEASING_STORES;
            stores.releaseKeptStores(this::onStoresReleased);
        } else if (host.getNowMs() >= nextVerificationMs && hasOnlyEmptyLogs()) {
            nextVerificationMs = Long.MAX_VALUE;
            stores.verifyKeptStores(
                    StorageFormat.getCheckpointRange(),
                    this::onStoresIntact,
                    () -> nextVerificationMs = host.getNowMs() + VERIFICATION_INTERVAL_MS);
        }
    }

    private void onStoresReleased() {
        phase = Phase.NO_KEPT_STORES;
        host.storeDamaged = false;
        keptCommits.clear();
        mayHaveDiscardedStores = true;
        groups.values().forEach(group -> group.getIntactCopies().clearOffers());
    }

    /**
     * Handles kept stores that have turned out to be readable. To its groups, the node then returns with an old disk
     * instead of an empty one.
     */
    private void onStoresIntact(DamagedStores.Records records) {
        if (phase == Phase.KEEPING_STORES && !host.sealed && hasOnlyEmptyLogs() && !isStateOutdated(records)) {
            LOG.warn("the stores in damaged/ are readable again, so the node restarts with them");
            stores.restartWithKeptStores();
        }
    }

    private static boolean isStateOutdated(DamagedStores.Records records) {
        return records.logMetadata().entrySet().stream().anyMatch(log -> {
            RaftHardState state = HardState.decode(log.getValue());
            ByteString value = records.stateValues()
                    .getOrDefault(ByteString.copyFrom(StorageFormat.getCheckpointKey(log.getKey())), ByteString.EMPTY);
            return StorageFormat.isStateOutdated(parseCheckpoint(value), state, state.getBaseIndex());
        });
    }

    /** Returns whether no log has more than its first entry, which is the same on all founders. */
    private boolean hasOnlyEmptyLogs() {
        return groups.values().stream().allMatch(group -> group.getLog().getLastIndex() <= 1);
    }

    /** Stops the replica, and returns whether every other voter has an intact copy, so that it may lose its disk. */
    private static boolean prepareToDiscard(RecoveryGroup group) {
        group.requestRebuild();
        // A replica without any entry knows no voters, and has acknowledged nothing.
        return group.getLog().getLastIndex() == 0 || group.getIntactCopies().hasCopyOnEveryPeer();
    }

    private static RaftCheckpoint parseCheckpoint(ByteString value) {
        return Protos.parse(RaftCheckpoint.parser(), value);
    }
}
