package io.shardfence.coordinator.state;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Receipt;
import java.util.function.Consumer;

/**
 * The safety rules of the coordinator. The simulator overrides one at a time to re-create the race that its comment
 * names. Every replica of a cluster must use the same rules.
 */
public class CoordinatorRules {
    public static final CoordinatorRules DEFAULT = new CoordinatorRules();

    /**
     * A stop aborts or awaits every move, and its hold blocks every move, whoever opened it. A move is inherited if an
     * earlier leader opened it. Races: stop-without-drain, stop-skips-jobs.
     */
    public boolean isCoveredByStop(boolean isJobMove, boolean isInherited) {
        return true;
    }

    /** A stop or abort waits for every committed move in the log. Race: memory-only-drain. */
    public boolean isAwaitedByDrain(boolean isInherited) {
        return true;
    }

    /** An abort ends its job however recently the term began. Race: abort-lost-at-step-up. */
    public boolean endsJobOnAbort(long termAgeUs) {
        return true;
    }

    /** A hold bars moves until a start releases it, whichever leader placed it. Race: volatile-stop. */
    public boolean isHoldInForce(boolean isInherited) {
        return true;
    }

    /** A commit needs receipts that were issued under its own term. Race: no-term-fence. */
    public boolean isCurrentReceipt(long receiptTerm, long commitTerm) {
        return receiptTerm == commitTerm;
    }

    /** Both receipts must name one state of the donor. A freeze position alone repeats after a rollback of the donor. */
    public final boolean isSameFreeze(Receipt donor, Receipt recipient) {
        return donor.getFreezePosition() == recipient.getFreezePosition()
                && donor.getChangeHash() == recipient.getChangeHash()
                && donor.getLastChange().equals(recipient.getLastChange());
    }

    /** A leader may have been deposed, so it answers no query from memory. Race: stale-leader-reply. */
    public void answerQuery(Runnable answer, Consumer<Runnable> afterQuorumRead) {
        afterQuorumRead.accept(answer);
    }

    /** A move closes, and stops blocking drains, when both shards have applied it. Race: ack-before-apply. */
    public boolean canCloseMove(boolean hasDonorApplied, boolean hasRecipientApplied) {
        return hasDonorApplied && hasRecipientApplied;
    }

    /** Any two such sets of witness shards share one. Races: stop-is-not-witnessed, leader-moves-before-witnesses. */
    public boolean isWitnessQuorum(int acceptedCount, int witnessCount) {
        return acceptedCount >= Groups.getQuorumSize(witnessCount);
    }

    /** An earlier leadership may have committed a move in an entry that this one has lost. Race: inherited-receipt-is-dropped. */
    public boolean keepsInheritedReceipts() {
        return true;
    }

    /** A command whose id is recorded changes nothing. Race: retry-runs-twice. */
    public boolean isReplayedWhenRecorded(Command command) {
        return true;
    }

    /**
     * No safety rule: the most tiny chunks that one move of the balancer or of a drain covers. A freeze blocks them all, so 250 moves cover at most
     * 1% of {@code chunkCount}. See journal/decisions/small-moves.md.
     */
    public int getMaxChunksPerMove(int chunkCount) {
        return Math.max(1, Math.min(8, chunkCount / 25_000));
    }

    /** No safety rule: a split may be proposed at any time, and the simulator does so. */
    public boolean exceedsSplitSize(long byteCount, int chunkCount, long splitChunkBytes) {
        return byteCount / chunkCount > splitChunkBytes;
    }

    /** Cluster time follows the leader's wall clock but always increases. Race: wall-clock-commit-time. */
    public long getNextClusterTimeUs(long previousTimeUs, long wallTimeUs) {
        return Math.max(previousTimeUs + 1, wallTimeUs);
    }
}
