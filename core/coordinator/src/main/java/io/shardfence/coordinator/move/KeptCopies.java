package io.shardfence.coordinator.move;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.Copy;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.DropCopy;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Resumes the copies that outlived a stop or a pause, and drops those beyond the budget. See journal/decisions/kept-copies.md. */
public final class KeptCopies {
    /** Staged rows take disk space on each replica of the recipient. */
    private static final long MAX_BYTES_PER_RECIPIENT = 4L << 30;
    /** The donor tracks changed keys for as long as a copy is kept, and the reason for the move may have passed. */
    private static final long MAX_AGE_US = 3_600_000_000L;

    private static final long CHECK_INTERVAL_MS = 1_000;

    private final LeaderContext context;
    private final Proposer proposer;
    private final MoveOpener opener;
    /** The copies for which an OpenMove or a DropCopy is proposed. */
    private final LongLinkedOpenHashSet proposedCopyIds = new LongLinkedOpenHashSet();

    private long nextCheckMs = Long.MIN_VALUE;

    public KeptCopies(LeaderContext context, Proposer proposer, MoveOpener opener) {
        this.context = context;
        this.proposer = proposer;
        this.opener = opener;
    }

    /**
     * Opens moves on the kept copies of {@code job}, oldest first. It does not wait for their shards: a move whose shard
     * stays silent stalls, and that ends its copy.
     */
    public void resumeCopies(String job, BooleanSupplier hasFreeSlot) {
        for (Copy copy : context.state().copies.getKeptCopies()) {
            if (!hasFreeSlot.getAsBoolean()) {
                return;
            }
            boolean isAvoided = job.isEmpty() && opener.getRecipientHealth().isAvoided(copy.getRecipient());
            if (copy.getJob().equals(job) && !isAvoided && proposedCopyIds.add(copy.getId())) {
                opener.openExistingCopy(copy, result -> proposedCopyIds.remove(copy.getId()));
            }
        }
    }

    public void enforceBudget(Function<Copy, TrackedCopy> getTracked) {
        if (context.getNowMs() < nextCheckMs) {
            return;
        }
        nextCheckMs = context.getNowMs() + CHECK_INTERVAL_MS;
        Int2LongLinkedOpenHashMap bytesByRecipient = new Int2LongLinkedOpenHashMap();
        for (Copy copy : context.state().copies.getKeptCopies()) {
            long stagedBytes = getTracked.apply(copy).copiedByteCount;
            boolean isWithinBudget = context.getNowUs() - copy.getKeptTimeUs() < MAX_AGE_US
                    && bytesByRecipient.get(copy.getRecipient()) + stagedBytes <= MAX_BYTES_PER_RECIPIENT;
            if (isWithinBudget) {
                bytesByRecipient.addTo(copy.getRecipient(), stagedBytes);
            } else if (proposedCopyIds.add(copy.getId())) {
                proposer.submitAction(
                        CoordinatorAction.newBuilder()
                                .setDropCopy(DropCopy.newBuilder().setCopyId(copy.getId())),
                        result -> proposedCopyIds.remove(copy.getId()));
            }
        }
    }
}
