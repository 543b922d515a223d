package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.CopyRecord;
import org.junit.jupiter.api.Test;

class CutoverTest {
    private final CoordinatorCluster cluster = new CoordinatorCluster(2, 0);

    @Test
    void newLeaderFinishesInheritedFrozenMove() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.crashCoordinator(cluster.findLeader());
        cluster.shards.prepares = true;
        cluster.waitUntil(() -> cluster.getView().getMapVersion() == 1);
        assertThat(cluster.getMoveIds()).containsExactly(1L);
        cluster.waitUntil(() -> cluster.shards.getChunkCount(1) == 1
                && cluster.shards.getList(0).getCopiesCount() == 0);
    }

    @Test
    void stallAgeSurvivesShortTerms() {
        cluster.shards.catchesUp = false;
        cluster.releaseInitialHold();
        changeLeaders(3);
        assertThat(cluster.getMoveIds()).containsExactly(1L);
        changeLeaders(2);
        assertThat(cluster.getMoveIds()).containsExactly(2L);
    }

    @Test
    void throttledMoveIsNotStalled() {
        cluster.shards.catchesUp = false;
        cluster.shards.awaitsCredit = true;
        cluster.releaseInitialHold();
        changeLeaders(10);
        assertThat(cluster.getMoveIds()).containsExactly(1L);
    }

    @Test
    void freezeThatNeverPreparesIsAborted() {
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        changeLeaders(3);
        assertThat(cluster.shards.getFrozenMoves(0)).doesNotContain(1L);
        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    @Test
    void slowLogDelaysTheAbortOfAFreezeByCommitsInsteadOfMultiplyingItsTimeout() {
        long syncDelayMs = 3_000;
        cluster.shards.prepares = false;
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> cluster.shards.getFrozenMoves(0).contains(1L));
        cluster.setSyncDelayMs(syncDelayMs);

        // The timeout, then the increment in progress, the last increment and the abort.
        cluster.scheduler.runFor(5_000 + 3 * syncDelayMs);
        assertThat(cluster.shards.getFrozenMoves(0)).doesNotContain(1L);
    }

    @Test
    void mismatchRestartsCopyUnderNewId() {
        cluster.shards.mismatchedCopies.add(1L);
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> cluster.getView().getMapVersion() == 1);
        assertThat(cluster.getView().getCopies())
                .extracting(CopyRecord::getCopyId)
                .containsExactly(2L);
    }

    @Test
    void emptyListIsResentUntilAcknowledged() {
        long term = cluster.shards.getList(1).getTerm();
        FakeNetwork.MessageFilter dropDirectives = (sender, receiver, lane, message) -> !message.hasDirective();
        cluster.network.addFilter(dropDirectives);
        changeLeaders(1);
        assertThat(cluster.shards.getList(1).getTerm()).isEqualTo(term);
        cluster.network.removeFilter(dropDirectives);
        cluster.waitUntil(() -> cluster.shards.getList(1).getTerm() > term);
    }

    @Test
    void receiptsOfAnAbortedMoveDoNotCommitTheNextMoveOfItsCopy() {
        CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpecWithLastWitness(2, 0, 0));
        cluster.shards.prepares = false;
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", 1));
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.network.addFilter((sender, receiver, lane, message) ->
                !message.hasDirective() || message.getDirective().getShard() == 2);
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.waitUntil(() -> cluster.getMoveIds().contains(2L));

        // Both shards now report receipts for move 1.
        cluster.shards.prepares = true;
        cluster.scheduler.runFor(2_000);

        assertThat(cluster.getView().getMapVersion()).isZero();
    }

    private void changeLeaders(int termCount) {
        for (int term = 0; term < termCount; term++) {
            cluster.stepDown();
            cluster.scheduler.runFor(3_000);
        }
    }
}
