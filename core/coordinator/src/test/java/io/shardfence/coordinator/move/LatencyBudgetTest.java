package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.TransferLimit;
import io.shardfence.protocol.wire.TransferResource;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatencyBudgetTest {
    private final CoordinatorCluster cluster = new CoordinatorCluster(Specs.createSpec(7, 8, 0));

    @BeforeEach
    void keepCopiesUnfinished() {
        cluster.shards.catchesUp = false;
    }

    @Test
    void everyServerReceivesTheDefaultAndEachChange() {
        Map<Integer, Long> budgetsByServer = recordBudgets();
        cluster.scheduler.runFor(1_000);
        assertThat(budgetsByServer.values()).hasSize(7).containsOnly(5_000L);

        cluster.runSuccessfully(createBudgetUpdate(0));
        cluster.scheduler.runFor(1_000);

        assertThat(budgetsByServer.values()).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 99, 60_000_001})
    void budgetOutOfRangeIsInvalid(long budgetUs) {
        Outcome outcome = cluster.runCommand(createBudgetUpdate(budgetUs)).getOutcome();

        assertThat(outcome.getStatus()).isEqualTo(OutcomeStatus.OUTCOME_STATUS_INVALID);
        assertThat(outcome.getReason()).contains("latency_budget_us", Long.toString(budgetUs));
    }

    @Test
    void jobBudgetReachesBothShardsAndSurvivesALeaderChange() {
        Command.Builder drain = Commands.createDrain("job", 0).toBuilder();
        drain.getDrainBuilder().setLatencyBudgetUs(0);
        cluster.runSuccessfully(drain.build());
        beginMoves();
        assertCopiesHaveBudget(0);

        cluster.runSuccessfully(Command.newBuilder()
                .setId("update")
                .setUpdateJob(UpdateJobCommand.newBuilder().setJob("job").setLatencyBudgetUs(20_000))
                .build());
        cluster.scheduler.runFor(1_000);
        assertCopiesHaveBudget(20_000);

        cluster.stepDown();
        cluster.scheduler.runFor(1_000);
        assertCopiesHaveBudget(20_000);
    }

    @Test
    void removalBudgetReachesOnlyTheServersOfItsShardsUntilItEnds() {
        Map<Integer, Long> budgetsByServer = recordBudgets();
        cluster.shards.maxConvergedVersion = cluster.getView().getTopology().getVersion();
        cluster.runSuccessfully(Command.newBuilder()
                .setId("job")
                .setChangeNode(ChangeNodeCommand.newBuilder()
                        .setRemove(getName(getReplicas(0).get(1)))
                        .setLatencyBudgetUs(0))
                .build());
        beginMoves();
        cluster.scheduler.runFor(3_000);

        assertThat(budgetsByServer.keySet())
                .filteredOn(server -> budgetsByServer.get(server) == 0)
                .hasSize(4)
                .hasSameElementsAs(cluster.getView().getTopology().getShards(0).getReplicasList());

        cluster.runSuccessfully(Commands.createAbort("abort", "job"));
        cluster.scheduler.runFor(1_000);
        assertThat(budgetsByServer.values()).containsOnly(5_000L);
    }

    @Test
    void balancerCopiesFollowTheClusterBudget() {
        beginMoves();

        assertThat(listCopies()).isNotEmpty().noneMatch(CopyDirective::hasLatencyBudgetUs);
    }

    @Test
    void rebalanceNamesTheLimitOnlyOfAServerThatTakesPart() {
        beginMoves();
        int donorLeader = getReplicas(0).get(0);
        int recipient = getReplicas(1).get(2);
        setLimit(10, TransferResource.TRANSFER_RESOURCE_DISK, 0);
        assertThat(cluster.getStatus().hasBalancerWaitingFor()).isFalse();

        setLimit(recipient, TransferResource.TRANSFER_RESOURCE_LINK, donorLeader);

        assertThat(cluster.getStatus().getBalancerWaitingFor())
                .isEqualTo(
                        "the link between servers %s and %s, within the --latency-budget of 5ms",
                        getName(donorLeader), getName(recipient));
    }

    @Test
    void jobNamesTheServerRate() {
        cluster.runSuccessfully(Commands.createDrain("job", 0));
        beginMoves();
        int recipient = getReplicas(1).get(0);

        setLimit(recipient, TransferResource.TRANSFER_RESOURCE_SERVER_RATE, 0);

        assertThat(cluster.getJob("job").getWaitingFor())
                .isEqualTo("the --server-rate of server " + getName(recipient));
    }

    private static Command createBudgetUpdate(long budgetUs) {
        return Commands.createSettingsUpdate("budget", Settings.newBuilder().setLatencyBudgetUs(budgetUs));
    }

    private Map<Integer, Long> recordBudgets() {
        Map<Integer, Long> budgetsByServer = new TreeMap<>();
        cluster.network.addFilter((sender, receiver, lane, message) -> {
            if (message.getCoordinatorHeartbeat().hasLatencyBudgetUs()) {
                budgetsByServer.put(receiver, message.getCoordinatorHeartbeat().getLatencyBudgetUs());
            }
            return true;
        });
        return budgetsByServer;
    }

    private void beginMoves() {
        cluster.releaseInitialHold();
        cluster.scheduler.runFor(1_000);
    }

    private void setLimit(int server, TransferResource resource, int peer) {
        cluster.shards.transferLimitsByServer.put(
                server,
                TransferLimit.newBuilder().setResource(resource).setPeer(peer).build());
        cluster.scheduler.runFor(1_000);
    }

    private void assertCopiesHaveBudget(long budgetUs) {
        assertThat(listCopies())
                .hasSize(16)
                .allMatch(copy -> copy.hasLatencyBudgetUs() && copy.getLatencyBudgetUs() == budgetUs);
    }

    private List<CopyDirective> listCopies() {
        return Stream.of(0, 1)
                .flatMap(shard -> cluster.shards.getList(shard).getCopiesList().stream())
                .toList();
    }

    private List<Integer> getReplicas(int shard) {
        return cluster.getView().getTopology().getShards(shard).getTargetReplicasList();
    }

    private String getName(int node) {
        return cluster.getView().getTopology().getNodesList().stream()
                .filter(info -> info.getId() == node)
                .map(NodeInfo::getName)
                .findFirst()
                .orElseThrow();
    }
}
