package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.checker.Promise;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CopyRecord;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.invariant.CommittedState;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 400 shards of 3 replicas on 16 servers, 1.8 million chunks and 250 concurrent moves, under all invariants. */
class FullSizeScenariosTest {
    private static final int SHARD_COUNT = 400;
    private static final int MOVE_COUNT = 250;
    private static final int KEY_COUNT = 4_000;
    private static final long LEADER_CHANGE_INTERVAL_MS = 3_000;
    private static final long ABORT_SPACING_US = 250;

    private final Simulation simulation = new Simulation(
            1,
            ClusterShape.createStopped(16, SHARD_COUNT, 1_800_000, SHARD_COUNT / 2, MOVE_COUNT),
            RuleSet.PRODUCTION,
            KEY_COUNT);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final CommittedState committed = simulation.getCommittedState();
    private final FakeNetwork network = cluster.getNetwork();
    private final FakeScheduler scheduler = simulation.getScheduler();
    private final FakeNetwork.MessageFilter copyBlocker =
            (sender, receiver, lane, message) -> !message.hasCopyRequest();

    FullSizeScenariosTest() {
        simulation.startCluster();
        assertThat(simulation.runOperations(OperationType.SET, simulation.getAllKeys()))
                .noneMatch(DataResult::isFailure);
    }

    @Test
    void successorDecidesEveryInheritedMove() {
        List<Long> moves = openMovesWithoutCopying();
        SimulatedNode oldLeader = cluster.findCoordinatorLeader().orElseThrow();

        simulation.getOperator().requestStepDown(LEADER_CHANGE_INTERVAL_MS);
        simulation.waitUntil(
                "another coordinator leads",
                () -> cluster.findCoordinatorLeader()
                        .filter(leader -> leader.getId() != oldLeader.getId())
                        .isPresent());
        assertThat(moves).allMatch(committed::isUndecided);
        network.removeFilter(copyBlocker);
        simulation.waitUntil(
                "every inherited move is decided", () -> moves.stream().noneMatch(committed::isUndecided));

        assertThat(moves).allMatch(committed::isCommitted);
        stopAndCheck();
    }

    @Test
    void stopAnswersOnAVerySlowNetworkAndWithAShardCutOff() {
        openMovesWithoutCopying();
        network.setDefaultProfile(LinkProfile.LAN.withDelayUs(100_000, 200_000).withBytesPerSecond(100_000));
        network.removeFilter(copyBlocker);
        simulation.waitUntil("a move commits on the slow network", () -> committed.getMapVersion() > 0);

        Outcome slowStop = simulation
                .requireOutcome(Commands.createStop("slow", "backup", false), OUTCOME_STATUS_OK)
                .getOutcome();
        assertThat(slowStop.getMovesAborted()).isPositive();
        assertThat(committed.getUndecidedMoves()).isEmpty();

        network.setDefaultProfile(LinkProfile.LAN);
        // The reply waits for the witness shards, and the cut must precede the recipient's next directive.
        simulation
                .getOperator()
                .sendCommand(
                        Commands.createStartByStopId("resume", "slow"), OperatorClient.MAX_TIMEOUT_MS, reply -> {});
        simulation.waitUntil("another move commits", () -> committed.getMapVersion() > slowStop.getMapVersion());
        int shard = committed
                .getCommittedMoves()
                .get(committed.getCommittedMoves().size() - 1)
                .getRecipient();
        FakeNetwork.MessageFilter cut = createShardCut(shard);
        network.addFilter(cut);
        Command stop = Commands.createStop("cut-off", "backup", false);
        long sendTimeMs = scheduler.getNowMs();

        Outcome blocked =
                simulation.requireOutcome(stop, OUTCOME_STATUS_RETRYABLE).getOutcome();
        assertThat(scheduler.getNowMs() - sendTimeMs).isLessThanOrEqualTo(30_000);
        assertThat(blocked.getBlockersList())
                .anyMatch(blocker -> blocker.getShardsList().contains(shard))
                .allMatch(blocker -> blocker.getShardsList().stream().anyMatch(other -> sharesQuorum(shard, other)));

        network.removeFilter(cut);
        assertThat(simulation.requireOutcome(stop, OUTCOME_STATUS_OK).getSafeToSnapshot())
                .isTrue();
        stopAndCheck();
    }

