package io.shardfence.protocol;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.DisputeState;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScrubProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ranges in which a shard's replicas have differed, as {@link ScrubProgress} lists them. */
public final class Disputes {
    public static final Comparator<RowCursor> CURSOR_ORDER = Comparator.comparing(
                    RowCursor::getPosition, Long::compareUnsigned)
            .thenComparing(RowCursor::getKey, ByteString.unsignedLexicographicalComparator());

    /** Every report of the shard carries the list. */
    public static final int MAX_COUNT = 32;

    /** Stands for a difference whose rows are not known. It is empty, so it is never listed, and only a pass can find them. */
    public static final Dispute UNKNOWN_RANGE =
            createRange(RowCursor.getDefaultInstance(), RowCursor.getDefaultInstance());

    private Disputes() {}

    /** A null {@code end} lies after the last position. */
    public static Dispute createRange(RowCursor from, @Nullable RowCursor end) {
        Dispute.Builder range = Dispute.newBuilder().setFrom(from);
        return (end == null ? range : range.setEnd(end)).build();
    }

    /** Returns the range of all rows between two positions, both inclusive. */
    public static Dispute createRange(long firstPosition, long lastPosition) {
        return createRange(
                RowCursor.newBuilder().setPosition(firstPosition).build(),
                lastPosition == -1
                        ? null
                        : RowCursor.newBuilder().setPosition(lastPosition + 1).build());
    }

    /** Returns whether an answer from the range would depend on which replica leads. */
    public static boolean blocksReads(Dispute dispute) {
        return dispute.getState() == DisputeState.DISPUTE_STATE_SUSPECTED || isUndecided(dispute);
    }

    public static boolean isUndecided(Dispute dispute) {
        return dispute.getState() == DisputeState.DISPUTE_STATE_UNDECIDED;
    }

    /** Returns the highest position at which {@code range}, which must not be empty, can have a row. */
    public static long getLastPosition(Dispute range) {
        RowCursor end = range.getEnd();
        return !range.hasEnd() ? -1 : end.getPosition() - (end.getKey().isEmpty() ? 1 : 0);
    }

    /** Returns the refusal for a read of {@code range}, or null if it may be served. */
    public static @Nullable ResultCode findRefusal(ScrubProgress progress, Dispute range) {
        return findRefusal(progress, range, Disputes::blocksReads);
    }

    /** As above, but {@code isBlocking} decides for each dispute that overlaps {@code range}. */
    public static @Nullable ResultCode findRefusal(
            ScrubProgress progress, Dispute range, Predicate<Dispute> isBlocking) {
        ResultCode refusal = null;
        for (Dispute dispute : progress.getDisputesList()) {
            if (isBeforeEnd(dispute.getFrom(), range)
                    && isBeforeEnd(range.getFrom(), dispute)
                    && isBlocking.test(dispute)) {
                if (isUndecided(dispute)) {
                    return ResultCode.RESULT_CODE_REPLICAS_DIFFER;
                }
                refusal = ResultCode.RESULT_CODE_COMPARING_REPLICAS;
            }
        }
        return refusal;
    }

    /** Explains a refusal from {@link #findRefusal}, or INCOMPLETE_RANGE, after the name of the shard. */
    public static String describeRefusal(ResultCode code) {
        if (code == ResultCode.RESULT_CODE_INCOMPLETE_RANGE) {
            return "has lost rows of a range, which `shardfence status` names; import them, and then run"
                    + " `shardfence repair accept-loss`";
        }
        return "has replicas that differ in these rows, "
                + (code == ResultCode.RESULT_CODE_REPLICAS_DIFFER
                        ? "and nothing shows which is right"
                        : "and is comparing them")
                + "; see `shardfence scrub status`";
    }

    /** Gives {@code range} the {@code state}, or removes it from the list if that is null. */
    public static void assignState(ScrubProgress.Builder progress, Dispute range, @Nullable DisputeState state) {
        List<Dispute> disputes = new ArrayList<>();
        for (Dispute old : progress.getDisputesList()) {
            if (CURSOR_ORDER.compare(old.getFrom(), range.getFrom()) < 0) {
                disputes.add(
                        isBeforeEnd(range.getFrom(), old)
                                ? old.toBuilder().setEnd(range.getFrom()).build()
                                : old);
            }
            if (range.hasEnd() && isBeforeEnd(range.getEnd(), old)) {
                disputes.add(
                        isBeforeEnd(old.getFrom(), range)
                                ? old.toBuilder().setFrom(range.getEnd()).build()
                                : old);
            }
        }
        if (state != null && isBeforeEnd(range.getFrom(), range)) {
            disputes.add(range.toBuilder().setState(state).build());
        }
        disputes.sort(Comparator.comparing(Dispute::getFrom, CURSOR_ORDER));
        if (disputes.size() > MAX_COUNT) {
            mergeClosestUndecided(disputes);
        }
        progress.clearDisputes().addAllDisputes(disputes);
    }

    /** The rows between the two become unreadable too, until a step finds them equal. */
    private static void mergeClosestUndecided(List<Dispute> disputes) {
        IntStream.range(1, disputes.size())
                .filter(index -> isUndecided(disputes.get(index - 1)) && isUndecided(disputes.get(index)))
                .boxed()
                .min(Comparator.comparing(
                        index -> disputes.get(index).getFrom().getPosition()
                                - disputes.get(index - 1).getEnd().getPosition(),
                        Long::compareUnsigned))
                .ifPresent(index -> {
                    Dispute first = disputes.remove(index - 1);
                    disputes.set(
                            index - 1,
                            disputes.get(index - 1).toBuilder()
                                    .setFrom(first.getFrom())
                                    .clearMapVersion()
                                    .build());
                });
    }

    private static boolean isBeforeEnd(RowCursor cursor, Dispute range) {
        return !range.hasEnd() || CURSOR_ORDER.compare(cursor, range.getEnd()) < 0;
    }
}
