package io.shardfence.raft;

import static io.shardfence.raft.TestCluster.GROUP;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.LinkProfile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One seeded run: all disks are copied at different moments and put back, and the nodes start in any order, under faults. */
final class RandomRestoreRun {
    private static final long TRUST_DELAY_MS = 20_000;

    private final long seed;
    private final boolean copiesRebuilds;
    private final Random random;
    private final TestCluster cluster;
    private final List<Integer> voters;
    /** Restored disks whose nodes have not started yet. */
    private final Map<Integer, FakeDisk> unstartedDisks = new TreeMap<>();

    private boolean loadRunning = true;

    /** With {@code copiesRebuilds} a disk may be copied during a rebuild, and an operator trusts the disks of a waiting group. */
    RandomRestoreRun(long seed, boolean copiesRebuilds) {
        this.copiesRebuilds = copiesRebuilds;
        this.seed = seed;
        cluster = new TestCluster(
                seed, seed % 2 == 0 ? 3 : 5, seed % 3 == 0 ? RaftOptions.DEFAULT : TestCluster.TINY_OPTIONS);
        random = new Random(cluster.scheduler.createRandom().nextLong());
        voters = IntStream.rangeClosed(1, cluster.nodes.size()).boxed().toList();
    }

    TestCluster run() {
        try {
            cluster.bootstrapGroup(GROUP, voters);
            cluster.commitCommands(1);
            cluster.waitForConvergence(GROUP);
            cluster.scheduler.repeat(random.nextInt(20, 200), this::issueRequests);
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                restoreVolumes();
                checkConvergence();
            }
            return cluster;
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("restore seed " + seed + " failed at " + cluster.scheduler.getNowMs() + " ms", e);
        }
    }

    private void restoreVolumes() {
        loadRunning = true;
        List<Integer> order = new ArrayList<>(voters);
        Collections.shuffle(order, random);
        List<Integer> earlyNodes = order.subList(0, random.nextInt(voters.size() / 2 + 1, voters.size()));
        Map<Integer, FakeDisk> disks = new TreeMap<>();
        if (random.nextBoolean()) {
            // This leaves a revocation proof in a group of three.
            cluster.crashNode(order.get(order.size() - 1));
            cluster.scheduler.runFor(4_000);
        }
        long digest = cluster.getHistory(GROUP).getServedDigest();
        if (random.nextBoolean()) {
            earlyNodes.forEach(node -> disks.put(node, cluster.sealNode(node)));
        }
        for (int node : order) {
            if (!earlyNodes.contains(node)) {
                removeFaults();
                injectFaults(random.nextInt(12));
            } else if (random.nextInt(4) == 0) {
                injectFaults(2);
            }
            if (!disks.containsKey(node)) {
                waitForState(node);
                disks.put(node, cluster.getNode(node).disk.copy());
            }
        }
        cluster.prepareVolumeRestore(digest);
        unstartedDisks.putAll(disks);
        if (random.nextInt(4) == 0) {
            Collections.shuffle(order, random);
        }
        for (int node : order) {
            cluster.startNode(node, unstartedDisks.remove(node));
            injectFaults(random.nextInt(8));
        }
        injectFaults(random.nextInt(12));
    }

    private void waitForState(int node) {
        if (!copiesRebuilds && !cluster.getReplica(node).applier.hasState()) {
            removeFaults();
            cluster.waitUntil(() -> cluster.getReplica(node).applier.hasState());
        }
    }

    private void issueRequests() {
        for (TestNode node : cluster.nodes.values()) {
            if (node.isRunning()) {
                cluster.redeemTokens(node.id);
            }
            if (loadRunning && node.isRunning() && node.getMachine(GROUP) != null) {
                for (int count = random.nextInt(20) == 0 ? 60 : random.nextInt(3); count > 0; count--) {
                    node.getMachine(GROUP).proposeCommand(random.nextInt(200));
                }
                node.getMachine(GROUP).confirmRead(confirmed -> {});
            }
        }
    }

    private void injectFaults(int faultCount) {
        for (int count = 0; count < faultCount; count++) {
            TestNode node = cluster.getNode(random.nextInt(voters.size()) + 1);
            TestNode leader = cluster.findLeader(GROUP);
            switch (random.nextInt(12)) {
                case 0 -> node.process.powerOff();
                case 1 -> restartNode(node.id);
                case 2 -> voters.forEach(this::restartNode);
                case 3 -> cluster.isolateNodes(node.id);
                case 4 -> cluster.network.blockLink(node.id, random.nextInt(voters.size()) + 1);
                case 5, 6 -> removeFaults();
                case 7 ->
                    cluster.network.setDefaultProfile(
                            LinkProfile.LAN.withLoss(0.1).withDuplication(0.1).withReordering(0.1, 50_000));
                default -> {
                    if (leader != null) {
                        leader.getReplica(GROUP).stepDown();
                    }
                }
            }
            cluster.scheduler.runFor(random.nextInt(4 << random.nextInt(10)));
        }
    }

    private void restartNode(int node) {
        if (!unstartedDisks.containsKey(node)) {
            cluster.restartNode(node);
        }
    }

    private void removeFaults() {
        cluster.network.unblockAllLinks();
        cluster.network.setDefaultProfile(LinkProfile.LAN);
        voters.stream()
                .filter(node -> cluster.getNode(node).process.isCrashed())
                .forEach(this::restartNode);
    }

    private void checkConvergence() {
        removeFaults();
        cluster.scheduler.runFor(1_000);
        long digest = cluster.getHistory(GROUP).getServedDigest();
        BooleanSupplier hasServed = () -> cluster.getHistory(GROUP).getServedDigest() != digest;
        if (copiesRebuilds && !cluster.scheduler.runUntil(hasServed, TRUST_DELAY_MS)) {
            cluster.nodes.values().forEach(node -> node.host.trustDisks());
        }
        cluster.waitUntil(hasServed);
        loadRunning = false;
        cluster.waitForEqualStates();
    }
}
