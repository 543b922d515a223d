package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RecoverCoordinatorsReply;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seed in which all coordinators lose their disks or get older ones, beside writes, moves and a reshard, and are recovered
 * under further faults. No write may be lost, no move may commit after an acknowledged stop, and no job after its acknowledged abort.
 */
final class CoordinatorLossRun implements Tracer {
    private final Random random;
    private final RecoveryScript script;
    private final SimulatedCluster cluster;
    private final FakeScheduler scheduler;
    private final Set<Event> events = EnumSet.noneOf(Event.class);
    private boolean isStopAcknowledged;
    private String abortedJob = "";

    /** What a batch of seeds must reach. */
    enum Event {
        EMPTY_DISKS_RECOVERED,
        OLD_DISKS_RECOVERED,
        STOP_LOST,
        ABORT_LOST,
        COMMIT_LOST,
        MOVE_COMPLETED,
        MOVE_ABORTED,
        SERVER_DEAD,
        LEADER_CRASHED_IN_RECOVERY,
        DISKS_LOST_IN_RECOVERY
    }

    CoordinatorLossRun(long seed, RuleSet rules) {
        random = new Random(new SplittableRandom(seed).nextLong());
        script = new RecoveryScript(seed, ClusterShape.drawShape(random, 64), rules);
        cluster = script.getCluster();
        scheduler = cluster.getScheduler();
        cluster.addTracer(this);
    }

    /** Each round loses and recovers the coordinators once. */
    Set<Event> run(int roundCount) {
        script.startWrites(random.nextInt(5, 40));
        script.requireOk(
                Commands.createStart("release", StartCommand.newBuilder().setAll(true)));
        for (int round = 0; round < roundCount; round++) {
            runRound("round-" + round);
        }
        script.reshardAndCheck("final", 0);
        return events;
    }

    @Override
    public void onCoordinatorAction(long index, int ordinal, long term, CoordinatorAction action, boolean accepted) {
        // A replica also replays old entries, and only a leader applies those of its own term.
        boolean isNew = cluster.findCoordinatorLeader()
                .filter(leader -> leader.getCoordinator().getTerm() == term)
                .isPresent();
        if (isNew && isStopAcknowledged && action.getEffects().getCommittedMovesCount() > 0) {
            throw new Violation("WitnessedStopHolds", "entry " + index + " commits a move after an acknowledged stop");
        }
        if (isNew
                && accepted
                && action.hasCommitJob()
                && action.getCommitJob().getJob().equals(abortedJob)) {
            throw new Violation("WitnessedAbortHolds", "entry " + index + " commits the aborted job " + abortedJob);
        }
    }

    private void runRound(String name) {
        int shardCount = cluster.getShape().shardCount();
        scheduler.runFor(random.nextInt(500));
        boolean losesDisks = random.nextInt(3) == 0;
        Map<SimulatedNode, FakeDisk> disks = script.copyCoordinatorDisks();
        script.requireOk(Commands.createReshard(
                name, "0%..60%", List.of(random.nextInt(shardCount), random.nextInt(shardCount))));
        scheduler.runFor(Draws.drawLogUniform(random, 1, 20));
        if (random.nextInt(3) > 0) {
            disks = script.copyCoordinatorDisks();
        }
        boolean losesCommit = random.nextInt(3) == 0;
        int ignorantShard = random.nextInt(shardCount);
        if (losesCommit) {
            disks = runUntilCommit(ignorantShard, disks);
        }
        boolean hasLostCommand = !losesCommit && runUntilCommand(name);
        SimulatedNode deadServer = Draws.pickOne(random, script.listServers());
        if (cluster.getShape().replicaCount() >= 3 && random.nextInt(3) == 0) {
            deadServer.getProcess().crash();
            events.add(Event.SERVER_DEAD);
        }
        script.restartCoordinators(losesDisks ? script.createEmptyDisks() : disks);
        if (losesCommit && !losesDisks) {
            abortBeforeReports(name, ignorantShard);
        }
        scheduler.runFor(Draws.drawLogUniform(random, 10, 20_000));

        AdminReply reply = recoverUnderFaults();
        if (reply.getRecoverCoordinators().getHeld()) {
            events.add(losesDisks ? Event.EMPTY_DISKS_RECOVERED : Event.OLD_DISKS_RECOVERED);
            checkRecovery(reply.getRecoverCoordinators());
        } else {
            assertThat(losesDisks || hasLostCommand)
                    .as("a recovery is needed, but got %s", reply)
                    .isFalse();
            assertThat(script.readStatus().getIdleReason()).isNotEqualTo(ClusterState.ROLLBACK_REASON);
            script.waitForJobs();
        }
        deadServer.start();
        script.waitUntilRecovered();
    }

