package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new coordinator leader among more shards than there are witness shards. It sends lists only where they change something. */
class TakeoverTest {
    private static final int SHARD_COUNT = 30;
    /** Two periodic reports of every shard reach the followers in this time. */
    private static final long REPORTING_MS = 2_500;

    private final List<Directive> sentDirectives = new ArrayList<>();
    private RecoveryScript script;
    private SimulatedCluster cluster;

    @Test
    void idleClusterGetsListsOnlyOnItsWitnessShards() {
        startCluster(SHARD_COUNT);

        for (int failover = 0; failover < 5; failover++) {
            replaceLeader();
            cluster.getScheduler().runFor(REPORTING_MS);

            assertThat(listReceivers()).containsExactlyInAnyOrderElementsOf(getWitnessShards());
        }
    }

    @Test
    void shardsWithTheFenceOfAnOldTermTakePartInMoves() {
        startCluster(SHARD_COUNT);
        script.startWrites(20);
        for (int failover = 0; failover < 5; failover++) {
            // Each stop is a decision, so those of the idle shards cease to be recent.
            replaceLeader();
            script.requireOk(Commands.createStop("stop-" + failover));
        }

        releaseHolds();

        script.reshardAndCheck("job", listIdleShards().get(0));
    }

    @Test
    void cleanupAwaitsTheFenceOfThisTermOnEveryShard() {
        startCluster(SHARD_COUNT);
        long term = replaceLeader();

        script.requireOk(Commands.createStop("cleanup", "", true));

        assertThat(IntStream.range(0, SHARD_COUNT))
                .allMatch(shard -> getFence(shard).getTerm() == term);
    }

    @Test
    void settingThatTheOldLeaderHasNotDeliveredReachesEveryShard() {
        startCluster(SHARD_COUNT);
        FakeNetwork.MessageFilter dropLists = (sender, receiver, lane, message) -> !message.hasDirective();
        cluster.getNetwork().addFilter(dropLists);
        Command.Builder scrub = Command.newBuilder().setId("scrub");
        scrub.getStartScrubBuilder();
        script.requireOk(scrub.build());

        crashLeader();
        cluster.getNetwork().removeFilter(dropLists);

        script.getSimulation()
                .waitUntil(
                        "every shard has the scrub request",
                        () -> IntStream.range(0, SHARD_COUNT)
                                .allMatch(shard -> getFence(shard).getScrubRequestCount() == 1));
    }

    @Test
    void delayedListOfADeposedLeaderIsReplaced() {
        startCluster(SHARD_COUNT);
        int shard = listIdleShards().get(0);
        long term = replaceLeader();
        cluster.getScheduler().runFor(REPORTING_MS);
        Directive fence = getFence(shard);
        assertThat(fence.getTerm()).isLessThan(term);
        Directive.Builder delayed =
                fence.toBuilder().setSequence(fence.getSequence() + 1).setSettingsDigest(~fence.getSettingsDigest());

        cluster.findShardLeader(shard)
                .orElseThrow()
                .getServer()
                .onMessage(
                        fence.getCoordinatorNode(),
                        Envelope.newBuilder().setDirective(delayed).build());

        script.getSimulation()
                .waitUntil(
                        "the shard has a list of this term",
                        () -> getFence(shard).getTerm() == term);
    }

    @Test
    void freezeThatTheFollowersHaveNotHeardOfEndsWithoutAReport() {
        startCluster(SHARD_COUNT);
        int donor = listIdleShards().get(0);
        int oldLeader = getLeader().getId();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> !message.getCopyRequest()
                                .hasPrepare()
                        && (receiver == oldLeader || message.getShardReport().getCopiesCount() == 0));
        releaseHolds();
        script.requireOk(
                Commands.createReshard("job", "0%..100%", listIdleShards().get(1)));
        script.getSimulation().waitUntil("the donor is frozen", () -> script.hasReceipt(donor));
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> sender != oldLeader
                        || !message.hasDirective()
                        || getWitnessShards().contains(message.getDirective().getShard()));
        script.requireOk(Commands.createAbort("abort", "job"));

        crashLeader();

        script.getSimulation()
                .waitUntil(
                        "the donor has a list of the new leader",
                        () -> getFence(donor).getCoordinatorNode() != oldLeader);
    }

    @Test
    void balancerResumesBeforeTheFirstPlanOfTheTerm() {
        startCluster(SHARD_COUNT / 2);
        cluster.getScheduler().setComputationDurationMs(2 * Simulation.PROGRESS_TIMEOUT_MS);
        replaceLeader();
        long mapVersion = script.getView().getMapVersion();

        releaseHolds();

        script.getSimulation()
                .waitUntil("a chunk has moved", () -> script.getView().getMapVersion() > mapVersion);
    }

    private void startCluster(int initialShardCount) {
        script = new RecoveryScript(
                1,
                ClusterShape.createStopped(4, SHARD_COUNT, 10 * SHARD_COUNT, initialShardCount, 8),
                RuleSet.PRODUCTION);
        cluster = script.getCluster();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !message.hasDirective() || sentDirectives.add(message.getDirective()));
        script.requireOk(Commands.createStop("formed", "", true));
        cluster.getScheduler().runFor(REPORTING_MS);
    }

    /** Returns the term of the new leader. */
    private long replaceLeader() {
        SimulatedNode previous = crashLeader();
        script.getSimulation()
                .waitUntil(
                        "a coordinator leads",
                        () -> cluster.findCoordinatorLeader().isPresent());
        previous.start();
        script.waitUntilRecovered();
        return getLeader().getCoordinator().getTerm();
    }

    private SimulatedNode crashLeader() {
        SimulatedNode leader = getLeader();
        leader.getProcess().crash();
        sentDirectives.clear();
        return leader;
    }

    private void releaseHolds() {
        script.requireOk(Commands.createStart("start", StartCommand.newBuilder().setAll(true)));
    }

    private SimulatedNode getLeader() {
        return cluster.findCoordinatorLeader().orElseThrow();
    }

    /** Returns that of the most advanced replica, because the shard may be changing its leader. */
    private Directive getFence(int shard) {
        return script.listServers().stream()
                .map(server -> server.findShardState(shard))
                .filter(Objects::nonNull)
                .map(ShardState::getFence)
                .max(Comparator.comparingLong(Directive::getTerm).thenComparingLong(Directive::getSequence))
                .orElseThrow();
    }

    private List<Integer> getWitnessShards() {
        return cluster.getTopology().getWitnessShardsList();
    }

    private List<Integer> listIdleShards() {
        return IntStream.range(0, SHARD_COUNT)
                .boxed()
                .filter(shard -> !getWitnessShards().contains(shard))
                .toList();
    }

    private List<Integer> listReceivers() {
        return sentDirectives.stream().map(Directive::getShard).distinct().toList();
    }
}
