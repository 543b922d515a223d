package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed moves overlapping ranges back and forth among three shards, and aborts some jobs after their Prepare. One replica of some
 * groups goes down between or during those jobs, and is then the group's only survivor. No row may be older than the {@link
 * SurvivingEvidence}. {@code -Doutdated.firstSeed} and {@code -Doutdated.seedCount} choose other seeds.
 */
class OutdatedRowsSeedsTest extends OutageScenario {
    private static final int SHARD_COUNT = 3;
    private static final int CHUNK_COUNT = 4;
    private static final int JOB_COUNT = 4;
    private static final List<String> RANGES = List.of("0%..25%", "0%..50%", "25%..75%");
    private static final FakeNetwork.MessageFilter DROP_RECEIPTS =
            (sender, receiver, lane, message) -> message.getShardReport().getCopiesList().stream()
                    .noneMatch(copy -> copy.getState() == CopyState.COPY_STATE_PREPARED);

    private final List<SimulatedNode> laggingNodes = new ArrayList<>();
    private final List<SimulatedNode> lostNodes = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private Random random;
    private FakeScheduler scheduler;

    /** In the seeds 22 and 42, only a rolled-back coordinator knows of a move. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("outdated.firstSeed", 1);
        return LongStream.concat(
                LongStream.range(firstSeed, firstSeed + Long.getLong("outdated.seedCount", 12)), LongStream.of(22, 42));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noRowIsOlderThanTheSurvivingEvidence(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        script = new LostNodesScript(seed, ClusterShape.createStopped(3 * SHARD_COUNT, SHARD_COUNT, CHUNK_COUNT, 1, 4));
        cluster = script.cluster;
        scheduler = cluster.getScheduler();
        SurvivingEvidence evidence = new SurvivingEvidence(script);
        AdvisedOperator operator = new AdvisedOperator(script, lostNodes);
        try {
            for (int index = 0; index < JOB_COUNT; index++) {
                runJob("job-" + index);
            }
            evidence.endSampling();
            List<SimulatedNode> survivors = loseNodes();

            operator.followAdvice();

            evidence.assertNoReadIsOlder(survivors);
            assertThat(script.countKeysNotFound()).isZero();
            assertThat(script.countOwnedChunks()).isEqualTo(CHUNK_COUNT);
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(
                    "seed " + seed + ": " + e + "\n" + events + "\n" + String.join("\n", operator.transcript), e);
        }
    }

    private void runJob(String job) {
        drawLaggingNode();
        String range = Draws.pickOne(random, RANGES);
        int recipient = random.nextInt(SHARD_COUNT);
        boolean isAborted = random.nextInt(3) == 0;
        events.add(range + " to " + recipient + (isAborted ? ", aborted" : ""));
        cluster.getNetwork().addFilter(DROP_RECEIPTS);
        requireOk(Commands.createReshard(job, range, recipient));
        requireOk(Commands.createStart("start-" + job));
        scheduler.runFor(1_500);
        drawLaggingNode();
        if (isAborted) {
            // A job without chunks to move has already committed.
            var unused = runCommand(Commands.createAbort("abort-" + job, job));
        }
        cluster.getNetwork().removeFilter(DROP_RECEIPTS);
        scheduler.runFor(3_000);
        requireOk(Commands.createStop("stop-" + job, "default", true));
        script.writeAllKeys();
        scheduler.runFor(1_000);
    }

    /** May power off a replica of a group that has all of them. The others of that group will be lost. */
    private void drawLaggingNode() {
        int group = random.nextInt(2 * (SHARD_COUNT + 1));
        List<SimulatedNode> members = group < SHARD_COUNT ? listReplicas(group) : getNodes(1, 2, 3);
        // A third server that is down could leave a shard without one replica and both commit witnesses.
        boolean mayLag = group == SHARD_COUNT
                || (group < SHARD_COUNT
                        && laggingNodes.stream()
                                        .filter(node -> !node.isCoordinator())
                                        .count()
                                < 2);
        if (mayLag && members.stream().allMatch(SimulatedNode::isRunning)) {
            events.add(members.get(2) + " of group " + group + " lags");
            members.get(2).getProcess().powerOff();
            laggingNodes.add(members.get(2));
            lostNodes.addAll(members.subList(0, 2));
        }
    }

    /** Returns the nodes that keep their disks. */
    private List<SimulatedNode> loseNodes() {
        List<SimulatedNode> emptiedNodes =
                cluster.getNode(3).isRunning() && random.nextBoolean() ? getNodes(1, 2, 3) : List.of();
        events.add("lost " + lostNodes + ", emptied " + emptiedNodes);
        NodeFaults.powerOff(lostNodes);
        emptiedNodes.forEach(node -> node.replaceDisk(new FakeDisk(scheduler)));
        script.restartNodes(emptiedNodes);
        script.restartNodes(laggingNodes);
        return cluster.getAllNodes().stream()
                .filter(node -> !lostNodes.contains(node) && !emptiedNodes.contains(node))
                .toList();
    }
}