    /** Ends just after a stop or abort that some shards miss. Returns whether that was acknowledged. */
    private boolean runUntilCommand(String job) {
        int shardCount = cluster.getShape().shardCount();
        int ignorantCount = Math.min(shardCount, random.nextInt(shardCount + 3));
        boolean isStop = random.nextBoolean();
        FakeNetwork.MessageFilter dropDirectives = (sender, receiver, lane, message) ->
                !message.hasDirective() || message.getDirective().getShard() >= ignorantCount;
        cluster.getNetwork().addFilter(dropDirectives);
        OutcomeStatus status = script.runCommand(
                isStop ? Commands.createStop(job + "-stop", "night") : Commands.createAbort(job + "-abort", job));
        cluster.getNetwork().removeFilter(dropDirectives);
        if (status != OUTCOME_STATUS_OK) {
            return false;
        }
        events.add(isStop ? Event.STOP_LOST : Event.ABORT_LOST);
        isStopAcknowledged = isStop;
        abortedJob = isStop ? abortedJob : job;
        // For a while the coordinators hear only the shards that cannot show them their loss.
        FakeNetwork.MessageFilter dropReports =
                RecoveryScript.createReportFilter(cluster.getNetwork(), shard -> shard < ignorantCount);
        cluster.getNetwork().addFilter(dropReports);
        scheduler.schedule(random.nextInt(8_000), () -> cluster.getNetwork().removeFilter(dropReports));
        return true;
    }

    /** Withholds commits from {@code shard}. Returns the coordinators' disks from its first receipt, or else {@code earlierDisks}. */
    private Map<SimulatedNode, FakeDisk> runUntilCommit(int shard, Map<SimulatedNode, FakeDisk> earlierDisks) {
        FakeNetwork.MessageFilter filter = RecoveryScript.createCommitFilter(shard);
        cluster.getNetwork().addFilter(filter);
        boolean hasReceipt = scheduler.runUntil(() -> script.hasReceipt(shard), 1_000);
        Map<SimulatedNode, FakeDisk> disks = hasReceipt ? script.copyCoordinatorDisks() : earlierDisks;
        scheduler.runFor(Draws.drawLogUniform(random, 1, 1_000));
        cluster.getNetwork().removeFilter(filter);
        return disks;
    }

    /** The outdated coordinators hear only {@code shard}, and end its moves by an abort or their timeout. */
    private void abortBeforeReports(String job, int shard) {
        FakeNetwork.MessageFilter dropReports =
                RecoveryScript.createReportFilter(cluster.getNetwork(), reporter -> reporter == shard);
        cluster.getNetwork().addFilter(dropReports);
        scheduler.runFor(random.nextInt(10_000));
        if (random.nextBoolean()) {
            script.runCommand(Commands.createAbort(job + "-late-abort", job));
        }
        cluster.getNetwork().removeFilter(dropReports);
        scheduler.runFor(2_000);
        if (script.readStatus().getIdleReason().equals(ClusterState.ROLLBACK_REASON) && script.keepsReceipt(shard)) {
            events.add(Event.COMMIT_LOST);
        }
    }

    private AdminReply recoverUnderFaults() {
        for (int count = random.nextInt(3); count > 0; count--) {
            script.sendRecovery(reply -> {});
            if (!scheduler.runUntil(script::isRecovering, 10_000)) {
                break;
            }
            scheduler.runFor(Draws.drawLogUniform(random, 1, 5_000));
            if (script.isRecovering() && random.nextInt(3) == 0) {
                script.restartCoordinators(script.createEmptyDisks());
                events.add(Event.DISKS_LOST_IN_RECOVERY);
            } else if (script.isRecovering()) {
                NodeFaults.crashNode(cluster.findCoordinatorLeader().orElseThrow())
                        .run();
                events.add(Event.LEADER_CRASHED_IN_RECOVERY);
            }
        }
        AdminReply reply = script.recoverCoordinators();
        assertThat(reply.getError().getStatus())
                .as(() -> reply + " " + cluster.getShape() + " " + events + " "
                        + cluster.getAllNodes().stream()
                                .map(SimulatedNode::describeState)
                                .toList())
                .isNotEqualTo(OutcomeStatus.OUTCOME_STATUS_RETRYABLE);
        return reply;
    }

    private void checkRecovery(RecoverCoordinatorsReply reply) {
        if (reply.getMovesCompleted() > 0) {
            events.add(Event.MOVE_COMPLETED);
        }
        if (reply.getMovesAborted() > 0) {
            events.add(Event.MOVE_ABORTED);
        }
        assertThat(script.readStatus().getActiveJobsList()).isEmpty();
        script.checkOwnersAndRows();
        isStopAcknowledged = false;
        script.requireOk(Commands.createStartByStopId("end-" + reply.getStopId(), reply.getStopId()));
    }
}
