package io.shardfence.raft;

import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Three coordinators under load on a simulated network and machine. {@link #main} prints the comparison in
 * journal/decisions/failure-detection.md.
 */
final class FailureDetectionScenario {
    private static final int GROUP = TestCluster.GROUP;
    private static final long MIN_RETRANSMISSION_TIMEOUT_US = 200_000;

    private final TestCluster cluster;
    private final Conditions conditions;
    private final SplittableRandom random;
    private final Map<String, Long> lastArrivalsUs = new TreeMap<>();

    FailureDetectionScenario(long seed, Conditions conditions, RaftOptions options) {
        this.conditions = conditions;
        cluster = new TestCluster(seed, 3, options);
        random = cluster.scheduler.createRandom();
        if (conditions.roundTripMs > 0) {
            cluster.network.addFilter(this::deliverLikeTcp);
            cluster.network.setDefaultProfile(
                    LinkProfile.LAN.withDelayUs(conditions.roundTripMs * 500, conditions.roundTripMs * 500));
        }
        cluster.bootstrapGroup(GROUP, List.of(1, 2, 3));
        cluster.commitCommands(1);
        cluster.startLoad(GROUP, 50);
        if (conditions.maxPauseMs > 0) {
            cluster.nodes.keySet().forEach(this::schedulePause);
        }
        cluster.scheduler.runFor(5_000);
    }

    public static void main(String[] arguments) {
        for (Conditions conditions : Conditions.values()) {
            for (RaftOptions.FailureDetection detection : RaftOptions.FailureDetection.values()) {
                RaftOptions options = RaftOptions.DEFAULT.withFailureDetection(detection);
                long falseCount = LongStream.range(0, 30)
                        .map(seed -> new FailureDetectionScenario(seed, conditions, options).countElections(600_000))
                        .sum();
                System.out.printf("| %s | %s | %d |", conditions, detection, falseCount);
                for (Fault fault : Fault.values()) {
                    long[] samplesUs = LongStream.range(0, 500)
                            .map(seed ->
                                    new FailureDetectionScenario(seed, conditions, options).measureFailoverUs(fault))
                            .sorted()
                            .toArray();
                    System.out.printf(Locale.ROOT, " %.0f / %.0f |", samplesUs[250] / 1e3, samplesUs[494] / 1e3);
                }
                System.out.println();
            }
        }
    }

    int countElections(long durationMs) {
        int initialCount = cluster.getElectionCount();
        cluster.scheduler.runFor(durationMs);
        return cluster.getElectionCount() - initialCount;
    }

    /** Returns the time from the fault until another node has committed an entry as leader. */
    long measureFailoverUs(Fault fault) {
        cluster.scheduler.runFor(20_000 + random.nextInt(1_000));
        TestNode leader = cluster.waitForLeader();
        long startUs = cluster.scheduler.getNowUs();
        switch (fault) {
            case STEP_DOWN ->
                cluster.scheduler.repeat(1, () -> leader.getReplica(GROUP).stepDown());
            case KILL -> leader.process.crash();
            case SILENCE -> leader.process.powerOff();
        }
        cluster.waitForLeaderOtherThan(leader.id);
        return cluster.scheduler.getNowUs() - startUs;
    }

    /** About every 2 s the process pauses, mostly briefly, and one time in ten its disk stalls for 300 ms. */
    private void schedulePause(int id) {
        cluster.scheduler.schedule(random.nextInt(4_000), () -> {
            TestNode node = cluster.getNode(id);
            node.process.pause();
            if (random.nextInt(10) == 0) {
                node.disk.stall(300);
            }
            cluster.scheduler.schedule((long) (conditions.maxPauseMs * Math.pow(random.nextDouble(), 4)), () -> {
                node.process.resume();
                schedulePause(id);
            });
        });
    }

    /** Loses 1% of the packets. Each loss waits for a retransmission timeout, and holds up the rest of its lane. */
    private boolean deliverLikeTcp(int sender, int receiver, Lane lane, Envelope message) {
        long nowUs = cluster.scheduler.getNowUs();
        long arrivalUs = nowUs + conditions.roundTripMs * 500 + random.nextInt(5_000);
        for (long timeoutUs = MIN_RETRANSMISSION_TIMEOUT_US + conditions.roundTripMs * 1000;
                random.nextInt(100) == 0;
                timeoutUs *= 2) {
            arrivalUs += timeoutUs;
        }
        arrivalUs = lastArrivalsUs.merge(sender + " " + receiver + " " + lane, arrivalUs, Math::max);
        cluster.network.injectMessage(sender, receiver, message, arrivalUs - nowUs);
        return false;
    }

    enum Fault {
        STEP_DOWN,
        KILL,
        SILENCE
    }

    enum Conditions {
        QUIET(0, 0),
        BUSY(0, 250),
        OVERLOADED(0, 600),
        SLOW_LOSSY_NETWORK(200, 0);

        final long roundTripMs;
        final long maxPauseMs;

        Conditions(long roundTripMs, long maxPauseMs) {
            this.roundTripMs = roundTripMs;
            this.maxPauseMs = maxPauseMs;
        }
    }
}
