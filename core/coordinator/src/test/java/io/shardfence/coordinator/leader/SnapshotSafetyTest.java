package io.shardfence.coordinator.leader;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.OutcomeQuery;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop's reply, its outcome and its hold in the status agree. Shards 2 to 4 are the witnesses, and no fake server writes a marker. */
class SnapshotSafetyTest {
    private static final String STOP_ID = "stop";

    private final CoordinatorCluster cluster = new CoordinatorCluster(createSpec());

    @Test
    void volumeStopWithoutMarkersIsSafeNowhere() {
        Command stop = Commands.createVolumeStop(STOP_ID);
        CommandReply reply = cluster.runCommand(stop);

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(readOutcome(stop)).isEqualTo(reply);
        assertThat(readHold().getAcknowledged()).isFalse();
        assertThat(readHold().getUnsafeReason()).contains("volume markers");
    }

    static Stream<Command> listCommandsWithCleanup() {
        return Stream.of(Commands.createStop(STOP_ID, "night", true), Commands.createAbort("abort", "job", true));
    }

    @ParameterizedTest
    @MethodSource("listCommandsWithCleanup")
    void outcomeIsRetryableWhileAChunkIsFrozen(Command command) {
        freezeChunksOfSilentShard();
        CommandReply reply = cluster.runCommand(command);

        assertThat(reply.getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_RETRYABLE);
        assertThat(readOutcome(command)).isEqualTo(reply);

        cluster.shards.silentShards.clear();
        cluster.waitUntil(() -> cluster.shards.getFrozenMoves(0).isEmpty());
        assertThat(readOutcome(command).getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void volumeStopOpensItsWindowAfterItsCallerHasTimedOut() {
        freezeChunksOfSilentShard();
        cluster.runCommand(Commands.createVolumeStop(STOP_ID));
        assertThat(readHold().getVolumeSnapshots().hasWindowId()).isFalse();
        assertThat(readHold().getUnsafeReason()).contains("acknowledge their lists");

        cluster.stepDown();
        cluster.shards.silentShards.clear();

        cluster.waitUntil(() -> cluster.getView().getHolds().stream()
                .anyMatch(hold -> hold.getVolumeSnapshots().hasWindowId()));
    }

    @Test
    void stopStaysAcknowledgedAfterAColdStartButIsSafeOnlyOnceWitnessed() {
        cluster.runSuccessfully(Commands.createStop(STOP_ID));
        cluster.scheduler.runFor(1_000);
        cluster.shards.silentShards.addAll(List.of(2, 3));

        cluster.restartCoordinators(cluster.copyDisks());
        cluster.waitUntil(() -> cluster.findLeader() != 0);

        assertThat(readHold().getAcknowledged()).isTrue();
        assertThat(readHold().getUnsafeReason()).contains("has succeeded");
        cluster.shards.silentShards.clear();
        cluster.scheduler.runFor(5_000);
        assertThat(readHold().hasUnsafeReason()).isFalse();
    }

    @Test
    void unwitnessedStopIsNotAcknowledgedByANewLeader() {
        cluster.shards.silentShards.addAll(List.of(2, 3));
        cluster.runCommand(Commands.createStop(STOP_ID));

        cluster.stepDown();

        assertThat(readHold().getAcknowledged()).isFalse();
    }

    @Test
    void newLeaderDoesNotRepeatTheCleanupOfAFinishedStop() {
        Command stop = Commands.createStop(STOP_ID, "night", true);
        cluster.runSuccessfully(stop);
        cluster.scheduler.runFor(1_000);
        cluster.shards.silentShards.add(0);

        cluster.stepDown();

        assertThat(cluster.runCommand(stop).getSafeToSnapshot()).isTrue();
        assertThat(readOutcome(stop).getSafeToSnapshot()).isTrue();
        assertThat(readHold().hasUnsafeReason()).isFalse();
    }

    /** A plain start compares this age with its own. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void ageOfAHoldIgnoresAStepOfTheClocks(int stepHours) {
        cluster.runSuccessfully(Commands.createStop(STOP_ID));
        List.of(1, 2, 3).forEach(node -> cluster.setWallClockOffset(node, Duration.ofHours(stepHours)));

        cluster.scheduler.runFor(20_000);

        assertThat(readHold().getAgeUs()).isBetween(20_000_000L, 21_000_000L);
    }

    @Test
    void ageOfAHoldSurvivesTheLossOfALeaderWhoseClockIsAhead() {
        int leader = cluster.findLeader();
        cluster.setWallClockOffset(leader, Duration.ofSeconds(8));
        long stopStartMs = cluster.scheduler.getNowMs();
        cluster.runSuccessfully(Commands.createStop(STOP_ID));
        long stopEndMs = cluster.scheduler.getNowMs();
        cluster.scheduler.runFor(2_000);

        cluster.crashCoordinator(leader);
        cluster.waitUntil(() -> cluster.findLeader() != 0);

        long readStartMs = cluster.scheduler.getNowMs();
        long ageMs = readHold().getAgeUs() / 1_000;
        assertThat(ageMs).isBetween(readStartMs - stopEndMs, cluster.scheduler.getNowMs() - stopStartMs);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 3_600})
    void newLeaderWhoseClockIsAheadMakesNoHoldSeemOlder(int offsetSeconds) {
        long stopStartMs = cluster.scheduler.getNowMs();
        cluster.runSuccessfully(Commands.createStop(STOP_ID));
        List.of(1, 2, 3).forEach(node -> cluster.setWallClockOffset(node, Duration.ofSeconds(offsetSeconds)));

        cluster.crashCoordinator(cluster.findLeader());
        cluster.waitUntil(() -> cluster.findLeader() != 0);

        long ageMs = readHold().getAgeUs() / 1_000;
        assertThat(ageMs).isLessThanOrEqualTo(cluster.scheduler.getNowMs() - stopStartMs);
    }

    @Test
    void halfOfTheAgeOfAHoldSurvivesARestartOfAllCoordinators() {
        cluster.runSuccessfully(Commands.createStop(STOP_ID));
        cluster.scheduler.runFor(150_000);

        cluster.restartCoordinators(cluster.copyDisks());
        cluster.waitUntil(() -> cluster.findLeader() != 0);

        assertThat(readHold().getAgeUs()).isBetween(75_000_000L, 150_000_000L);
    }

    private void freezeChunksOfSilentShard() {
        cluster.shards.prepares = false;
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", 1));
        cluster.releaseInitialHold();
        cluster.waitUntil(() -> !cluster.shards.getFrozenMoves(0).isEmpty());
        cluster.shards.silentShards.add(0);
    }

    private Hold readHold() {
        return cluster.getStatus().getHoldsList().stream()
                .filter(hold -> hold.getStopId().equals(STOP_ID))
                .findFirst()
                .orElseThrow();
    }

    private CommandReply readOutcome(Command command) {
        return cluster.runRequest(AdminRequest.newBuilder()
                        .setOutcome(OutcomeQuery.newBuilder().setId(command.getId())))
                .getCommand();
    }

    private static ClusterSpec.Builder createSpec() {
        ClusterSpec.Builder spec = Specs.createSpec(3, 2, 0, 0, 0, 0);
        spec.getTopologyBuilder().addAllWitnessShards(List.of(2, 3, 4));
        return spec;
    }
}
