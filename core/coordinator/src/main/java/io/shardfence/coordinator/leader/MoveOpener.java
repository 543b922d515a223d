package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActionResult;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.OpenMove;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Proposes OpenMove, and accounts for the slots, chunks and load of the proposals that are not yet applied. */
final class MoveOpener {
    private final LeaderContext context;
    private final Proposer proposer;
    private final ShardLoads loads;
    private final IntLinkedOpenHashSet proposedChunks = new IntLinkedOpenHashSet();
    private final Map<String, Integer> proposedSlotsByJob = new LinkedHashMap<>();
    private int proposedSlotCount;

    MoveOpener(LeaderContext context, Proposer proposer, ShardLoads loads) {
        this.context = context;
        this.proposer = proposer;
        this.loads = loads;
    }

    int getFreeSlotCount() {
        return context.state().getSettings().getMaxConcurrentMoves()
                - context.state().copies.getSlotCount()
                - proposedSlotCount;
    }

    int getSlotCount(String job) {
        return context.state().copies.getSlotCount(job) + proposedSlotsByJob.getOrDefault(job, 0);
    }

    boolean isChunkHeld(int chunk, int owner) {
        return proposedChunks.contains(chunk) || context.state().copies.isChunkHeld(chunk, owner);
    }

    /** Opens a move of one chunk for a drain {@code job}, or for the balancer if that is empty. Returns its size bound. */
    long openSingleMove(int chunk, int recipient, String job) {
        int donor = context.state().map.getOwner(chunk);
        OpenMove open = OpenMove.newBuilder()
                .setChunk(chunk)
                .setDonor(donor)
                .setRecipient(recipient)
                .setJob(job)
                .setByteCount(context.reports().getSizeBound(donor, chunk))
                .build();
        proposedChunks.add(chunk);
        loads.projectProposal(open, 1);
        proposeMove(open, 1, result -> {
            proposedChunks.remove(chunk);
            loads.projectProposal(open, -1);
        });
        return open.getByteCount();
    }

    void openReshardMove(Copy copy, Consumer<ActionResult> callback) {
        OpenMove open = OpenMove.newBuilder()
                .setCopyId(copy.getId())
                .setDonor(copy.getDonor())
                .setRecipient(copy.getRecipient())
                .setJob(copy.getJob())
                .build();
        proposeMove(open, copy.isCaughtUp() ? 0 : 1, callback);
    }

    private void proposeMove(OpenMove open, int slotCount, Consumer<ActionResult> callback) {
        countSlots(open.getJob(), slotCount);
        proposer.submitAction(CoordinatorAction.newBuilder().setOpenMove(open), result -> {
            countSlots(open.getJob(), -slotCount);
            callback.accept(result);
        });
    }

    private void countSlots(String job, int increment) {
        proposedSlotCount += increment;
        proposedSlotsByJob.merge(job, increment, Integer::sum);
        proposedSlotsByJob.remove(job, 0);
    }
}
