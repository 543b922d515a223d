package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ClusterHealthQuery;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.StartScrubCommand;
import io.shardfence.raft.RaftLimits;
import io.shardfence.raft.RaftOptions;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.routing.QueryResult;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.ShapedShardRules;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.WrongRows;
import io.shardfence.simulator.workload.KeySpace;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard, whose replicas differ silently or have damaged table files. */
class ScrubTest extends ReplicaScenario {
    private static final int KEY_COUNT = 64;
    private static final int SMALL_PAGE_BYTES = 256;
    private static final int FULL_PAGE_BYTES = ShardRules.DEFAULT.getMaxPageBytes();

    private int scrubCount;

    @Test
    void scheduledPassIsSpreadOverItsPeriodAndRepeats() {
        startCluster(3, SMALL_PAGE_BYTES);
        long firstStartUs = getProgress().getStartTimeUs();
        simulation.waitUntil("a pass began", () -> getProgress().getStartTimeUs() > firstStartUs);
        simulation.waitUntil("it ended", () -> !getProgress().hasCursor());
        ScrubProgress pass = getProgress();

        assertThat(pass.getByteCount())
                .isEqualTo(Objects.requireNonNull(getLeader().findShardState(0)).getByteCount());
        assertThat((pass.getCompletionTimeUs() - pass.getStartTimeUs()) / 1000)
                .isBetween(ShapedShardRules.SHORT_SCRUB_PERIOD_MS / 2, 2 * ShapedShardRules.SHORT_SCRUB_PERIOD_MS);
        assertThat(pass.getOutvotedCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true,CHANGED", "false,CHANGED", "true,MISSING", "false,EXTRA"})
    void replicaThatDiffersIsRebuilt(boolean isLeader, Divergence divergence) {
        startCluster(3, SMALL_PAGE_BYTES);
        SimulatedNode node = isLeader ? getLeader() : getFollowers().get(0);
        Map<String, String> expected = readRows(node);
        byte[] key = listRowKeys(node).get(KEY_COUNT - 1);
        switch (divergence) {
            case CHANGED -> WrongRows.replaceValue(node, key, (byte) 1);
            case MISSING -> node.getStateStore().delete(key);
            case EXTRA ->
                node.getStateStore().put(KeyRange.createClosed(key, key).end(), new byte[] {1});
        }

        assertThat(runScrub().getOutvotedReplicaCount()).isEqualTo(1);
        assertAllReplicasHold(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_PAGE_BYTES, 1 << 20})
    void replicaWithARowAtAWrongPositionIsRebuilt(int pageBytes) {
        startCluster(3, pageBytes);
        Map<String, String> expected = readRows(getLeader());
        flipPositionBit(getLeader());

        assertThat(runScrub().getOutvotedReplicaCount()).isEqualTo(1);
        assertAllReplicasHold(expected);
    }

    @Test
    void oneUndamagedReplicaOutvotesTwoWithTheSameWrongPosition() {
        startCluster(3, FULL_PAGE_BYTES);
        Map<String, String> expected = readRows(getLeader());
        getServers().subList(0, 2).forEach(ScrubTest::flipPositionBit);

        assertThat(runScrub().getOutvotedReplicaCount()).isEqualTo(2);
        assertAllReplicasHold(expected);
    }

    @Test
    void wrongPositionOnAllReplicasIsAConflictAndOutvotesNone() {
        startCluster(3, FULL_PAGE_BYTES);
        getServers().forEach(ScrubTest::flipPositionBit);

        ScrubStatus status = runScrub();

        assertThat(status.getConflictingShardCount()).isEqualTo(1);
        assertThat(status.getOutvotedReplicaCount()).isZero();
    }

    @Test
    void scanThatMeetsAWrongPositionIsAnsweredByAnotherReplica() {
        startCluster(3, FULL_PAGE_BYTES);
        SimulatedNode damagedLeader = getLeader();
        flipPositionBit(damagedLeader);

        var result = simulation.<QueryResult>awaitResult(callback -> simulation
                .getOperator()
                .getClient()
                .client()
                .scanKeys(RowCursor.getDefaultInstance(), 1, 30_000, callback));

        assertThat(result.reply().getCode()).isEqualTo(ResultCode.RESULT_CODE_OK);
        assertThat(cluster.getNode(result.node())).isNotSameAs(damagedLeader);
    }

    @Test
    void rowThatIsWrongUnderAValidChecksumIsNeverServed() {
        startCluster(3, FULL_PAGE_BYTES);
        WrongRows.flipValueBit(getLeader(), listRowKeys(getLeader()).get(0));

        var results = simulation.runOperations(OperationType.GET, simulation.getAllKeys());

        assertThat(results).noneMatch(DataResult::isFailure);
        simulation.checkHistory();
    }

    @Test
    void outvotedReplicaDoesNotServeAgainAfterARestart() {
        startCluster(3, FULL_PAGE_BYTES);
        SimulatedNode node = getFollowers().get(0);
        Map<String, String> expected = readRows(node);
        changeRow(node, 1);
        boolean[] offersBlocked = {true};
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> !offersBlocked[0]
                        || message.getRaft().getMessagesList().stream().noneMatch(raft -> raft.hasSnapshotReply()));
        requestScrub();
        waitForStatus(status -> status.getDamagedReplicaCount() == 1);
        simulation.awaitResult(done -> node.getRaftHost().requestFlush(() -> done.accept(true)));
        node.getProcess().crash();
        node.start();

        simulation.waitUntil(
                "it asked again", () -> !node.getRaftHost().describeRebuilds().isEmpty());
        offersBlocked[0] = false;
        assertThat(waitForStatus(status -> status.getPendingShardCount() == 0).getOutvotedReplicaCount())
                .isEqualTo(1);
        assertAllReplicasHold(expected);
    }

    @Test
    void twoOfFiveReplicasAreRebuiltOneAfterTheOther() {
        startCluster(5, FULL_PAGE_BYTES);
        Map<String, String> expected = readRows(getLeader());
        changeRow(getLeader(), 1);
        changeRow(getFollowers().get(0), 1);
        requestScrub();

        waitUntilRebuiltOneAtATime(expected);
        assertThat(waitForStatus(status -> status.getPendingShardCount() == 0).getOutvotedReplicaCount())
                .isEqualTo(2);
    }

    @Test
    void withoutAMajorityNothingIsDiscardedAndStatusSaysSoUntilACleanPass() {
        startCluster(3, FULL_PAGE_BYTES);
        List<SimulatedNode> followers = getFollowers();
        changeRow(followers.get(0), 1);
        changeRow(followers.get(1), 2);
        List<Map<String, String>> rows =
                getServers().stream().map(ScrubTest::readRows).toList();

        ScrubStatus conflict = runScrub();
        assertThat(conflict.getConflictingShardCount()).isEqualTo(1);
        assertThat(conflict.getProblemsList()).singleElement().asString().contains("shard 0", "without a majority");
        assertThat(getServers().stream().map(ScrubTest::readRows)).containsExactlyElementsOf(rows);
        assertThat(simulation.readStatus().getProblemsList()).anyMatch(problem -> problem.getRefusesRows());
        AdminReply health = simulation.awaitResult(callback -> simulation
                .getCluster()
                .startClient()
                .client()
                .sendAdminRequest(
                        AdminRequest.newBuilder()
                                .setClusterHealth(ClusterHealthQuery.getDefaultInstance())
                                .build(),
                        30_000,
                        callback));
        assertThat(health.getClusterHealth().getOk()).isFalse();
        assertThat(health.getClusterHealth().getSummary()).contains("1 refuse some of their rows");

        // Copies of the leader's replica do not show that it was the right one.
        followers.forEach(this::emptyDisk);
        assertThat(runScrub().getConflictingShardCount()).isEqualTo(1);

        getServers().forEach(node -> node.getDisk().getSavedRows().clear());
        assertThat(runScrub().getProblemsList()).isEmpty();
        assertAllReplicasHold(readRows(getLeader()));
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_PAGE_BYTES, 1 << 20})
    void replicaAndItsCopyDoNotOutvoteTheOnlyCorrectReplica(int pageBytes) {
        startCluster(3, pageBytes);
        SimulatedNode leader = getLeader();
        List<SimulatedNode> followers = getFollowers();
        Map<String, String> expected = readRows(leader);
        leader.getStateStore().delete(listRowKeys(leader).get(1));
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> sender == leader.getId()
                        || message.getRaft().getMessagesList().stream().noneMatch(raft -> raft.hasSnapshotReply()));
        rebuildReplica(followers.get(0));
        assertThat(readRows(followers.get(0))).isEqualTo(readRows(leader));

