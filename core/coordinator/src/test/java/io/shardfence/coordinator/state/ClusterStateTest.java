package io.shardfence.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.OwnershipChange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterStateTest {
    /** A replica that restarts from a checkpoint after every action must never diverge from one that does not. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restartsDoNotChangeLaterResults(long seed) {
        StateScript running = new StateScript(1500, 700, 0, 0);
        StateScript restarting = new StateScript(1500, 700, 0, 0);
        for (int step = 0; step < 400; step++) {
            Object expected = applyRandomAction(running, new SplittableRandom(seed * 1000 + step), step);
            assertThat(applyRandomAction(restarting, new SplittableRandom(seed * 1000 + step), step))
                    .isEqualTo(expected);
            restarting.restoreFromCheckpoint();
        }
        assertThat(running.state.getMapVersion()).isGreaterThan(5);
        for (int shard = 0; shard < 4; shard++) {
            int owner = shard;
            ChunkMap map = running.state.map;
            assertThat(IntStream.range(0, map.getChunkCount(shard))
                            .map(rank -> map.selectChunk(owner, rank))
                            .toArray())
                    .isEqualTo(IntStream.range(0, 2200)
                            .filter(chunk -> map.getOwner(chunk) == owner)
                            .toArray());
        }
        assertThat(describeState(restarting)).isEqualTo(describeState(running));
    }

    @Test
    void historyPagesCoverLargeCommitExactlyOnce() {
        StateScript script = new StateScript(10_000, 0, 0);
        for (int chunk = 1; chunk < 10_000; chunk += 2) {
            script.tryOpenMove(chunk, 0, 1, "");
            script.commitMove(chunk / 2 + 1);
            script.closeMove(chunk / 2 + 1);
        }
        script.runCommand(Commands.createReshard("job", "0%..100%", 2));
        script.commitJob("job", script.openJobMoves("job"));
        HistoryReply page = script.state.history.listChanges(4_999, "", 3_000);
        List<OwnershipChange> changes = new ArrayList<>(page.getChangesList());
        while (page.hasNext()) {
            page = script.state.history.listChanges(4_999, page.getNext(), 3_000);
            changes.addAll(page.getChangesList());
        }
        assertThat(changes.get(0).getMapVersion()).isEqualTo(5_000);
        assertThat(changes.subList(1, changes.size()))
                .hasSize(10_000)
                .doesNotHaveDuplicates()
                .allMatch(change -> change.getJob().equals("job"));
    }

    @Test
    void timelineShowsNoCommitBetweenStopAndStart() {
        StateScript script = new StateScript(4, 0);
        List.of(script.openMove(0, 1, ""), script.openMove(1, 1, "")).forEach(move -> {
            script.commitMove(move);
            script.closeMove(move);
        });
        script.runCommand(Commands.createStop("stop"));
        script.beginTerm();
        script.runCommand(Commands.createStart("start"));
        script.commitMove(script.openMove(2, 1, ""));
        assertThat(script.state.timeline.getEvents())
                .extracting(event -> event.getKind() + ":" + event.getCount())
                .containsExactly("commits:2", "stop:0", "leader:0", "start:0", "commits:1");
    }

    private static Object applyRandomAction(StateScript script, SplittableRandom random, int step) {
        String id = "command-" + step;
        List<Copy> copies = List.copyOf(script.state.copies.getAll());
        Copy copy = copies.isEmpty() ? null : copies.get(random.nextInt(copies.size()));
        long move = copy == null ? 0 : copy.getMoveId();
        String job = script.state.getActiveJobs().stream()
                .map(Job::getId)
                .findFirst()
                .orElse("none");
        int chunk = random.nextInt(2200);
        return switch (random.nextInt(20)) {
            case 0 -> script.runCommand(Commands.createStop(id));
            case 1, 2 -> script.runCommand(Commands.createStart(id));
            case 3 -> script.runCommand(Commands.createStartByHold(id, "default"));
            case 4 -> script.runCommand(Commands.createReshard(id, random.nextInt(50) + "%..50%", random.nextInt(4)));
            case 5 ->
                script.runCommand(random.nextBoolean() ? Commands.createAbort(id, job) : Commands.createDrain(id, 3));
            case 6 ->
                script.commitJob(
                        job,
                        script.state.copies.getJobCopies(job).stream()
                                .map(each ->
                                        script.createCommit(each.getMoveId()).build())
                                .toList());
            case 7, 8 -> copy != null && script.tryOpenMove(copy);
            case 9, 10, 11, 12 -> script.commitMove(move);
            case 13, 14, 15 -> script.closeMove(move);
            default -> script.tryOpenMove(chunk, script.state.getOwner(chunk), random.nextInt(4), "");
        };
    }

    private static List<Object> describeState(StateScript script) {
        ClusterState state = script.state;
        return List.of(
                script.getOwners(),
                state.getCopies(),
                state.getHolds(),
                state.getTopology(),
                state.getMovesInFlight(),
                state.getBytesMoved(),
                state.commands.listRecords(0, 1000),
                state.jobs.listJobs(0, 1000),
                state.placementRules.describeRules(),
                state.timeline.getEvents(),
                state.history.listChanges(0, "", 10_000));
    }
}
