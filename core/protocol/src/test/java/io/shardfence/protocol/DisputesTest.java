package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.DisputeState;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ScrubProgress;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DisputesTest {
    private static final int POSITION_COUNT = 40;

    @Test
    void refusalsFollowTheLastStateAssignedToEachPosition() {
        Random random = new Random(1);
        ScrubProgress.Builder progress = ScrubProgress.newBuilder();
        List<DisputeState> states = Arrays.asList(
                null,
                DisputeState.DISPUTE_STATE_SUSPECTED,
                DisputeState.DISPUTE_STATE_UNDECIDED,
                DisputeState.DISPUTE_STATE_REPAIRING);
        List<ResultCode> refusals = Arrays.asList(
                null, ResultCode.RESULT_CODE_COMPARING_REPLICAS, ResultCode.RESULT_CODE_REPLICAS_DIFFER, null);
        ResultCode[] expected = new ResultCode[POSITION_COUNT];
        for (int round = 0; round < 2_000; round++) {
            int first = random.nextInt(POSITION_COUNT);
            int last = random.nextInt(first, POSITION_COUNT);
            int choice = random.nextInt(states.size());

            Disputes.assignState(
                    progress, Disputes.createRange(first, last == POSITION_COUNT - 1 ? -1 : last), states.get(choice));

            Arrays.fill(expected, first, last + 1, refusals.get(choice));
            for (int position = 0; position < POSITION_COUNT; position++) {
                assertThat(findRefusal(progress, position)).isEqualTo(expected[position]);
            }
        }
    }

    @Test
    void listStaysBoundedAndForgetsNoUndecidedRow() {
        ScrubProgress.Builder progress = ScrubProgress.newBuilder();
        for (long index = 0; index < 100; index++) {
            Disputes.assignState(
                    progress, Disputes.createRange(index * index, index * index), DisputeState.DISPUTE_STATE_UNDECIDED);
        }

        assertThat(progress.getDisputesCount()).isEqualTo(Disputes.MAX_COUNT);
        assertThat(LongStream.range(0, 100)).allMatch(index -> findRefusal(progress, index * index) != null);
        assertThat(findRefusal(progress, 99 * 99 - 1)).isNull();
    }

    private static ResultCode findRefusal(ScrubProgress.Builder progress, long position) {
        return Disputes.findRefusal(progress.build(), Disputes.createRange(position, position));
    }
}
