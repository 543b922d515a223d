package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of 200 donors gives its chunk to shard 200. */
class CutoverFanOutTest {
    private static final int DONOR_COUNT = 200;

    private final CoordinatorCluster cluster = new CoordinatorCluster(IntStream.rangeClosed(0, DONOR_COUNT)
            .map(shard -> shard < DONOR_COUNT ? 1 : 0)
            .toArray());
    private final List<SentList> lists = new ArrayList<>();

    private record SentList(long timeUs, Directive directive) {}

    CutoverFanOutTest() {
        cluster.network.addFilter((sender, receiver, lane, message) -> !message.hasDirective()
                || lists.add(new SentList(cluster.scheduler.getNowUs(), message.getDirective())));
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", DONOR_COUNT));
        cluster.releaseInitialHold();
        cluster.waitUntilCommitted("job");
        cluster.scheduler.runFor(100);
    }

    @Test
    void allFreezesAreSentInOneTurn() {
        assertThat(findFirstTimesUs(MovePhase.MOVE_PHASE_FREEZE).values())
                .hasSize(DONOR_COUNT)
                .containsOnly(findFirstTimesUs(MovePhase.MOVE_PHASE_FREEZE).get(0));
    }

    @Test
    void allCommitsAreSentInOneTurn() {
        assertThat(findFirstTimesUs(MovePhase.MOVE_PHASE_COMMITTED).values())
                .hasSize(DONOR_COUNT + 1)
                .containsOnly(findFirstTimesUs(MovePhase.MOVE_PHASE_COMMITTED).get(0));
    }

    @Test
    void recipientLearnsThatItsCopiesCommitTogether() {
        assertThat(lists.stream()
                        .filter(sent -> sent.directive().getShard() == DONOR_COUNT)
                        .flatMap(sent -> sent.directive().getCopiesList().stream())
                        .map(CopyDirective::getCutoverGroup)
                        .distinct())
                .singleElement()
                .isNotEqualTo(0);
    }

    /** Returns when each shard was first sent a copy in {@code phase}. */
    private Map<Integer, Long> findFirstTimesUs(MovePhase phase) {
        Map<Integer, Long> timesUs = new TreeMap<>();
        for (SentList sent : lists) {
            if (sent.directive().getCopiesList().stream().anyMatch(copy -> copy.getPhase() == phase)) {
                timesUs.putIfAbsent(sent.directive().getShard(), sent.timeUs());
            }
        }
        return timesUs;
    }
}
