package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.ActionResult;
import io.shardfence.coordinator.state.ChunkMap;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.OpenMove;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Proposes OpenMove, and accounts for the slots, chunks and load that the applied state does not show. */
public final class MoveOpener {
    /**
     * These hold whatever {@code max_concurrent_moves} says. A server sends a few copies at a time, so further moves would
     * only queue, and each lengthens every list, report and stop.
     */
    private static final int MAX_SLOT_COUNT = 4096;

    private static final int MAX_MOVES_PER_SHARD = 256;

    /** Chunks share a move up to this size, at which their rows begin to cost more than the move's log entries. */
    private static final long MAX_SHARED_MOVE_BYTES = ShardLoads.CHUNK_COST_BYTES;

    private final LeaderContext context;
    private final Proposer proposer;
    private final ShardLoads loads;
    private final RecipientHealth recipientHealth;
    private final PinnedChunks pinnedChunks;
    private final IntLinkedOpenHashSet proposedChunks = new IntLinkedOpenHashSet();
    private final Map<String, Integer> unloggedSlotsByJob = new LinkedHashMap<>();
    private int unloggedSlotCount;
    private int catchUpCount;
    private int committingSlotCount;
    /** These run when the latest proposed commit has been applied, and so all earlier ones too. */
    private List<Runnable> tasksAfterLastCommit = new ArrayList<>();

    public MoveOpener(LeaderContext context, Proposer proposer, ShardLoads loads) {
        this.context = context;
        this.proposer = proposer;
        this.loads = loads;
        recipientHealth = new RecipientHealth(context);
        pinnedChunks = new PinnedChunks(context);
    }

    public PinnedChunks getPinnedChunks() {
        return pinnedChunks;
    }

    public RecipientHealth getRecipientHealth() {
        return recipientHealth;
    }

    public int getMaxSlotCount() {
        return Math.min(MAX_SLOT_COUNT, context.state().getSettings().getMaxConcurrentMoves());
    }

    public int getFreeSlotCount() {
        return getMaxSlotCount() - context.state().copies.getSlotCount() - unloggedSlotCount + committingSlotCount;
    }

    public int getSlotCount(String job) {
        return context.state().copies.getSlotCount(job) + unloggedSlotsByJob.getOrDefault(job, 0);
    }

    /** Returns the number of open moves that hold a slot. A catch-up may already have the slot of a proposed commit. */
    public int getMovesInFlight() {
        return context.state().getMovesInFlight() + Math.max(0, catchUpCount - committingSlotCount);
    }

    /** Returns whether a new copy of one chunk may have {@code shard} as its donor or recipient. */
    public boolean canAddCopy(int shard) {
        return loads.getSingleMoveCount(shard) < MAX_MOVES_PER_SHARD && context.isResponsive(shard);
    }

    /** Takes or releases the slot with which a reshard's scanned copy sends its changes. */
    public void setCatchingUp(TrackedCopy tracked, boolean catchingUp) {
        if (tracked.catchingUp != catchingUp) {
            tracked.catchingUp = catchingUp;
            // The wait for the slot was no stall.
            tracked.lastProgressMs = catchingUp ? context.getNowMs() : tracked.lastProgressMs;
            catchUpCount += catchingUp ? 1 : -1;
            countSlots(tracked.copy.getJob(), catchingUp ? 1 : -1);
        }
    }

    public boolean isChunkHeld(int chunk, int owner) {
        return proposedChunks.contains(chunk) || context.state().copies.isChunkHeld(chunk, owner);
    }

    /** Returns how many chunks of {@code chunkBytes} each one move may cover. */
    public int getMaxChunksPerMove(long chunkBytes) {
        int maxCount = context.rules()
                .getMaxChunksPerMove(context.state().map.getSpace().chunkCount());
        return (int) Math.max(1, Math.min(maxCount, MAX_SHARED_MOVE_BYTES / Math.max(1, chunkBytes)));
    }

