package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first half of the shards has all chunks. The last shard is the only witness. */
class DirectivePriorityTest {
    private static final int SHARD_COUNT = 120;
    private static final int WITNESS_SHARD = SHARD_COUNT - 1;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpecWithLastWitness(IntStream.range(0, SHARD_COUNT)
                    .map(shard -> shard < SHARD_COUNT / 2 ? 4 : 0)
                    .toArray()));
    private final List<SentList> sentLists = new ArrayList<>();

    private record SentList(int shard, int server) {}

    @Test
    void stopIsAnsweredBeforeTheListsOfTheMovesThatItAborts() {
        cluster.shards.catchesUp = false;
        openMoves();
        recordLists();
        List<SentList> listsBeforeReply = new ArrayList<>();
        cluster.network.addFilter((sender, receiver, lane, message) -> {
            if (message.hasAdminReply() && listsBeforeReply.isEmpty()) {
                listsBeforeReply.addAll(sentLists);
            }
            return true;
        });

        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.scheduler.runFor(20);

        assertThat(listsBeforeReply).extracting(SentList::shard).containsExactly(WITNESS_SHARD);
        assertThat(countDonorsWithMove()).isZero();
    }

    @Test
    void blockedStopDelaysTheOtherListsOnlyBriefly() {
        cluster.shards.catchesUp = false;
        openMoves();

        sendBlockedStop();
        cluster.scheduler.runFor(150);

        assertThat(countDonorsWithMove()).isZero();
    }

    @Test
    void blockedStopDoesNotDelayTheEndOfFreezes() {
        cluster.shards.prepares = false;
        openMoves();
        assertThat(cluster.shards.getFrozenMoves(0)).isNotEmpty();

        sendBlockedStop();
        cluster.scheduler.runFor(30);

        assertThat(IntStream.range(0, SHARD_COUNT))
                .allMatch(shard -> cluster.shards.getFrozenMoves(shard).isEmpty());
    }

    @Test
    void newLeaderSendsTheListsOfEachServerTogether() {
        cluster.scheduler.runFor(1_000);
        recordLists();

        cluster.stepDown();
        cluster.scheduler.runFor(50);

        assertThat(sentLists).hasSize(SHARD_COUNT);
        long serverChangeCount = IntStream.range(1, SHARD_COUNT)
                .filter(index -> sentLists.get(index).server()
                        != sentLists.get(index - 1).server())
                .count();
        assertThat(serverChangeCount).isLessThanOrEqualTo(3);
    }

    private void openMoves() {
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);
        assertThat(countDonorsWithMove()).isEqualTo(SHARD_COUNT / 2);
    }

    private void sendBlockedStop() {
        cluster.shards.silentShards.add(WITNESS_SHARD);
        cluster.sendRequest(cluster.findLeader(), AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
    }

    private void recordLists() {
        cluster.network.addFilter((sender, receiver, lane, message) -> !message.hasDirective()
                || sentLists.add(new SentList(message.getDirective().getShard(), receiver)));
    }

    private long countDonorsWithMove() {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard ->
                        cluster.shards.getOutgoingCopies(shard).stream().anyMatch(copy -> copy.getMoveId() != 0))
                .count();
    }
}