        ScrubStatus status = runScrub();

        assertThat(readRows(followers.get(1))).isEqualTo(expected);
        assertThat(status.getOutvotedReplicaCount()).isZero();
        assertThat(status.getConflictingShardCount()).isEqualTo(1);
        assertThat(getSavedRows(followers.get(1)))
                .containsAll(getSavedRows(leader))
                .hasSize(getSavedRows(leader).size() + 1);
    }

    @Test
    void cleanPassMakesARebuiltReplicaIndependent() {
        startCluster(3, SMALL_PAGE_BYTES);
        List<SimulatedNode> followers = getFollowers();
        Map<String, String> expected = readRows(getLeader());
        rebuildReplica(followers.get(0));
        runScrub();
        changeRow(followers.get(1), 1);

        assertThat(runScrub().getOutvotedReplicaCount()).isEqualTo(1);
        assertAllReplicasHold(expected);
    }

    @Test
    void rowOfAnOutvotedReplicaStaysSavedAndReportedUntilItsFileIsDeleted() {
        startCluster(3, FULL_PAGE_BYTES);
        SimulatedNode correctNode = getLeader();
        getFollowers()
                .forEach(node -> node.getStateStore().delete(listRowKeys(node).get(1)));

        assertThat(runScrub().getOutvotedReplicaCount()).isEqualTo(1);

        assertThat(getSavedRows(correctNode)).hasSize(KEY_COUNT);
        assertThat(waitForStatus(status -> status.getSavedFileCount() == 3).getSavedFilesList())
                .hasSize(3);
        getServers().forEach(node -> node.getDisk().getSavedRows().clear());
        waitForStatus(status -> status.getSavedFileCount() == 0);
    }

    @Test
    void passWaitsForAnAbsentReplicaAndSurvivesItsLeader() {
        startCluster(3, SMALL_PAGE_BYTES);
        requestScrub();
        simulation.waitUntil("a step ended", () -> getProgress().getRequested());
        SimulatedNode leader = getLeader();
        leader.getProcess().crash();
        cluster.getScheduler().runFor(10_000);

        ScrubProgress interrupted = getProgress();
        assertThat(interrupted.getRequested()).isTrue();
        leader.start();
        simulation.waitUntil(
                "the pass ended",
                () -> cluster.findShardLeader(0).isPresent() && !getProgress().getRequested());
        assertThat(getProgress().getStartTimeUs()).isEqualTo(interrupted.getStartTimeUs());
    }

    @Test
    void scrubFindsADamagedFileThatNoReadMeets() {
        startCluster(3, FULL_PAGE_BYTES);
        Map<String, String> expected = readRows(getLeader());
        damageRow(getFollowers().get(0), 5);

        runScrub();
        assertAllReplicasHold(expected);
    }

    /** The reads that meet the damage fill the server's limit of store reads, so a leak would block all later ones. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void readsThatMeetDamageAreAnsweredByAPeer(int roundCount) {
        startCluster(3, FULL_PAGE_BYTES);
        Map<String, String> expected = readRows(getLeader());
        SimulatedNode preferredLeader = getLeader();
        for (int round = 0; round < roundCount; round++) {
            List<byte[]> keys = listRowKeys(preferredLeader);
            preferredLeader.getDisk().corruptRange(KeyRange.createClosed(keys.get(0), keys.get(KEY_COUNT - 1)));
            assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                    .noneMatch(DataResult::isFailure);
            simulation.waitUntil(
                    "it led again", () -> cluster.findShardLeader(0).equals(Optional.of(preferredLeader)));
        }

        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        assertThat(getLeader()).isSameAs(preferredLeader);
        assertAllReplicasHold(expected);
    }

    @Test
    void entryWhoseReadMeetsDamageIsTakenFromASnapshot() {
        startCluster(3, FULL_PAGE_BYTES);
        getFollowers().forEach(node -> damageRow(node, node.getId()));

        assertThat(simulation.runOperations(OperationType.DELETE, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        simulation.waitUntil(
                "both met the damage",
                () -> getFollowers().stream()
                        .allMatch(node -> !node.getRaftHost().describeRebuilds().isEmpty()));
        simulation.waitUntil(
                "both were rebuilt",
                () -> getServers().stream()
                        .allMatch(node -> node.getRaftHost().describeRebuilds().isEmpty()));
        assertAllReplicasHold(Map.of());
    }

    @Test
    void twoDamagedReplicasNeverLackTheirStateTogether() {
        startCluster(3, FULL_PAGE_BYTES);
        Map<String, String> expected = readRows(getLeader());
        damageRow(getLeader(), 1);
        damageRow(getFollowers().get(0), 2);
        requestScrub();

        waitUntilRebuiltOneAtATime(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void replicasWithoutAnUndamagedPeerKeepTheirStateAndSaySo(int replicaCount) {
        startCluster(replicaCount, FULL_PAGE_BYTES);
        getServers().forEach(node -> damageRow(node, 1));

        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .anyMatch(DataResult::isFailure)
                .noneMatch(result -> result.status() == DataResult.Status.NO_MATCH);
        assertAllReplicasAreKeptAsDamaged();
    }

    @Test
    void damagedReplicaKeepsItsRowsIfItsPeersHaveDamageThatNoReadHasMet() {
        startCluster(3, FULL_PAGE_BYTES);
        damageRow(getLeader(), 1);
        damageRow(getFollowers().get(0), 2);

        readDamagedRow(getFollowers().get(1));

        assertAllReplicasAreKeptAsDamaged();
        simulation.waitWhile(() -> Optional.of(simulation.readStatus())
                .filter(status -> status.getUnavailableShardCount() == 0)
                .map(String::valueOf));
    }

    @Test
    void damageThatIsMetWhileAReplicaOpensCostsOnlyThatReplica() {
        startCluster(3, FULL_PAGE_BYTES);
        Map<String, String> expected = readRows(getLeader());
        SimulatedNode node = getFollowers().get(0);
        simulation.awaitResult(done -> node.getRaftHost().requestFlush(() -> done.accept(true)));
        node.getProcess().crash();
        node.getDisk().corruptRange(RaftHost.getGroupRange(0));

        node.start();

        assertThat(node.isRunning()).isTrue();
        simulation.startCluster();
        assertAllReplicasHold(expected);
    }

    @Test
    void damageThatNoRebuildRemovesLeavesTheNodeUpAndNamesTheRemedy() {
        startCluster(3, FULL_PAGE_BYTES);
        SimulatedNode node = getLeader();
        node.getDisk().corruptRange(new KeyRange(new byte[0], new byte[] {-1}));

        assertThat(simulation.runOperations(OperationType.GET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
        assertThat(waitForStatus(status -> status.getDamagedReplicaCount() == 1).getProblems(0))
                .contains("whole store, which it replaces once");
        assertThat(node.isRunning()).isTrue();
    }

    @Test
    void laggingReplicaKeepsItsRowsForASalvageIfItsOnlySourceIsDamaged() {
        startCluster(1, 3, FULL_PAGE_BYTES, RaftOptions.DEFAULT.withLimits(RaftLimits.TINY));
        SimulatedNode source = getLeader();
        SimulatedNode lagging = getFollowers().get(0);
        SimulatedNode dead = getFollowers().get(1);
        lagging.getProcess().pause();
        cluster.getNetwork().isolateNodes(List.of(lagging.getId()));
        for (int round = 0; round < 30; round++) {
            simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        }
        dead.getProcess().crash();
        damageRow(source, 1);

        cluster.getNetwork().unblockAllLinks();
        lagging.getProcess().resume();

        waitForStatus(status -> status.getDamagedReplicaCount() == 1);
        assertThat(lagging.findShardState(0)).isNull();
        SalvageRows request =
                SalvageRows.newBuilder().setMaxBytes(FULL_PAGE_BYTES).build();
        QueryResult result = simulation.awaitResult(
                done -> cluster.startClient().client().salvageRows(0, lagging.getId(), request, 10_000, done));
        assertThat(result.reply().getRowsCount()).isEqualTo(KEY_COUNT);
    }

    /** One replica at a time loses a row silently, or is rebuilt from any peer, in any order with scrubs and restarts. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void scrubNeverDestroysTheLastCopyOfARow(long seed) {
        startCluster(seed, 3, 4 * SMALL_PAGE_BYTES);
        RandomGenerator random = cluster.getScheduler().createRandom();
        List<byte[]> storedKeys = listRowKeys(getLeader());
        byte[] storedKey = storedKeys.get(random.nextInt(KEY_COUNT));
        List<SimulatedNode> faultyNodes = new ArrayList<>(getServers());
        SimulatedNode correctNode = faultyNodes.remove(random.nextInt(3));
        for (int step = 0; step < 12; step++) {
            SimulatedNode node = faultyNodes.get(random.nextInt(2));
            switch (random.nextInt(4)) {
                case 0 -> node.getStateStore().delete(storedKey);
                case 1 -> rebuildReplica(node);
                case 2 -> requestScrub();
                default -> getServers().get(random.nextInt(3)).getProcess().crash();
            }
            cluster.getScheduler().runFor(random.nextInt(1_000));
            simulation.startCluster();
        }
        runScrub();

        if (correctNode.getStateStore().get(storedKey) == null) {
            assertThat(correctNode.getDisk().getSavedRows().values().stream().flatMap(List::stream))
                    .anyMatch(row -> ByteString.copyFrom(storedKey).endsWith(row.getKey()));
        }
        assertThat(listRowKeys(correctNode)).hasSizeGreaterThanOrEqualTo(KEY_COUNT - 1);
    }

    private void assertAllReplicasAreKeptAsDamaged() {
        assertThat(waitForStatus(status ->
                                status.getDamagedReplicaCount() == getServers().size())
                        .getProblemsList())
                .isNotEmpty()
                .allMatch(problem -> problem.contains("salvage --shard 0"));
        assertThat(getServers()).allMatch(node -> node.isRunning() && node.findShardState(0) != null);
    }

    private void startCluster(int replicaCount, int pageBytes) {
        startCluster(1, replicaCount, pageBytes);
    }

    private void startCluster(long seed, int replicaCount, int pageBytes) {
        startCluster(seed, replicaCount, pageBytes, RaftOptions.DEFAULT);
    }

    private void startCluster(long seed, int replicaCount, int pageBytes, RaftOptions options) {
        simulation = new Simulation(
                seed,
                new ClusterShape(3, replicaCount, 1, replicaCount, 8, 1, 4, false, pageBytes, 4_096, options),
                RuleSet.PRODUCTION,
                KEY_COUNT);
        cluster = simulation.getCluster();
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        simulation.waitUntil(
                "every replica applied the writes",
                () -> getServers().stream().allMatch(node -> listRowKeys(node).size() == KEY_COUNT));
    }

    private void emptyDisk(SimulatedNode node) {
        node.replaceDisk(new FakeDisk(cluster.getScheduler()));
        simulation.startCluster();
    }

    private void rebuildReplica(SimulatedNode node) {
        readDamagedRow(node);
        simulation.startCluster();
    }

    private static void readDamagedRow(SimulatedNode node) {
        byte[] storedKey = listRowKeys(node).get(0);
        damageRow(node, 0);
        node.getStateStore().read(List.of(storedKey), 0, values -> {});
    }

    private static List<Row> getSavedRows(SimulatedNode node) {
        return node.getDisk().getSavedRows().values().iterator().next();
    }

    private void requestScrub() {
        simulation.requireOutcome(
                Command.newBuilder()
                        .setId("scrub-" + ++scrubCount)
                        .setStartScrub(StartScrubCommand.getDefaultInstance())
                        .build(),
                OUTCOME_STATUS_OK);
    }

    private ScrubStatus runScrub() {
        requestScrub();
        return waitForStatus(status -> status.getPendingShardCount() == 0);
    }

    private ScrubStatus waitForStatus(Predicate<ScrubStatus> condition) {
        simulation.waitWhile(() -> Optional.of(simulation.readStatus().getScrub())
                .filter(condition.negate())
                .map(String::valueOf));
        return simulation.readStatus().getScrub();
    }

    private void waitUntilRebuiltOneAtATime(Map<String, String> expected) {
        List<SimulatedNode> rebuiltNodes = new ArrayList<>();
        simulation.waitUntil("two replicas were rebuilt", () -> {
            List<SimulatedNode> stateless = getServers().stream()
                    .filter(node -> node.findShardState(0) == null)
                    .toList();
            assertThat(stateless).hasSizeLessThan(2);
            stateless.stream().filter(node -> !rebuiltNodes.contains(node)).forEach(rebuiltNodes::add);
            return rebuiltNodes.size() == 2 && stateless.isEmpty();
        });
        assertAllReplicasHold(expected);
    }

    private void assertAllReplicasHold(Map<String, String> expected) {
        assertThat(getServers()).allSatisfy(node -> assertThat(readRows(node)).isEqualTo(expected));
        simulation.checkHistory();
    }

    private static void changeRow(SimulatedNode node, int value) {
        WrongRows.replaceValue(node, listRowKeys(node).get(0), (byte) value);
    }

    private static void flipPositionBit(SimulatedNode node) {
        WrongRows.flipPositionBit(node, 0);
    }

    private static void damageRow(SimulatedNode node, int index) {
        byte[] key = listRowKeys(node).get(index);
        node.getDisk().corruptRange(KeyRange.createClosed(key, key));
    }

    private static List<byte[]> listRowKeys(SimulatedNode node) {
        return readRows(node).keySet().stream().map(HexFormat.of()::parseHex).toList();
    }

    /** Returns the stored keys and values in hex. It throws if a damaged range remains. */
    private static Map<String, String> readRows(SimulatedNode node) {
        Map<String, String> rows = new TreeMap<>();
        KeyRange range = RaftHost.getGroupRange(0);
        node.getStateStore().scan(range.start(), range.end(), (key, value) -> {
            if (KeySpace.containsKey(key)) {
                rows.put(HexFormat.of().formatHex(key), HexFormat.of().formatHex(value));
            }
            return true;
        });
        return rows;
    }

    private ScrubProgress getProgress() {
        return Objects.requireNonNull(getLeader().findShardState(0)).getScrub();
    }

    private enum Divergence {
        CHANGED,
        MISSING,
        EXTRA
    }
}
