package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.ReplicaState;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.raft.RaftProbe;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import io.shardfence.simulator.fault.WrongRows;
import io.shardfence.simulator.workload.KeySpace;
import io.shardfence.transfer.TransferProbe;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has all rows, and sends them as table files to shard 1, whose replicas are on three other servers. */
class StagedCopyTest {
    private static final int CHUNK_COUNT = 4;
    private static final int ROW_COUNT = 200;
    private static final ByteString VALUE = ByteString.copyFrom(new byte[40 << 10]);
    /** Makes each table file 1 MiB. */
    private static final int CAPACITY_BYTES = 64 << 20;

    private static final int REPAIR_TIMEOUT_MS = 600_000;
    private static final long TIMEOUT_MS = 10_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(6, 2, CHUNK_COUNT, 1, 8), RuleSet.PRODUCTION, 1);
    private final SimulatedCluster cluster = simulation.getCluster();
    private List<SimulatedNode> recipients;
    private SimulatedNode follower;

    @BeforeEach
    void writeRows() {
        simulation.startCluster();
        cluster.getMembers().forEach(node -> node.getDisk().setCapacity(CAPACITY_BYTES));
        updateSettings("timeout", Settings.newBuilder().setRepairTimeoutMs(REPAIR_TIMEOUT_MS));
        for (int index = 0; index < ROW_COUNT; index++) {
            assertThat(runOperation(OPERATION_KIND_SET, index, VALUE).isFailure())
                    .isFalse();
        }
        cluster.getScheduler().runFor(TIMEOUT_MS);
        recipients = cluster.getTopology().getShards(1).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
        follower = recipients.get(2);
    }

    @Test
    void shardServesAgainWhenAFollowerThatMissedTheCopyReplacesItsLeader() {
        Runnable resumeFollower = NodeFaults.pauseNode(follower);
        beginReshard();
        waitForCommit();
        cluster.getScheduler().runFor(20_000);

        cluster.findShardLeader(1).orElseThrow().retire();
        resumeFollower.run();

        assertThat(runOperation(OPERATION_KIND_SET, 0, VALUE).isFailure()).isFalse();
        waitForAllRows(follower);
    }

    /** Any replica may export, so only the last one has the right position. */
    @Test
    void rowAtAWrongPositionIsCopiedFromAnotherReplica() {
        cluster.getTopology()
                .getShards(0)
                .getReplicasList()
                .subList(0, 2)
                .forEach(id -> WrongRows.flipPositionBit(cluster.getNode(id), 0));

        beginReshard();
        waitForCommit();

        for (int index = 0; index < ROW_COUNT; index++) {
            assertThat(runOperation(OPERATION_KIND_GET, index, ByteString.EMPTY).value())
                    .isEqualTo(VALUE);
        }
    }

    @Test
    void moveWhoseFilesAlwaysFailSaysSoAndIsAborted() {
        FakeNetwork.MessageFilter filter = (sender, receiver, lane, message) -> lane != Lane.TABLE;
        cluster.getNetwork().addFilter(filter);
        beginReshard();

        simulation.waitUntil("the stalled move is aborted", () -> countHits(CoordinatorProbe.STALLED_MOVE_ABORTED) > 0);
        while (!simulation.readJob("job").getWaitingFor().contains("repeatedly fails to export")) {
            assertThat(countHits(CoordinatorProbe.STALLED_MOVE_ABORTED)).isEqualTo(1);
            cluster.getScheduler().runFor(1_000);
        }

        cluster.getNetwork().removeFilter(filter);
        waitForCommit();
    }

    @ParameterizedTest
    @ValueSource(ints = {30_000, 50_000})
    void throttledReshardCommitsWhileEachHotRowHasAWriteInTheLog(int syncDelayUs) {
        cluster.getMembers().forEach(node -> node.getDisk().setSyncDelayUs(syncDelayUs, syncDelayUs));
        for (int index = 0; index < 32; index++) {
            rewriteRow(index % 16);
        }
        Command.Builder reshard = Commands.createReshard("job", "0%..100%", List.of(1)).toBuilder();
        reshard.getReshardBuilder().setBytesPerSecond(1 << 20);
        simulation.requireOutcome(reshard.build(), OUTCOME_STATUS_OK);
        releaseHold();

        cluster.getScheduler().waitUntil(() -> simulation.getCommittedState().getMapVersion() > 0, 4 * TIMEOUT_MS);
    }

    /** With the server rate only the leader exports. */
    @ParameterizedTest
    @EnumSource(names = {"DATA", "TABLE"})
    void donorHandsOverIfOnlySmallMessagesReachTheRecipient(Lane brokenLane) {
        updateSettings("rate", Settings.newBuilder().setServerBytesPerSecond(100 << 20));
        int donorLeader = cluster.findShardLeader(0).orElseThrow().getId();
        int recipientLeader = cluster.findShardLeader(1).orElseThrow().getId();
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        sender != donorLeader || receiver != recipientLeader || lane != brokenLane);

        beginReshard();

        waitForCommit();
    }

    @Test
    void noFileIsKeptForADeadMember() {
        follower.retire();
        beginReshard();
        waitForCommit();
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(recipients.subList(0, 2))
                .allMatch(node -> getTableFiles(node).listIds().isEmpty());
    }

    @Test
    void memberThatMissedAnAbortedCopyNeedsNeitherItsFilesNorASnapshot() {
        Runnable restartFollower = NodeFaults.crashNode(follower);
        beginSlowReshard();
        simulation.requireOutcome(Commands.createAbort("abort", "job", false), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);

        restartFollower.run();
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(simulation.readStatus().getProblemsList()).isEmpty();
        assertThat(countHits(RaftProbe.SNAPSHOT_INSTALLED)).isZero();
    }

    /** Seed 827173 of 0.5.0. No replica has the rows of the confirmed copy in the end. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uncommittedCopyDoesNotCostTheShardWhenItsHoldersLoseTheirDisksInTurn(boolean aborts) {
        boolean[] blocksPrepare = {true};
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) ->
                        !blocksPrepare[0] || !message.getCopyRequest().hasPrepare());
        Runnable restartFollower = NodeFaults.crashNode(follower);
        beginReshard();
        simulation.waitUntil(
                "the copy is confirmed",
                () -> recipients.subList(0, 2).stream()
                        .allMatch(node -> node.findShardState(1).getCopies().getAll().stream()
                                .anyMatch(copy -> copy.getCursor().getScanComplete())));
        simulation.requireOutcome(
                aborts ? Commands.createAbort("abort", "job", false) : Commands.createStop("stop"), OUTCOME_STATUS_OK);
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> !blocksPrepare[0]
                        || message.getRaft().getMessagesList().stream().noneMatch(RaftMessage::hasSnapshotReply));

        restartFollower.run();
        for (SimulatedNode holder : recipients.subList(0, 2)) {
            cluster.getScheduler().runFor(TIMEOUT_MS);
            holder.replaceDisk(new FakeDisk(cluster.getScheduler()));
            holder.getDisk().setCapacity(CAPACITY_BYTES);
            holder.start();
        }
        blocksPrepare[0] = false;
        simulation.startCluster();

        if (aborts) {
            simulation.requireOutcome(Commands.createReshard("again", "0%..100%", List.of(1)), OUTCOME_STATUS_OK);
        } else {
            simulation.requireOutcome(Commands.createStart("resume"), OUTCOME_STATUS_OK);
        }
        waitForCommit(aborts ? "again" : "job");
        recipients.forEach(this::waitForAllRows);
    }

    /** Seed 7002308 of 0.5.0, except that the second disk fails only once the first is usable, as the limit on wrong disks requires. */
    @Test
    void committedCopySurvivesAnAbsentMemberAndOldDisksOfItsHoldersInTurn() {
        List<FakeDisk> oldDisks = commitCopyWithoutFollower();

        for (int index = 0; index < 2; index++) {
            SimulatedNode holder = recipients.get(index);
            holder.replaceDisk(oldDisks.get(index));
            simulation.waitUntil(holder + " is not usable", () -> !isUsable(holder));
            holder.start();
            follower.start();
            simulation.waitUntil(holder + " is usable", () -> isUsable(holder));
            assertThat(KeySpace.countRows(holder.findShardState(1))).isEqualTo(ROW_COUNT);
        }

        recipients.forEach(this::waitForAllRows);
    }

    @Test
    void lossOfACommittedCopyOnOldDisksOfBothHoldersIsReportedUntilOneGetsItsDiskBack() {
        List<FakeDisk> oldDisks = commitCopyWithoutFollower();
        FakeDisk currentDisk = recipients.get(0).getDisk();

        for (int index = 0; index < 2; index++) {
            recipients.get(index).replaceDisk(oldDisks.get(index));
        }
        recipients.forEach(SimulatedNode::start);

        // The simulator's own check fails as soon as a committed entry is replaced.
        cluster.getScheduler().runFor(TIMEOUT_MS);
        assertThat(recipients)
                .allSatisfy(node -> assertThat(node.getRaftHost().getWaitingReplicas())
                        .anyMatch(waiting -> waiting.getGroup() == 1 && waiting.getUnreachedWitnessIndex() > 0));

        recipients.get(0).replaceDisk(currentDisk);
        recipients.get(0).start();
        recipients.forEach(this::waitForAllRows);
    }

    @Test
    void memberWithoutSpaceForRowsThatHaveComeAndGoneCatchesUp() {
        Runnable restartFollower = NodeFaults.crashNode(follower);
        recipients.forEach(node -> node.getDisk().setCapacity(4L * CAPACITY_BYTES));
        beginReshard();
        waitForCommit();
        simulation.requireOutcome(Commands.createReshard("return", "0%..100%", List.of(0)), OUTCOME_STATUS_OK);
        waitForCommit("return");
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        long mapVersion = simulation.getCommittedState().getMapVersion();
        // Without coordinators, the replica cannot move to a larger disk.
        cluster.getMembers().stream().filter(SimulatedNode::isCoordinator).forEach(NodeFaults::pauseNode);

        follower.getDisk().setCapacity((long) ROW_COUNT * VALUE.size() / 2);
        restartFollower.run();

        simulation.waitUntil("the follower applied both commits", () -> {
            ShardState state = follower.findShardState(1);
            return state != null && state.getMapVersion() == mapVersion;
        });
    }

    @Test
    void slowMemberSlowsTheCopyAndStaysUsable() {
        long openTimeMs = cluster.getScheduler().getNowMs() + 8_000;
        cluster.getNetwork()
                .addFilter((sender, receiver, lane, message) -> receiver != follower.getId()
                        || !message.getTransfer().hasPiece()
                        || cluster.getScheduler().getNowMs() >= openTimeMs);
        beginReshard();

        cluster.getScheduler().runFor(7_000);

        assertThat(simulation.readStatus().getProblemsList()).isEmpty();
        assertThat(simulation.readJob("job").getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
        assertCommitsWithoutSnapshot();
    }

    @Test
    void memberThatReturnsDuringTheScanRewindsItAndNeedsNoSnapshot() {
        Runnable restartFollower = NodeFaults.crashNode(follower);
        beginSlowReshard();

        restartFollower.run();

        assertCommitsWithoutSnapshot();
    }

    @Test
    void lossOfAFileOnEveryReplicaCostsOnlyThatFile() {
        beginReshard();
        simulation.waitUntil("the log names a file", () -> countHits(ShardProbe.TABLE_INGESTED) > 0);
        for (SimulatedNode node : recipients) {
            FakeTableFiles files = getTableFiles(node);
            files.listIds().forEach(id -> files.damageFile(id, FakeTableFiles.Damage.LOST));
        }

        NodeFaults.powerOff(recipients).run();

        assertCommitsWithoutSnapshot();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void corruptFileAtAnySourceOfTheChainCostsNoSnapshot(int sourceIndex) {
        // Any replica of the donor may export.
        List<Integer> sourceIds = sourceIndex == 0
                ? cluster.getTopology().getShards(0).getReplicasList()
                : List.of(cluster.getTopology().getShards(1).getReplicas(sourceIndex - 1));
        List<FakeTableFiles> sources =
                sourceIds.stream().map(id -> getTableFiles(cluster.getNode(id))).toList();
        beginSlowReshard();
        Set<Long> knownIds = new HashSet<>();
        sources.forEach(files -> knownIds.addAll(files.listIds()));
        // Each new file is damaged at once, and so before its verification.
        simulation.waitUntil("a replica has fetched a corrupt file", () -> {
            sources.forEach(files -> files.listIds().stream()
                    .filter(knownIds::add)
                    .forEach(id -> files.damageFile(id, FakeTableFiles.Damage.CORRUPT)));
            return countHits(TransferProbe.FETCHED_FILE_CORRUPT) > 0;
        });

        assertCommitsWithoutSnapshot();
        for (int index = 0; index < ROW_COUNT; index++) {
            assertThat(runOperation(OPERATION_KIND_GET, index, ByteString.EMPTY).value())
                    .isEqualTo(VALUE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedIngestionsOnEveryReplicaCostNoSnapshot(boolean losesPower) {
        recipients.forEach(node -> getTableFiles(node).setDamagesVerifiedFiles(true));

        beginReshard();
        simulation.waitUntil("ingestions have failed", () -> countHits(ShardProbe.INGESTION_FAILED) >= 10);
        recipients.forEach(node -> getTableFiles(node).setDamagesVerifiedFiles(false));
        if (losesPower) {
            NodeFaults.powerOff(recipients).run();
        }

        assertCommitsWithoutSnapshot();
    }

    @Test
    void failedIngestionOfARebuildRepeatsOnlyThatFile() {
        beginReshard();
        waitForCommit();
        cluster.getScheduler().runFor(60_000);

        follower.replaceDisk(new FakeDisk(cluster.getScheduler()));
        follower.getDisk().setCapacity(CAPACITY_BYTES);
        follower.start();
        getTableFiles(follower).setDamagesVerifiedFiles(true);

        waitForAllRows(follower);
        assertThat(countHits(RaftProbe.SNAPSHOT_INGESTION_FAILED)).isPositive();
        assertThat(countHits(RaftProbe.SNAPSHOT_ABANDONED)).isZero();
    }

    @Test
    void powerLossAtTheCommitLosesNoRowAndNeedsNoSnapshot() {
        beginReshard();
        simulation.waitUntil(
                "the job commits", () -> simulation.getCommittedState().getMapVersion() > 0);

        NodeFaults.powerOff(recipients).run();

        assertCommitsWithoutSnapshot();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobEndsWhenAMemberFailsForGoodDuringTheScan(boolean hangsDisk) {
        beginSlowReshard();

        if (hangsDisk) {
            NodeFaults.stallDisk(follower, REPAIR_TIMEOUT_MS);
        } else {
            follower.retire();
        }
        cluster.getScheduler().runFor(TIMEOUT_MS);

        assertThat(simulation.readJob("job").getWaitingFor()).contains("a replica of shard 1 that is absent");
        waitForCommit();
        assertThat(runOperation(OPERATION_KIND_GET, 0, ByteString.EMPTY).value())
                .isEqualTo(VALUE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebootBesideTheBalancerCostsNoSnapshot(boolean duringAMove) {
        updateSettings("rate", Settings.newBuilder().setServerBytesPerSecond(1 << 20));
        if (duringAMove) {
            releaseHold();
            simulation.waitUntil("the log names a file", () -> countHits(ShardProbe.TABLE_INGESTED) > 0);
        }
        Runnable restartFollower = NodeFaults.powerOff(List.of(follower));
        if (!duringAMove) {
            cluster.getScheduler().runFor(30_000);
            releaseHold();
        }

        cluster.getScheduler().runFor(120_000);
        assertThat(simulation.readStatus().getBalancerWaitingFor()).contains("a replica of shard 1 that is absent");
        restartFollower.run();

        simulation.waitUntil(
                "two chunks have moved", () -> simulation.getCommittedState().getMapVersion() == 2);
        assertThat(countHits(RaftProbe.SNAPSHOT_INSTALLED)).isZero();
    }

    private void beginReshard() {
        simulation.requireOutcome(Commands.createReshard("job", "0%..100%", List.of(1)), OUTCOME_STATUS_OK);
        releaseHold();
    }

    /** Returns when some of the files are ingested. */
    private void beginSlowReshard() {
        updateSettings("rate", Settings.newBuilder().setServerBytesPerSecond(1 << 20));
        beginReshard();
        simulation.waitUntil("files are ingested", () -> countHits(ShardProbe.TABLE_INGESTED) >= 3);
    }

    private void releaseHold() {
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
    }

    private void updateSettings(String commandId, Settings.Builder settings) {
        simulation.requireOutcome(Commands.createSettingsUpdate(commandId, settings), OUTCOME_STATUS_OK);
    }

    private void assertCommitsWithoutSnapshot() {
        waitForCommit();
        recipients.forEach(this::waitForAllRows);
        assertThat(countHits(RaftProbe.SNAPSHOT_INSTALLED)).isZero();
    }

    private void waitForCommit() {
        waitForCommit("job");
    }

    private void waitForCommit(String jobId) {
        simulation.waitWhile(() -> Optional.of(simulation.readJob(jobId))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
    }

    /** Returns the recipients' disks from before the copy. */
    private List<FakeDisk> commitCopyWithoutFollower() {
        List<FakeDisk> oldDisks =
                recipients.stream().map(node -> node.getDisk().copy()).toList();
        follower.getProcess().crash();
        beginReshard();
        waitForCommit();
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        return oldDisks;
    }

    private void waitForAllRows(SimulatedNode node) {
        simulation.waitUntil(node + " has all rows", () -> {
            ShardState state = node.findShardState(1);
            return state != null && KeySpace.countRows(state) == ROW_COUNT;
        });
    }

    /** Writes the row again and again, one write at a time. */
    private void rewriteRow(int index) {
        simulation
                .getOperator()
                .getClient()
                .client()
                .execute(
                        OPERATION_KIND_SET,
                        ByteString.copyFromUtf8("row" + index),
                        VALUE,
                        TIMEOUT_MS,
                        result -> rewriteRow(index));
    }

    private DataResult runOperation(OperationKind kind, int index, ByteString value) {
        ByteString key = ByteString.copyFromUtf8("row" + index);
        return simulation.awaitResult(callback ->
                simulation.getOperator().getClient().client().execute(kind, key, value, TIMEOUT_MS, callback));
    }

    /** Returns whether a running leader of shard 1 reports {@code member} as usable. */
    private boolean isUsable(SimulatedNode member) {
        return recipients.stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.getRaftHost().describeLedGroups().stream())
                .filter(group -> group.getGroup() == 1)
                .flatMap(group -> group.getMembersList().stream())
                .anyMatch(health ->
                        health.getNode() == member.getId() && health.getState() == ReplicaState.REPLICA_STATE_USABLE);
    }

    private long countHits(Enum<?> probe) {
        return cluster.getProbeCounts().getOrDefault(probe, 0L);
    }

    private static FakeTableFiles getTableFiles(SimulatedNode node) {
        return node.getStateStore().getTableFiles();
    }
}
