package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.CommitMove;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OpenMove;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.PlacementRule;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitActionsTest {
    private final StateScript script = new StateScript(2, 2, 0);

    @Test
    void splitKeepsOwnersRulesAndHistoryAcrossARestart() {
        script.runCommand(Commands.createReshard("job", "25%..50%", 2));
        List<CommitMove> moves = script.openJobMoves("job");
        script.commitJob("job", moves);
        script.closeMove(moves.get(0).getMoveId());
        List<PlacementRule> rules = script.state.placementRules.describeRules();
        HistoryReply history = script.state.history.listChanges(0, "", 10);

        assertThat(script.splitChunks(4)).isTrue();
        assertThat(script.state.placementRules.describeRules()).isEqualTo(rules);
        script.restoreFromCheckpoint();

        assertThat(script.getOwners()).containsExactly(0, 0, 2, 2, 1, 1, 1, 1);
        assertThat(script.state.getMapVersion()).isOne();
        assertThat(script.state.placementRules.describeRules()).isEqualTo(rules);
        assertThat(script.state.history.listChanges(0, "", 10)).isEqualTo(history);
    }

    /** Pages are stored before, between and after the splits, and some are still unsaved at a split. */
    @Test
    void mapEqualsAnArrayAcrossMovesSplitsAndRestarts() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            StateScript large = new StateScript(700, 900, 0);
            int[] expected =
                    IntStream.range(0, 1_600).map(chunk -> chunk < 700 ? 0 : 1).toArray();
            for (int step = 1; step < 40; step++) {
                if (step % 10 == 0 || step == 21) {
                    assertThat(large.splitChunks(expected.length)).isTrue();
                    int[] parents = expected;
                    expected = IntStream.range(0, 2 * parents.length)
                            .map(chunk -> parents[chunk / 2])
                            .toArray();
                } else {
                    int chunk = random.nextBoolean() ? expected.length - 1 : random.nextInt(expected.length);
                    expected[chunk] = (expected[chunk] + 1) % 3;
                    long moveId = large.openMove(chunk, expected[chunk], "");
                    large.commitMove(moveId);
                    large.closeMove(moveId);
                }
                if (random.nextInt(4) == 0) {
                    large.restoreFromCheckpoint();
                }
            }
            assertOwners(large.state.map, expected);
            large.restoreFromCheckpoint();
            assertOwners(large.state.map, expected);
        }
    }

    /** A bitmap has a container for each 65,536 chunks. Runs begin and end at their edges, and two splits may be pending. */
    @Test
    void lazySplitKeepsRunsAtTheEdgesOfBitmapContainers() {
        int containerChunkCount = 1 << 16;
        for (int seed = 0; seed < 4; seed++) {
            Random random = new Random(seed);
            int firstCount = containerChunkCount + seed % 3 - 1;
            StateScript large = new StateScript(firstCount, 3 * containerChunkCount - firstCount, 0);
            int[] parents = IntStream.range(0, 3 * containerChunkCount)
                    .map(chunk -> chunk < firstCount ? 0 : 1)
                    .toArray();
            for (int step = 0; step < 8 * seed; step++) {
                int edge = containerChunkCount / 2 * random.nextInt(7);
                int chunk = Math.floorMod(edge + random.nextInt(4) - 2, parents.length);
                parents[chunk] = (parents[chunk] + 1) % 3;
                long moveId = large.openMove(chunk, parents[chunk], "");
                large.commitMove(moveId);
                large.closeMove(moveId);
            }
            int splitCount = 1 + seed % 2;
            for (int index = 0; index < splitCount; index++) {
                assertThat(large.splitChunks(parents.length << index)).isTrue();
            }
            int[] expected = IntStream.range(0, parents.length << splitCount)
                    .map(chunk -> parents[chunk >> splitCount])
                    .toArray();
            assertOwners(large.state.map, expected);
            large.restoreFromCheckpoint();
            assertOwners(large.state.map, expected);
        }
    }

    private static void assertOwners(ChunkMap map, int[] expected) {
        assertThat(IntStream.range(0, expected.length).map(map::getOwner).toArray())
                .isEqualTo(expected);
        IntStream.range(0, 3)
                .forEach(shard -> assertThat(IntStream.range(0, map.getChunkCount(shard))
                                .map(rank -> map.selectChunk(shard, rank))
                                .toArray())
                        .isEqualTo(IntStream.range(0, expected.length)
                                .filter(chunk -> expected[chunk] == shard)
                                .toArray()));
    }

    @Test
    void historyNamesTheHalfThatMoved() {
        script.splitChunks(4);
        script.commitMove(script.openMove(1, 2, ""));
        script.restoreFromCheckpoint();

        assertThat(script.state.history.listChanges(0, "", 10).getChanges(0))
                .extracting(OwnershipChange::getStart, OwnershipChange::getEnd)
                .containsExactly(1L << 61, (1L << 62) - 1);
    }

    @Test
    void repeatedProposalSplitsOnce() {
        assertThat(script.splitChunks(4)).isTrue();
        assertThat(script.splitChunks(4)).isFalse();
    }

    @Test
    void holdReshardRestoreAndUnclosedCommitEachBarASplit() {
        script.runCommand(Commands.createRestoreBegin("restore", "backup", 0));
        assertThat(script.splitChunks(4)).isFalse();
        script.runCommand(Commands.createRestoreFinish("finish", 1));

        script.runCommand(Commands.createStop("stop"));
        assertThat(script.splitChunks(4)).isFalse();
        script.runCommand(Commands.createStartByStopId("start", "stop"));

        script.runCommand(Commands.createReshard("job", "0%..25%", 2));
        assertThat(script.splitChunks(4)).isFalse();
        script.runCommand(Commands.createAbort("abort", "job"));

        long moveId = script.openMove(0, 2, "");
        script.commitMove(moveId);
        assertThat(script.splitChunks(4)).isFalse();
        script.closeMove(moveId);

        assertThat(script.splitChunks(4)).isTrue();
    }

    @Test
    void noMoveKeptCopyOrProposalOutlivesASplit() {
        script.openMove(0, 2, "");
        script.runCommand(Commands.createStop("stop"));
        script.runCommand(Commands.createStartByStopId("start", "stop"));
        long moveId = script.openMove(1, 2, "");
        assertThat(script.state.getCopies()).hasSize(2);

        script.splitChunks(4);

        assertThat(script.state.getCopies()).isEmpty();
        assertThat(script.commitMove(moveId)).isFalse();
        OpenMove.Builder open = OpenMove.newBuilder().setChunk(1).setRecipient(2);
        assertThat(script.applyAction(CoordinatorAction.newBuilder().setOpenMove(open.setChunkCount(4)))
                        .accepted())
                .isFalse();
        assertThat(script.applyAction(CoordinatorAction.newBuilder().setOpenMove(open.setChunkCount(8)))
                        .accepted())
                .isTrue();
    }

    @Test
    void drainContinuesWithTheHalves() {
        script.runCommand(Commands.createDrain("drain", 0));
        long moveId = script.openMove(0, 2, "drain");
        script.commitMove(moveId);
        script.closeMove(moveId);

        script.splitChunks(4);
        script.commitMove(script.openMove(2, 2, "drain"));
        script.commitMove(script.openMove(3, 1, "drain"));

        Job drain = script.state.findJob("drain");
        assertThat(drain.getState()).isEqualTo(JobState.JOB_STATE_COMMITTED);
        assertThat(drain.getProgress().getChunksDone())
                .isEqualTo(drain.getProgress().getChunksTotal());
    }
}
