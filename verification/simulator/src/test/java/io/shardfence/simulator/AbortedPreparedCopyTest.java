package io.shardfence.simulator;

import static io.shardfence.simulator.LostNodesScript.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recipient's only survivor has missed the job that moved a range to it. The range must be current, or be named as incomplete. */
class AbortedPreparedCopyTest extends OutageScenario {
    private static final String RANGE = "0%..25%";
    private static final int RECIPIENT = 1;
    private static final FakeNetwork.MessageFilter DROP_RECEIPTS =
            (sender, receiver, lane, message) -> message.getShardReport().getCopiesList().stream()
                    .noneMatch(copy -> copy.getState() == CopyState.COPY_STATE_PREPARED);

    private FakeNetwork.MessageFilter isolateSurvivor;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorServesNoRowsFromThePreparedCopyOfAnAbortedJob(boolean losesCoordinators) {
        SimulatedNode survivor = startClusterAndSelectSurvivor();
        abortJobAfterPrepare(survivor);

        assertThat(countStaleRowsAfterRecovery(survivor, losesCoordinators)).isZero();
        assertThat(countMissingRows()).isPositive();
        assertThat(script.countKeysNotFound()).isZero();
        assertThat(survivor.getDisk().getSavedRows().keySet())
                .anyMatch(name -> name.startsWith("staged-0000000000000000"));
    }

    /** The second of the copy's two chunks moves on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorCommitsThePreparedCopyOfAClosedMove(boolean losesCoordinators) {
        SimulatedNode survivor = startClusterAndSelectSurvivor();
        prepareJobAndIsolate(survivor, "0%..50%");
        cluster.getNetwork().removeFilter(DROP_RECEIPTS);
        script.simulation.waitUntil(
                "the job has committed",
                () -> script.simulation.readJob("first").getState() == JobState.JOB_STATE_COMMITTED);
        requireOk(Commands.createStop("stop-first", "default", true));
        powerOffWithPreparedCopy(survivor);
        moveRange("second", "25%..50%", 0);

        recoverRecipient(survivor, losesCoordinators);

        assertThat(countMissingRows()).isZero();
    }

    @Test
    void survivorWithoutAPreparedCopyServesNoStaleRows() {
        SimulatedNode survivor = startClusterAndSelectSurvivor();
        survivor.getProcess().powerOff();

        assertThat(countStaleRowsAfterRecovery(survivor, false)).isZero();
        assertThat(countMissingRows()).isPositive();
        assertThat(script.countKeysNotFound()).isZero();
    }

    /** Returns a replica of the recipient that has the first value of every key of its shard. */
    private SimulatedNode startClusterAndSelectSurvivor() {
        startCluster(ClusterShape.createStopped(6, 2, 4, 1, 4));
        assertThat(listReplicas(0)).doesNotContainAnyElementsOf(listReplicas(RECIPIENT));
        cluster.getScheduler().runFor(5_000);
        return listReplicas(RECIPIENT).get(2);
    }

    /** Leaves {@code survivor} powered off, with the Prepare on its disk but not the abort. */
    private void abortJobAfterPrepare(SimulatedNode survivor) {
        prepareJobAndIsolate(survivor, RANGE);
        requireOk(Commands.createAbort("abort", "first"));
        cluster.getNetwork().removeFilter(DROP_RECEIPTS);
        requireOk(Commands.createStop("stop-first", "default", true));
        assertThat(script.simulation.readJob("first").getState()).isEqualTo(JobState.JOB_STATE_ABORTED);
        powerOffWithPreparedCopy(survivor);
    }

    /** The job stays undecided until {@link #DROP_RECEIPTS} is removed. */
    private void prepareJobAndIsolate(SimulatedNode survivor, String range) {
        isolateSurvivor =
                (sender, receiver, lane, message) -> sender != survivor.getId() && receiver != survivor.getId();
        cluster.getNetwork().addFilter(DROP_RECEIPTS);
        requireOk(Commands.createReshard("first", range, RECIPIENT));
        requireOk(Commands.createStart("start-first"));
        script.simulation.waitUntil("the survivor has applied the Prepare", () -> hasPreparedCopy(survivor));
        cluster.getNetwork().addFilter(isolateSurvivor);
    }

    private void powerOffWithPreparedCopy(SimulatedNode survivor) {
        cluster.getScheduler().runFor(5_000);
        assertThat(hasPreparedCopy(survivor)).isTrue();
        survivor.getProcess().powerOff();
        cluster.getNetwork().removeFilter(isolateSurvivor);
    }

    /** Writes {@link #RANGE} on the donor, moves it, and continues the recipient from {@code survivor} alone. */
    private long countStaleRowsAfterRecovery(SimulatedNode survivor, boolean losesCoordinators) {
        long lastValue = script.getLastValue();
        IntStream.range(0, KEY_COUNT)
                .filter(key -> isInRange(Positions.hashKey(LostNodesScript.createKey(key))))
                .forEach(key -> script.writeKey(key, TIMEOUT_MS));
        cluster.getScheduler().runFor(5_000);
        moveRange("second", RANGE, RECIPIENT);
        recoverRecipient(survivor, losesCoordinators);

        // A key that is refused in a named range counts as lost and as missing.
        return script.countLostWritesAfter(lastValue) - countMissingRows();
    }

    private void recoverRecipient(SimulatedNode survivor, boolean losesCoordinators) {
        List<SimulatedNode> lostNodes = listReplicas(RECIPIENT).stream()
                .filter(node -> !node.equals(survivor))
                .toList();
        recoverFromSurvivors(List.of(survivor), lostNodes, losesCoordinators);
    }

    /** Counts only in {@link #RANGE}, because the balancer moves another chunk to the recipient too. */
    private long countMissingRows() {
        return script.listMissingPositions().stream()
                .filter(AbortedPreparedCopyTest::isInRange)
                .count();
    }

    private static boolean isInRange(long position) {
        return (position >>> 62) == 0;
    }

    private static boolean hasPreparedCopy(SimulatedNode node) {
        return node.findShardState(RECIPIENT).getCopies().getAll().stream()
                .anyMatch(copy -> copy.getState() == CopyState.COPY_STATE_PREPARED);
    }
}