    /**
     * Returns the end (exclusive) of a move that begins at {@code start}. It covers the following tiny chunks of the same owner
     * while they are not held, satisfy {@code isMovable}, and add at most {@code maxAddedLoad} to the fixed cost of the first.
     */
    public int findMoveEnd(int start, long maxAddedLoad, IntPredicate isMovable) {
        ChunkMap map = context.state().map;
        int donor = map.getOwner(start);
        int maxEnd = Math.min(map.getSpace().chunkCount(), start + getMaxChunksPerMove(0));
        long byteCount = context.reports().getSizeBound(donor, start);
        int end = start + 1;
        for (; end < maxEnd && map.getOwner(end) == donor && !isChunkHeld(end, donor) && isMovable.test(end); end++) {
            byteCount += context.reports().getSizeBound(donor, end);
            long addedLoad = byteCount + (end - start) * ShardLoads.CHUNK_COST_BYTES;
            if (byteCount > MAX_SHARED_MOVE_BYTES || addedLoad > maxAddedLoad) {
                break;
            }
        }
        return end;
    }

    /**
     * Opens a move of one owner's chunks from {@code start} to {@code end} (exclusive), for a drain {@code job} or, if that is empty,
     * for the balancer. They take one slot. Returns their size bound.
     */
    public long openMove(int start, int end, int recipient, String job) {
        int donor = context.state().map.getOwner(start);
        OpenMove open = OpenMove.newBuilder()
                .setChunk(start)
                .setExtraChunkCount(end - start - 1)
                .setChunkCount(context.state().getTopology().getChunkCount())
                .setDonor(donor)
                .setRecipient(recipient)
                .setJob(job)
                .setKeepsCopy(true)
                .setByteCount(IntStream.range(start, end)
                        .mapToLong(chunk -> context.reports().getSizeBound(donor, chunk))
                        .sum())
                .build();
        IntStream.range(start, end).forEach(proposedChunks::add);
        loads.projectProposal(open, 1);
        proposeMove(open, 1, result -> {
            IntStream.range(start, end).forEach(proposedChunks::remove);
            loads.projectProposal(open, -1);
        });
        return open.getByteCount();
    }

    public void openExistingCopy(Copy copy, Consumer<ActionResult> callback) {
        OpenMove open = OpenMove.newBuilder()
                .setCopyId(copy.getId())
                .setDonor(copy.getDonor())
                .setRecipient(copy.getRecipient())
                .setJob(copy.getJob())
                .build();
        loads.countKeptCopy(copy, -1);
        proposeMove(open, copy.isScanned() ? 0 : 1, result -> {
            loads.countKeptCopy(copy, 1);
            callback.accept(result);
        });
    }

    /** Counts the move's slot as free at once, so that its successor opens in the same log entry. */
    void commitMove(TrackedCopy tracked) {
        int slotCount = tracked.copy.holdsSlot() ? 1 : 0;
        committingSlotCount += slotCount;
        List<Runnable> tasks = new ArrayList<>();
        tasksAfterLastCommit = tasks;
        proposer.submitAction(CoordinatorAction.newBuilder().setCommitMove(tracked.createCommit()), result -> {
            committingSlotCount -= slotCount;
            tasks.forEach(Runnable::run);
        });
    }

    /** Runs {@code task} once the proposed commits, whose slots already count as free, have been applied. */
    public void runAfterProposedCommits(Runnable task) {
        if (committingSlotCount == 0) {
            task.run();
        } else {
            tasksAfterLastCommit.add(task);
        }
    }

    private void proposeMove(OpenMove open, int slotCount, Consumer<ActionResult> callback) {
        countSlots(open.getJob(), slotCount);
        proposer.submitAction(CoordinatorAction.newBuilder().setOpenMove(open), result -> {
            countSlots(open.getJob(), -slotCount);
            callback.accept(result);
        });
    }

    private void countSlots(String job, int increment) {
        unloggedSlotCount += increment;
        unloggedSlotsByJob.merge(job, increment, Integer::sum);
        unloggedSlotsByJob.remove(job, 0);
    }
}
