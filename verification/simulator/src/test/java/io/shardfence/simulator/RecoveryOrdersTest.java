package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.DataLoss;
import io.shardfence.protocol.wire.LostNodesReply;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.simulator.AdvisedOperator.Step;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed loses two servers and some coordinators, beside moves or in a snapshot window, and with survivors that lag. The operator
 * runs some recovery commands in a random order, with interruptions, and then follows the advice. That must end in one cluster that
 * serves, with every lost range named, and no row older than the {@link SurvivingEvidence}.
 * {@code -Dorders.firstSeed} and {@code -Dorders.seedCount} choose other seeds.
 */
class RecoveryOrdersTest extends OutageScenario {
    private static final int CHUNK_COUNT = 64;
    private static final List<Step> RANDOM_STEPS =
            List.of(Step.RESUME_HISTORY, Step.RECOVER_COORDINATORS, Step.RECOVER_LOST_NODES, Step.TRUST_DISKS);

    private final List<SimulatedNode> lostNodes = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private Random random;
    private FakeScheduler scheduler;
    private SurvivingEvidence evidence;
    private final List<SimulatedNode> emptiedNodes = new ArrayList<>();

    /** Every key is written before the loss, and every second one during the recovery, so that a missing row still shows. */
    private int writtenKeyStride = 1;

    /** In seed 35 the surviving coordinator lacks the window, in 52 a shard has four voters, and in 369 a survivor has outdated ones. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("orders.firstSeed", 1);
        return LongStream.concat(
                LongStream.range(firstSeed, firstSeed + Long.getLong("orders.seedCount", 24)),
                LongStream.of(35, 52, 369));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void adviceEndsTheOutageAfterAnyOrderOfCommands(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        script = new LostNodesScript(seed, ClusterShape.createStopped(3 + random.nextInt(5), 4, CHUNK_COUNT, 1, 2));
        cluster = script.cluster;
        scheduler = cluster.getScheduler();
        scheduler.repeat(100, () -> {
            if (writtenKeyStride > 0) {
                script.writeKey(random.nextInt(LostNodesScript.KEY_COUNT) * writtenKeyStride, 1_000);
            }
        });
        evidence = new SurvivingEvidence(script);
        AdvisedOperator operator = new AdvisedOperator(script, lostNodes);
        try {
            loseNodes();
            long lastValueBeforeLoss = script.getLastValue();
            writtenKeyStride = 2;
            runRandomSteps(operator);
            operator.followAdvice();
            writtenKeyStride = 0;
            checkRecovery(operator, lastValueBeforeLoss);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed " + seed + ": " + e + "\n" + events + "\n" + String.join("\n", operator.transcript) + "\n"
                            + describeNodes(),
                    e);
        }
    }

    private void loseNodes() {
        List<SimulatedNode> servers = shuffleNodes(script.listServers());
        List<SimulatedNode> coordinators = shuffleNodes(getNodes(1, 2, 3));
        List<SimulatedNode> laggingNodes = List.of(servers.get(2), coordinators.get(2)).stream()
                .filter(node -> random.nextBoolean())
                .toList();
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        scheduler.runFor(random.nextInt(500));
        NodeFaults.powerOff(laggingNodes);
        scheduler.runFor(Draws.drawLogUniform(random, 100, 8_000));
        if (random.nextInt(3) == 0) {
            events.add(
                    "window " + runCommand(Commands.createVolumeStop("night")).getStatus());
        }
        evidence.endSampling();
        int lostCoordinatorCount = List.of(0, 2, 2, 3).get(random.nextInt(4));
        lostNodes.addAll(servers.subList(0, 2));
        if (lostCoordinatorCount == coordinators.size()) {
            emptiedNodes.addAll(coordinators);
            coordinators.forEach(node -> node.replaceDisk(new FakeDisk(scheduler)));
        } else {
            lostNodes.addAll(coordinators.subList(0, lostCoordinatorCount));
        }
        NodeFaults.powerOff(lostNodes);
        boolean isPowerCut = random.nextBoolean();
        events.add("lagging " + laggingNodes + ", lost " + lostNodes + " with " + lostCoordinatorCount
                + " coordinators, power cut " + isPowerCut);
        script.restartNodes(listSurvivors().stream()
                .filter(node -> isPowerCut || !node.isRunning())
                .toList());
    }

    private void runRandomSteps(AdvisedOperator operator) {
        for (int count = random.nextInt(4); count > 0; count--) {
            Step step = Draws.pickOne(random, RANDOM_STEPS);
            if (random.nextBoolean()) {
                operator.runStep(step);
                continue;
            }
            operator.startStep(step, message -> {});
            scheduler.runFor(Draws.drawLogUniform(random, 1_000, 12_000));
            SimulatedNode restarted = Draws.pickOne(random, listSurvivors());
            events.add(step + " beside a restart of " + restarted + " at " + scheduler.getNowMs() + " ms");
            script.restartNodes(List.of(restarted));
        }
    }

    private void checkRecovery(AdvisedOperator operator, long lastValueBeforeLoss) {
        LostNodesReply reply = script.recoverNodes(lostNodes);
        assertThat(reply.getProblem()).isEmpty();
        script.assertMissingRowsAreNamed(reply);
        assertThat(script.countKeysNotFound()).isZero();
        evidence.assertNoReadIsOlder(listSurvivors().stream()
                .filter(node -> !emptiedNodes.contains(node))
                .toList());
        if (!operator.hasAcceptedContradictions) {
            assertThat(script.countLostWritesAfter(lastValueBeforeLoss))
                    .as("lost writes that were acknowledged during the recovery")
                    .isZero();
        }
        if (script.countLostWrites() > 0) {
            assertThat(operator.verdicts)
                    .anyMatch(group -> group.getGroup().startsWith("shard")
                            && group.getDataLossValue() >= DataLoss.DATA_LOSS_POSSIBLE_VALUE);
        }

        script.writeAllKeys();
        if (reply.getIncompleteRangesCount() > 0) {
            assertThat(script.acceptLoss("accept", reply.getIncompleteRangesList())
                            .getStatus())
                    .isEqualTo(OutcomeStatus.OUTCOME_STATUS_OK);
        }
        requireOk(Commands.createStart("release", StartCommand.newBuilder().setAll(true)));
        lostNodes.forEach(script::replaceNode);
        script.waitUntilHealthy();
        assertThat(script.countLostWrites()).isZero();
        requireOk(Commands.createStop("stop"));
        assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
    }

    private List<SimulatedNode> listSurvivors() {
        return cluster.getAllNodes().stream()
                .filter(node -> !lostNodes.contains(node))
                .toList();
    }

    private List<SimulatedNode> shuffleNodes(List<SimulatedNode> nodes) {
        List<SimulatedNode> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
