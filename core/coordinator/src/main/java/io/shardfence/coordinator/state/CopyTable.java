package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The copies and their indexes. Every change of a copy passes through {@link #update}, which keeps those exact. */
public final class CopyTable {
    private final StateContext context;
    private final DecisionHistory decisions;
    private final Long2ObjectLinkedOpenHashMap<Copy> copies = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Copy> openMoves = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Copy> committedMoves = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectSortedMap<Copy> keptCopies = new Long2ObjectRBTreeMap<>();
    private final IntLinkedOpenHashSet singleChunks = new IntLinkedOpenHashSet();
    private final Int2ObjectLinkedOpenHashMap<Set<Copy>> committedByRecipient = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<String, Set<Copy>> copiesByJob = new LinkedHashMap<>();
    private final Map<String, Integer> slotCountsByJob = new LinkedHashMap<>();
    /** By shard. It is not checkpointed, because without it a new leader only acts up to a second later. */
    private final Int2LongLinkedOpenHashMap cancellationTimesUs = new Int2LongLinkedOpenHashMap();

    private int slotCount;
    private int balancerCopyCount;
    private long lastCopyId;

    CopyTable(StateContext context, DecisionHistory decisions, CoordinatorCheckpoint checkpoint) {
        this.decisions = decisions;
        this.context = context;
        lastCopyId = checkpoint.getLastCopyId();
        checkpoint.getCopiesList().forEach(record -> add(Copy.fromRecord(record)));
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.setLastCopyId(lastCopyId);
        copies.values().forEach(copy -> checkpoint.addCopies(copy.toRecord()));
    }

    public Collection<Copy> getAll() {
        return Collections.unmodifiableCollection(copies.values());
    }

    public Collection<Copy> getJobCopies(String job) {
        return Collections.unmodifiableCollection(copiesByJob.getOrDefault(job, Collections.emptySet()));
    }

    boolean hasCommittedMove() {
        return !committedMoves.isEmpty();
    }

    public boolean hasBalancerCopy() {
        return balancerCopyCount > 0;
    }

    /** Returns the kept copies, oldest first. */
    public Collection<Copy> getKeptCopies() {
        return Collections.unmodifiableCollection(keptCopies.values());
    }

    /** Returns the number of undecided moves that hold a slot. */
    public int getSlotCount() {
        return slotCount;
    }

    public int getSlotCount(String job) {
        return slotCountsByJob.getOrDefault(job, 0);
    }

    /** Returns the cluster time at which a copy of {@code shard} last ended without a commit, or 0 if this process has applied none. */
    public long getCancellationTimeUs(int shard) {
        return cancellationTimesUs.get(shard);
    }

    public @Nullable Copy findCommittedMove(long moveId) {
        return committedMoves.get(moveId);
    }

    /** Returns whether an unclosed move or a kept copy may hold {@code chunk}, which {@code owner} owns. */
    public boolean isChunkHeld(int chunk, int owner) {
        return singleChunks.contains(chunk) || isArriving(owner, chunk, chunk + 1);
    }

    /** Returns whether a committed, unclosed move may have brought {@code shard} a chunk of the given span. */
    public boolean isArriving(int shard, int start, int end) {
        Set<Copy> arriving = committedByRecipient.get(shard);
        if (arriving != null) {
            for (Copy copy : arriving) {
                if (copy.overlapsRange(start, end)) {
                    return true;
                }
            }
        }
        return false;
    }

    @Nullable
    Copy findCopy(long copyId) {
        return copies.get(copyId);
    }

    @Nullable
    Copy findOpenMove(long moveId) {
        return openMoves.get(moveId);
    }

    List<Copy> selectOpenMoves(Predicate<Copy> filter) {
        return selectMoves(openMoves.values(), filter);
    }

    List<Copy> selectCommittedMoves(Predicate<Copy> filter) {
        return selectMoves(committedMoves.values(), filter);
    }

    /** Sorts by move id, because the order of an index differs on a replica that restored it from a checkpoint. */
    private static List<Copy> selectMoves(Collection<Copy> moves, Predicate<Copy> filter) {
        return moves.stream()
                .filter(filter)
                .sorted(Comparator.comparingLong(Copy::getMoveId))
                .toList();
    }

    long allocateCopyId() {
        return ++lastCopyId;
    }

    void add(Copy copy) {
        copies.put(copy.getId(), copy);
        balancerCopyCount += copy.getJob().isEmpty() ? 1 : 0;
        if (!copy.isReshard()) {
            IntStream.range(copy.getStartChunk(), copy.getEndChunk()).forEach(singleChunks::add);
        }
        if (!copy.getJob().isEmpty()) {
            copiesByJob
                    .computeIfAbsent(copy.getJob(), job -> new LinkedHashSet<>())
                    .add(copy);
        }
        indexMove(copy);
        context.listener.onCopyAdded(copy);
    }

    void update(Copy copy, Runnable change) {
        // Every change of a copy opens, advances or ends its move.
        decisions.recordDecision();
        unindexMove(copy);
        change.run();
        indexMove(copy);
        context.listener.onCopyChanged(copy);
    }

    void remove(Copy copy) {
        if (copy.moveId != 0) {
            decisions.recordDecision();
        }
        if (copy.started && !copy.isCommitted()) {
            cancellationTimesUs.put(copy.getDonor(), context.timeUs);
            cancellationTimesUs.put(copy.getRecipient(), context.timeUs);
        }
        unindexMove(copy);
        copies.remove(copy.getId());
        balancerCopyCount -= copy.getJob().isEmpty() ? 1 : 0;
        if (!copy.isReshard()) {
            IntStream.range(copy.getStartChunk(), copy.getEndChunk()).forEach(singleChunks::remove);
        }
        Set<Copy> siblings = copiesByJob.get(copy.getJob());
        if (siblings != null && siblings.remove(copy) && siblings.isEmpty()) {
            copiesByJob.remove(copy.getJob());
            slotCountsByJob.remove(copy.getJob());
        }
        context.listener.onCopyRemoved(copy);
    }

    private void indexMove(Copy copy) {
        if (copy.isOpen()) {
            openMoves.put(copy.moveId, copy);
        } else if (copy.isCommitted()) {
            committedMoves.put(copy.moveId, copy);
            committedByRecipient
                    .computeIfAbsent(copy.getRecipient(), shard -> new LinkedHashSet<>())
                    .add(copy);
        } else if (copy.isKept()) {
            keptCopies.put(copy.getId(), copy);
        }
        countSlot(copy, 1);
    }

    private void unindexMove(Copy copy) {
        if (copy.isOpen()) {
            openMoves.remove(copy.moveId);
        } else if (copy.isCommitted()) {
            committedMoves.remove(copy.moveId);
            committedByRecipient.get(copy.getRecipient()).remove(copy);
        } else {
            keptCopies.remove(copy.getId());
        }
        countSlot(copy, -1);
    }

    private void countSlot(Copy copy, int increment) {
        if (copy.holdsSlot()) {
            slotCount += increment;
            slotCountsByJob.merge(copy.getJob(), increment, Integer::sum);
        }
    }
}
