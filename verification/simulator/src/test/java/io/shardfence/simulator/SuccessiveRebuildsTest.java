package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.raft.RaftOptions;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader lacks a row, and both followers are rebuilt from it in turn. */
class SuccessiveRebuildsTest extends WrongRowScenario {
    private SimulatedNode source;
    private List<SimulatedNode> followers;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undecidedRangeOutlastsTheLastRightReplicaUntilItsSavedRowsAreDeleted(boolean startsPass) {
        startCluster();
        injectFault(source, Fault.MISSING, 17);
        replaceStores(followers.get(0));
        waitUntilUndecided();

        replaceStores(followers.get(1));
        if (startsPass) {
            simulation.requireOutcome(
                    Command.newBuilder()
                            .setId("scrub")
                            .setStartScrub(StartScrubCommand.getDefaultInstance())
                            .build(),
                    OUTCOME_STATUS_OK);
        }
        simulation.getScheduler().runFor(30_000);

        assertThat(readRows(followers.get(1), 0)).hasSize(KEY_COUNT - 1);
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .allSatisfy(result -> assertThat(result.reason()).contains("nothing shows which is right"));
        assertThat(followers.get(1).getDisk().getSavedRows().values())
                .anySatisfy(rows -> assertThat(rows).hasSize(KEY_COUNT));

        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        getServers().forEach(node -> node.getDisk().getSavedRows().clear());
        simulation.waitUntil(
                "the dispute has ended",
                () -> source.findShardState(0).getScrub().getDisputesCount() == 0);
        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }

    @Test
    void storesThatNoIndependentReplicaConfirmsAreArchived() {
        startCluster();
        injectFault(source, Fault.MISSING, 17);
        FakeNetwork.MessageFilter filter = dropComparisonRequests();
        followers.forEach(this::replaceStores);
        simulation.getScheduler().runFor(10_000);
        assertThat(followers).allMatch(node -> node.getDisk().hasDiscardedStores());

        cluster.getNetwork().removeFilter(filter);

        simulation.waitUntil(
                "both followers have archived their stores",
                () -> followers.stream().allMatch(node -> node.getDisk().hasArchivedDiscardedStores()));
    }

    @Test
    void comparisonWhoseIndependentReplicaIsRebuiltConfirmsNothing() {
        startCluster();
        injectFault(source, Fault.MISSING, 17);
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, message) -> !message.getScrub().hasDigest();
        cluster.getNetwork().addFilter(filter);
        replaceStores(followers.get(0));
        simulation.waitUntil(
                "the comparison runs",
                () -> source.findShardState(0).getScrub().getComparison().hasCursor());
        rebuildInPlace(followers.get(1), source);

        cluster.getNetwork().removeFilter(filter);

        simulation.waitUntil(
                "the discarded stores are gone",
                () -> !followers.get(0).getDisk().hasDiscardedStores());
        assertThat(followers.get(0).getDisk().hasArchivedDiscardedStores()).isTrue();
    }

    @Test
    void storesAreDeletedAfterTheirReplicasEqualAnIndependentOne() {
        startCluster();
        for (SimulatedNode follower : followers) {
            FakeNetwork.MessageFilter filter = dropComparisonRequests();
            replaceStores(follower);
            simulation.getScheduler().runFor(10_000);
            assertThat(follower.getDisk().hasDiscardedStores()).isTrue();

            cluster.getNetwork().removeFilter(filter);

            simulation.waitUntil(
                    "the stores are deleted", () -> !follower.getDisk().hasDiscardedStores());
            assertThat(follower.getDisk().hasArchivedDiscardedStores()).isFalse();
        }
    }

    @Test
    void rowsThatTwoRebuildsInPlaceDiscardAreArchived() {
        startCluster();
        injectFault(source, Fault.MISSING, 17);
        FakeNetwork.MessageFilter filter = dropComparisonRequests();
        followers.forEach(follower -> rebuildInPlace(follower, source));

        cluster.getNetwork().removeFilter(filter);

        simulation.waitUntil(
                "both followers have archived their rows",
                () -> followers.stream().allMatch(node -> node.getDisk().hasArchivedDiscardedStores()));
        List<DataResult> results = simulation.runOperations(OperationType.GET, simulation.getAllKeys());
        KnownBugs.expectFailure(
                "known-1",
                () -> assertThat(results).noneMatch(result -> result.status() == DataResult.Status.NO_MATCH));
    }

    @Test
    void rowsThatARebuildInPlaceDiscardsStayUntilItsComparison() {
        startCluster();
        SimulatedNode follower = followers.get(0);
        FakeNetwork.MessageFilter filter = dropComparisonRequests();
        rebuildInPlace(follower, source);
        simulation.getScheduler().runFor(10_000);
        assertThat(follower.getDisk().hasDiscardedStores()).isTrue();

        cluster.getNetwork().removeFilter(filter);

        simulation.waitUntil("the rows are deleted", () -> !follower.getDisk().hasDiscardedStores());
        assertThat(follower.getDisk().hasArchivedDiscardedStores()).isFalse();
    }

    @Test
    void rebuildWithoutRoomForASecondCopyKeepsNoRows() {
        startCluster();
        SimulatedNode follower = followers.get(0);
        // It stands for the rows of other shards, so that the free space suffices for the rebuild itself.
        follower.getStateStore().put(new byte[] {Byte.MAX_VALUE}, new byte[1 << 20]);
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.waitUntil(
                "the store is flushed",
                () -> follower.getStateStore().getDiskUsage().liveTableBytes() > 1 << 20);
        DiskUsage usage = follower.getStateStore().getDiskUsage();
        long usedBytes = usage.capacityBytes() - usage.freeBytes();
        // The margin is an eighth of the capacity.
        follower.getDisk().setCapacity((usedBytes + 3 * usage.liveTableBytes() / 2) * 8 / 7);
        dropComparisonRequests();

        rebuildInPlace(follower, source);

        assertThat(follower.getDisk().hasDiscardedStores()).isFalse();
    }

    private void startCluster() {
        startCluster(
                1,
                new ClusterShape(
                        3, 3, 2, 3, 8, 1, 4, true, ShardRules.DEFAULT.getMaxPageBytes(), 4_096, RaftOptions.DEFAULT),
                RuleSet.PRODUCTION);
        source = getLeader();
        followers = getFollowers();
        cluster.getNetwork().addFilter(createOfferFilter(source));
    }

    /** Restarts {@code node} as after the damage of a file that all its replicas share, and waits for their rebuild. */
    private void replaceStores(SimulatedNode node) {
        // The logs discard their first entries, so only a snapshot can rebuild a replica.
        simulation.getScheduler().runFor(60_000);
        node.getProcess().crash();
        node.getDisk().corrupt();
        node.replaceDisk(node.getDisk().moveStoresAside());
        node.start();
        simulation.waitUntil(
                "the replica is rebuilt",
                () -> node.getDisk().getKeptDisk() == null
                        && !WrongRows.listRowKeys(node, 0).isEmpty());
    }
}