    /** One abort leaves every 250 us, from before the step-down until after the new leader's first directive. */
    @Test
    void abortsAtEveryStepOfACoordinatorElectionAreFinal() {
        for (int round = 0; round < 3; round++) {
            long oldTerm = simulation.readStatus().getTerm();
            Runnable stepDown = () -> simulation.getOperator().requestStepDown(LEADER_CHANGE_INTERVAL_MS);
            runAbortRound(
                    round,
                    Groups.COORDINATOR,
                    stepDown,
                    (sender, receiver, lane, message) -> message.getDirective().getTerm() > oldTerm);
        }
        stopAndCheck();
    }

    /** As above, from the crash of the recipient's leader until its successor reports to the coordinator. */
    @Test
    void abortsAtEveryStepOfAShardElectionAreFinal() {
        for (int round = 0; round < 3; round++) {
            int recipient = SHARD_COUNT - 1 - round;
            SimulatedNode leader = cluster.findShardLeader(recipient).orElseThrow();
            runAbortRound(
                    round,
                    recipient,
                    leader.getProcess()::crash,
                    (sender, receiver, lane, message) -> !leader.isRunning()
                            && message.hasShardReport()
                            && message.getShardReport().getShard() == recipient);
            simulation.getOperator().requestStepDown(LEADER_CHANGE_INTERVAL_MS);
            simulation.startCluster();
        }
        stopAndCheck();
    }

    /**
     * The jobs are ready for their cutover when the election begins, so each abort races with a commit. Half of the aborts
     * start with the election and half with its first granted vote, because a candidate may first wait for a timer.
     */
    private void runAbortRound(int round, int group, Runnable beginElection, FakeNetwork.MessageFilter isElectionOver) {
        long roundEndMs = scheduler.getNowMs() + LEADER_CHANGE_INTERVAL_MS;
        network.addFilter(copyBlocker);
        List<String> jobs =
                IntStream.range(0, 64).mapToObj(index -> beginJob(round, index)).toList();
        simulation.requireOutcome(Commands.createStartByHold("start-" + round, "default"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "every job has a move",
                () -> committed.getUndecidedMoves().stream()
                                .filter(CopyRecord::getReshard)
                                .count()
                        >= jobs.size());
        network.removeFilter(copyBlocker);
        List<Long> voteTimesUs =
                recordSendTimesUs((sender, receiver, lane, message) -> message.getRaft().getMessagesList().stream()
                        .anyMatch(sent ->
                                sent.getGroup() == group && sent.getVoteReply().getGranted()));
        List<Long> electionEndTimesUs = recordSendTimesUs(isElectionOver);
        Map<String, OutcomeStatus> outcomes = new TreeMap<>();

        long electionDeadlineUs = scheduler.getNowUs() + (jobs.size() - 1) * ABORT_SPACING_US;
        sendAborts(jobs.subList(0, jobs.size() / 2), outcomes);
        scheduler.scheduleUs(ABORT_SPACING_US, beginElection);
        simulation.waitUntil("a vote is granted", () -> !voteTimesUs.isEmpty());
        long lastAbortUs = sendAborts(jobs.subList(jobs.size() / 2, jobs.size()), outcomes);
        simulation.waitUntil(
                "the election is over and every abort has a reply",
                () -> !electionEndTimesUs.isEmpty() && outcomes.size() == jobs.size());

        assertThat(electionEndTimesUs.get(0))
                .as("the end of the election")
                .isLessThan(lastAbortUs)
                .isLessThan(electionDeadlineUs);
        assertThat(outcomes).containsValue(OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStop("stop-" + round, "default", false), OUTCOME_STATUS_OK);
        scheduler.runFor(Math.max(0, roundEndMs - scheduler.getNowMs()));
        outcomes.forEach((job, status) -> {
            assertThat(status).isIn(OUTCOME_STATUS_OK, OutcomeStatus.OUTCOME_STATUS_TOO_LATE);
            assertThat(simulation.readJob(job).getState())
                    .isEqualTo(status == OUTCOME_STATUS_OK ? JobState.JOB_STATE_ABORTED : JobState.JOB_STATE_COMMITTED);
        });
    }

    private List<Long> recordSendTimesUs(FakeNetwork.MessageFilter isRecorded) {
        List<Long> timesUs = new ArrayList<>();
        network.addFilter((sender, receiver, lane, message) -> {
            if (isRecorded.accept(sender, receiver, lane, message)) {
                timesUs.add(scheduler.getNowUs());
            }
            return true;
        });
        return timesUs;
    }

    /** Returns the time at which the last one leaves. */
    private long sendAborts(List<String> jobs, Map<String, OutcomeStatus> outcomes) {
        for (int index = 0; index < jobs.size(); index++) {
            String job = jobs.get(index);
            scheduler.scheduleUs(
                    index * ABORT_SPACING_US,
                    () -> simulation
                            .getOperator()
                            .sendCommand(
                                    Commands.createAbort("abort-" + job, job, false),
                                    OperatorClient.MAX_TIMEOUT_MS,
                                    reply ->
                                            outcomes.put(job, reply.getOutcome().getStatus())));
        }
        return scheduler.getNowUs() + (jobs.size() - 1) * ABORT_SPACING_US;
    }

    /** Moves the one chunk of a key, so that the final reads check the job's data. */
    private String beginJob(int round, int index) {
        String job = "job-" + round + "-" + index;
        ChunkSpace space = new ChunkSpace(cluster.getShape().chunkCount());
        int chunk = simulation.getRecorder().getKeys().getChunk(round * 100 + index);
        String range = Positions.formatHex(space.getFirstPosition(chunk)) + ".."
                + Positions.formatHex(space.getFirstPosition(chunk + 1));
        simulation.requireOutcome(
                Commands.createReshard(job, range, List.of(SHARD_COUNT - 1 - round)), OUTCOME_STATUS_OK);
        return job;
    }

    private List<Long> openMovesWithoutCopying() {
        network.addFilter(copyBlocker);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "250 moves are open", () -> committed.getUndecidedMoves().size() == MOVE_COUNT);
        scheduler.runFor(50);
        List<Long> moves = committed.getUndecidedMoves().stream()
                .map(CopyRecord::getMoveId)
                .toList();
        assertThat(moves).hasSize(MOVE_COUNT);
        return moves;
    }

