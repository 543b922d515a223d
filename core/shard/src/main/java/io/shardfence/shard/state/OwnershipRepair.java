package io.shardfence.shard.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.PositionSet;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.OwnershipCorrection;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aligns a shard with the chunk map after {@code recover --lost-nodes} or {@code --trust-disks}, or after the start of its replicas on old
 * disks. Its log may lack the commits of moves that the other shard has applied and the coordinators have closed, which would leave chunks with
 * two owners or none.
 */
public final class OwnershipRepair {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipRepair.class);

    private final ShardState state;
    private final OwnershipCorrection correction;
    private final int chunkCount;
    private final boolean commitsAnyStagedCopy;
    private final MissedArrivals arrivals;
    private final BitSet assignedChunks = new BitSet();
    /** The assigned chunks that have not arrived later than the shard's rows of them. */
    private final BitSet currentChunks = new BitSet();

    private final BitSet incompleteChunks = new BitSet();

    public OwnershipRepair(ShardState state, Directive directive) {
        this.state = state;
        correction = directive.getOwnershipCorrection();
        chunkCount = directive.getChunkCount();
        // The directive may raise the cluster version, and the result must be the same before and after that.
        commitsAnyStagedCopy =
                Math.max(state.getClusterVersion(), directive.getClusterVersion()) < VersionRange.VERSION_9;
        correction.getOwnedChunksList().forEach(range -> assignedChunks.set(range.getStart(), range.getEnd()));
        arrivals = new MissedArrivals(state, directive);
        currentChunks.or(assignedChunks);
        currentChunks.andNot(arrivals.getOutdatedChunks());
    }

    /** From now on the shard serves nothing, and applies only a directive that has the correction for {@code doubtId}. */
    public static boolean doubtOwnership(ShardState state, long doubtId) {
        setDoubt(state, doubtId, false);
        return true;
    }

    /** As {@link #doubtOwnership}, but unless the shard already needs a correction, it applies that directive as usual if it matches the map. */
    public static boolean beginCheck(ShardState state, long doubtId) {
        setDoubt(state, doubtId, !state.doubtsOwnership() || state.getFence().getDoubtIsCheck());
        return true;
    }

    /**
     * Begins a check, and returns true, if the shard would not own the chunks of the map after {@code directive}, or has lost their
     * arrival. Those are the only signs of a start of all its replicas and commit witnesses on old disks. The directive must not be applied
     * then: it would drop the staged rows of a move that the coordinators have closed, which the correction commits.
     */
    static boolean beginCheckIfContradicted(ShardState state, Directive directive) {
        if (state.doubtsOwnership()
                || !directive.hasOwnershipDigest()
                || (predictDigest(state, directive) == directive.getOwnershipDigest()
                        && !lacksArrival(state, directive))) {
            return false;
        }
        LOG.warn(
                "shard={} owns other chunks than the coordinators' map assigns to it, or older rows of them, as after a start on old disks; it serves nothing until they correct it",
                state.shard);
        // Every replica derives the same id, which is not 0, and which no other directive yields.
        return beginCheck(
                state, (HashCommon.murmurHash3(directive.getLeadershipId()) + 2 * directive.getSequence()) | 1);
    }

    private static boolean lacksArrival(ShardState state, Directive directive) {
        long missedVersion = directive.getMissedArrivalVersion();
        // A check that changes no chunk leaves the map version as it is, and must not repeat.
        if (missedVersion > state.getMapVersion()
                && missedVersion != state.getFence().getMissedArrivalVersion()) {
            return true;
        }
        for (CopyDirective listed : directive.getCopiesList()) {
            if (listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED
                    && listed.getRecipient() == state.shard
                    && listed.getMapVersion() > state.getMapVersion()) {
                Copy copy = state.copies.findById(listed.getCopyId());
                if (copy == null || !hasReceiptOrCommit(copy, listed)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean hasReceiptOrCommit(Copy copy, CopyDirective listed) {
        return copy.getMoveId() == listed.getMoveId()
                && (copy.hasReceipt() || copy.state == CopyState.COPY_STATE_APPLIED);
    }

    private static long predictDigest(ShardState state, Directive directive) {
        if (!state.isInitialized()) {
            ChunkRange initial = directive.getInitialChunks();
            return new ChunkSpace(directive.getChunkCount()).digestRange(initial.getStart(), initial.getEnd());
        }
        long digest = state.ownership.getDigest(state.getSpace());
        for (CopyDirective listed : directive.getCopiesList()) {
            Copy copy = listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED
                    ? state.copies.findById(listed.getCopyId())
                    : null;
            if (copy != null && copy.getMoveId() == listed.getMoveId() && copy.hasReceipt()) {
                for (ChunkRange range : copy.ranges) {
                    digest += (copy.outgoing ? -1 : 1) * state.getSpace().digestRange(range.getStart(), range.getEnd());
                }
            }
        }
        return digest;
    }

    private static void setDoubt(ShardState state, long doubtId, boolean isCheck) {
        state.replaceFence(state.getFence().toBuilder()
                .setOwnershipDoubtId(doubtId)
                .setDoubtIsCheck(isCheck)
                .build());
    }

    /** Returns whether applying {@code directive} would correct the shard's ownership. */
    public static boolean isCorrection(ShardState state, Directive directive) {
        return state.doubtsOwnership()
                && DirectiveActions.isAccepted(state, directive)
                && !(state.getFence().getDoubtIsCheck() && new OwnershipRepair(state, directive).matchesMap(directive));
    }

    /** Returns whether the shard has a receipt for each commit in {@code directive}, and owns exactly the assigned chunks after them, none outdated. */
    private boolean matchesMap(Directive directive) {
        BitSet ownedChunks = new BitSet();
        List<ChunkRange> ownedRanges = state.isInitialized()
                ? new ChunkSpace(chunkCount)
                        .refineRanges(
                                state.ownership.getOwnedRanges(),
                                state.getSpace().chunkCount())
                : List.of(directive.getInitialChunks());
        ownedRanges.forEach(range -> ownedChunks.set(range.getStart(), range.getEnd()));
        for (CopyDirective listed : directive.getCopiesList()) {
            if (listed.getPhase() != MovePhase.MOVE_PHASE_COMMITTED) {
                continue;
            }
            Copy copy = state.copies.findById(listed.getCopyId());
            if (copy == null || !hasReceiptOrCommit(copy, listed)) {
                return false;
            }
            if (copy.hasReceipt()) {
                refineRanges(copy).forEach(range -> ownedChunks.set(range.getStart(), range.getEnd(), !copy.outgoing));
            }
        }
        return ownedChunks.equals(assignedChunks) && currentChunks.equals(assignedChunks);
    }

    /**
     * Returns whether {@code directive} shows that a shard with {@code chunkCount} chunks has taken part in a move after a split. It had then
     * applied that split in entries that it has lost, and so had ended all earlier receipts. See correction.pml.
     */
    static boolean provesLostSplit(Directive directive, int chunkCount) {
        int splitFactor = directive.getChunkCount() / chunkCount;
        // No committed move outlives a split.
        return splitFactor > 1
                && (directive.getCopiesList().stream()
                                .anyMatch(listed -> listed.getPhase() == MovePhase.MOVE_PHASE_COMMITTED)
                        || directive.getOwnershipCorrection().getArrivalsList().stream()
                                .anyMatch(arrival -> arrival.getChunkCount() > chunkCount)
                        || directive.getOwnershipCorrection().getOwnedChunksList().stream()
                                .anyMatch(range ->
                                        range.getStart() % splitFactor != 0 || range.getEnd() % splitFactor != 0));
    }

    /** Returns the correction of {@code directive} for {@code chunkCount} chunks. {@link #provesLostSplit} must be false. */
    static Directive omitSplit(Directive directive, int chunkCount) {
        int splitFactor = directive.getChunkCount() / chunkCount;
        Directive.Builder unsplit = directive.toBuilder().setChunkCount(chunkCount);
        unsplit.getOwnershipCorrectionBuilder()
                .getOwnedChunksBuilderList()
                .forEach(range -> range.setStart(range.getStart() / splitFactor).setEnd(range.getEnd() / splitFactor));
        return unsplit.build();
    }

    /** Returns the owned chunks of which the correction deletes rows. It must precede the split to the directive's chunk count. */
    public List<Integer> listSurplusChunks() {
        return streamChunks(state.ownership.getOwnedRanges())
                .filter(chunk -> !refineChunk(chunk).allMatch(currentChunks::get))
                .boxed()
                .toList();
    }

    /** Returns the ids of the incoming copies that the correction commits or saves. It must precede the split too. */
    public List<Long> listAssignedCopyIds() {
        return state.copies.getAll().stream()
                .filter(this::isCommittedOrSaved)
                .map(Copy::getId)
                .toList();
    }

    /** Returns an extent for each chunk whose staged rows the correction deletes, although they may be its newest. It must precede the split too. */
    public List<Extent> listOutdatedStagedExtents() {
        List<Extent> extents = new ArrayList<>();
        for (Copy copy : state.copies.getAll()) {
            if (isCommittedOrSaved(copy)) {
                long storageId = state.getStorageId(copy, copy.cursor.getUsesTables());
                boolean commits = shouldCommit(copy);
                streamChunks(copy.ranges)
                        .filter(chunk -> !(commits && refineChunk(chunk).allMatch(currentChunks::get)))
                        .forEach(chunk -> extents.add(new Extent(chunk, chunk + 1, state.shard, storageId, 0)));
            }
        }
        return extents;
    }

    /** Returns whether the map has kept all chunks of an outgoing {@code copy} on this shard, or assigns it none of an incoming one. */
    boolean isUncommittedInMap(Copy copy) {
        IntStream chunks = streamChunks(refineRanges(copy));
        return copy.outgoing
                ? chunks.allMatch(currentChunks::get)
                : !arrivals.isCommitted(copy) && chunks.noneMatch(assignedChunks::get);
    }

    /**
     * Any other copy than the Prepare of a committed move lacks changes of its donor. An incomplete range serves the rows that exist, and
     * an import keeps them, so from cluster version 9 such a copy's chunks are taken as empty.
     */
    boolean shouldCommit(Copy copy) {
        return commitsAnyStagedCopy
                ? isCommittedOrSaved(copy)
                : arrivals.isCommitted(copy) && streamChunks(refineRanges(copy)).anyMatch(currentChunks::get);
    }

    /** Returns whether this shard has staged a whole scan of {@code copy}, and the donor may have deleted those rows. */
    private boolean isCommittedOrSaved(Copy copy) {
        boolean isStaged = copy.state == CopyState.COPY_STATE_PREPARED
                || (copy.state == CopyState.COPY_STATE_COPYING && copy.cursor.getScanComplete());
        if (copy.outgoing || !isStaged) {
            return false;
        }
        IntStream chunks = streamChunks(refineRanges(copy));
        return commitsAnyStagedCopy
                ? chunks.allMatch(assignedChunks::get)
                : arrivals.isCommitted(copy) || chunks.anyMatch(assignedChunks::get);
    }

    /**
     * A copy that is not prepared lacks the donor's last changes, and only a sole voter commits one with a gap. It must precede the
     * split to the directive's chunk count.
     */
    void recordCommit(Copy copy) {
        if (copy.state != CopyState.COPY_STATE_PREPARED || state.copies.findGap(copy.getId()) != null) {
            refineRanges(copy).forEach(range -> incompleteChunks.set(range.getStart(), range.getEnd()));
        }
    }

    /** Gives up the chunks that the map assigns to others, and takes the missing and the outdated ones as empty. It must follow the split. */
    void alignOwnership(Consumer<Extent> discardRows) {
        BitSet surplusChunks = new BitSet();
        state.ownership.getOwnedRanges().forEach(range -> surplusChunks.set(range.getStart(), range.getEnd()));
        BitSet missingChunks = (BitSet) assignedChunks.clone();
        missingChunks.andNot(surplusChunks);
        missingChunks.or(arrivals.getOutdatedChunks());
        missingChunks.and(assignedChunks);
        surplusChunks.andNot(currentChunks);
        state.incompleteRanges.removeChunks(listRanges(surplusChunks));
        for (ChunkRange range : listRanges(surplusChunks)) {
            state.addByteCount(-state.samples.sumBytes(range.getStart(), range.getEnd()));
            state.ownership.getOwnedExtents(range.getStart(), range.getEnd()).forEach(discardRows);
            state.ownership.forgetChunks(range.getStart(), range.getEnd());
        }
        for (ChunkRange range : listRanges(missingChunks)) {
            state.ownership.assign(new Extent(
                    range.getStart(),
                    range.getEnd(),
                    state.shard,
                    state.rules.getStorageId(0),
                    correction.getMapVersion()));
        }
        if (!surplusChunks.isEmpty() || !missingChunks.isEmpty()) {
            state.commitCount++;
            state.mapVersion = Math.max(state.mapVersion, correction.getMapVersion());
        }
        incompleteChunks.or(missingChunks);
        incompleteChunks.and(assignedChunks);
        recordIncompleteChunks();
    }

    private void recordIncompleteChunks() {
        if (incompleteChunks.isEmpty()) {
            return;
        }
        PositionSet lost = PositionSet.createFromChunks(state.getSpace(), listRanges(incompleteChunks));
        if (state.incompleteRanges.isEnforced()) {
            state.incompleteRanges.recordLoss(lost);
        } else {
            // A second correction must not hide the losses of the first, which the operator may not have seen.
            state.incompleteRanges.replacePositions(
                    lost.addAll(state.incompleteRanges.getPositions(correction.getTimeUs()))
                            .limitRangeCount(IncompleteRanges.MAX_REPORTED_RANGE_COUNT),
                    correction.getTimeUs());
        }
        // No record tells an incremental backup of the rows that these chunks have lost.
        state.deleteRecords.dropVersionsBelow(state.getRowFormat().getVersion() + 1);
        LOG.warn(
                "shard={} has lost rows of the chunks that had just moved to it; import them from saved-rows/ or a backup: ranges={}",
                state.shard,
                Positions.formatRanges(lost.limitRangeCount(IncompleteRanges.MAX_REPORTED_RANGE_COUNT)
                        .bounds()));
    }

    private IntStream refineChunk(int chunk) {
        int splitFactor = chunkCount / state.getSpace().chunkCount();
        return IntStream.range(chunk * splitFactor, (chunk + 1) * splitFactor);
    }

    private static IntStream streamChunks(List<ChunkRange> ranges) {
        return ranges.stream().flatMapToInt(range -> IntStream.range(range.getStart(), range.getEnd()));
    }

    private List<ChunkRange> refineRanges(Copy copy) {
        return new ChunkSpace(chunkCount)
                .refineRanges(copy.ranges, state.getSpace().chunkCount());
    }

    private static List<ChunkRange> listRanges(BitSet chunks) {
        List<ChunkRange> ranges = new ArrayList<>();
        int start = chunks.nextSetBit(0);
        while (start >= 0) {
            int end = chunks.nextClearBit(start);
            ranges.add(ChunkSpace.createRange(start, end));
            start = chunks.nextSetBit(end);
        }
        return ranges;
    }
}