    /** Cutting off the servers of {@code shard} also cuts off every shard that has two of its replicas on them. */
    private boolean sharesQuorum(int shard, int otherShard) {
        List<Integer> replicas = cluster.getTopology().getShards(shard).getReplicasList();
        return cluster.getTopology().getShards(otherShard).getReplicasList().stream()
                        .filter(replicas::contains)
                        .count()
                >= 2;
    }

    private FakeNetwork.MessageFilter createShardCut(int shard) {
        List<Integer> replicas = cluster.getTopology().getShards(shard).getReplicasList();
        return (sender, receiver, lane, message) -> replicas.contains(sender) == replicas.contains(receiver);
    }

    private void stopAndCheck() {
        simulation.requireOutcome(Commands.createStop("final", "final", true), OUTCOME_STATUS_OK);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            int current = shard;
            assertThat(simulation.<Boolean>awaitResult(callback ->
                            simulation.getOperator().takeSnapshot(current, OperatorClient.MAX_TIMEOUT_MS, callback)))
                    .isTrue();
        }
        assertThat(cluster.findCoordinatorLeader()
                        .orElseThrow()
                        .getCoordinator()
                        .getView()
                        .getCopies())
                .as("the stop keeps only the balancer's copies, without their moves")
                .allMatch(copy -> copy.getJob().isEmpty() && copy.getMoveId() == 0);
        // A reshard of all chunks makes those copies obsolete, so no row of theirs may stay.
        simulation.requireOutcome(Commands.createReshard("all", "0%..100%", 0), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createAbort("abort-all", "all"), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Quiescence.findPendingWork(simulation, List.of()));
        assertThat(simulation.checkHistory().getReport(Promise.SNAPSHOT).evidence())
                .containsKey("complete sets checked for gaps and overlaps");
    }
}
