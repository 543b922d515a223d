package io.shardfence.raft;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftSnapshotPage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/** One seeded run: load and random faults, under the checks of {@link GroupHistory}, and then a test of liveness. */
final class RandomFaultRun {
    private static final int REPLICA_COUNT = 6;
    private static final int FAULT_COUNT = 60;

    final TestCluster cluster;

    private final SplittableRandom random;
    private final SplittableRandom applyingRandom;
    private final List<Integer> groups;
    /** For each group, the nodes that may be members: its target voters, and earlier ones until those are reached. */
    private final Map<Integer, Set<Integer>> hosts = new TreeMap<>();

    private final Map<Integer, FakeDisk> oldDisks = new TreeMap<>();
    /** The one node whose disk is old, empty or damaged and has not caught up yet, or 0. */
    private int wrongDiskNode;

    private boolean loadRunning = true;
    /** Whether half of the faults are those of {@link #injectRestartFault}. */
    boolean hasRestartFaults;

    RandomFaultRun(long seed, RaftOptions options) {
        cluster = new TestCluster(seed, REPLICA_COUNT, options);
        random = cluster.scheduler.createRandom();
        applyingRandom = new SplittableRandom(seed);
        groups = random.nextBoolean() ? List.of(0, 1) : List.of(0, Groups.COORDINATOR);
    }

    void run() {
        for (int group : groups) {
            cluster.bootstrapGroup(group, drawVoters());
            hosts.put(group, new TreeSet<>(cluster.getTargetVoters(group)));
        }
        cluster.waitUntil(() -> groups.stream().allMatch(group -> cluster.findLeader(group) != null));
        cluster.waitUntil(() -> cluster.nodes.values().stream().allMatch(TestNode::isRecovered));
        cluster.scheduler.repeat(random.nextInt(5, 100), this::issueRequests);
        cluster.scheduler.repeat(200, () -> groups.forEach(this::removeFormerMembers));
        cluster.scheduler.repeat(applyingRandom.nextInt(100, 2_000), this::injectApplyingFault);
        cluster.dropMessages(this::loseExportedFile);
        int maxGapMs = 20 << random.nextInt(7);
        for (int count = 0; count < FAULT_COUNT; count++) {
            injectFault(cluster.getNode(random.nextInt(REPLICA_COUNT) + 1));
            cluster.scheduler.runFor(random.nextInt(maxGapMs));
        }
        removeFaults();
        loadRunning = false;
        groups.forEach(this::checkLiveness);
    }

    private void issueRequests() {
        for (TestNode node : cluster.nodes.values()) {
            for (int group : groups) {
                if (loadRunning && node.isRunning() && hasMachine(node, group)) {
                    for (int count = random.nextInt(50) == 0 ? 60 : random.nextInt(3); count > 0; count--) {
                        node.getMachine(group).proposeCommand(random.nextInt(200));
                    }
                    node.getMachine(group).confirmRead(confirmed -> {});
                }
            }
        }
    }

    /** Clean shutdowns whose disks return later, and nodes that stay down until they are revoked. */
    private void injectRestartFault(TestNode node) {
        switch (random.nextInt(8)) {
            case 0, 1 ->
                node.process.defer(() -> node.host.sealReplicas(() -> {
                    oldDisks.put(node.id, node.disk.copy());
                    node.process.crash();
                    cluster.scheduler.schedule(
                            random.nextInt(1_000), () -> startNode(node.id, cluster.getNode(node.id).disk));
                }));
            case 2 -> {
                node.process.crash();
                cluster.scheduler.runFor(random.nextInt(4_000));
            }
            case 3 -> imitateDeath(node);
            case 4 -> replaceDisk(node);
            case 5 -> cluster.network.unblockAllLinks();
            default -> cluster.nodes.keySet().forEach(cluster::redeemTokens);
        }
    }

    /** A firewall that rejects connections makes a running node look dead. */
    private void imitateDeath(TestNode node) {
        cluster.isolateNodes(node.id);
        for (int count = random.nextInt(80); count > 0; count--) {
            cluster.nodes.values().forEach(peer -> peer.process.defer(() -> peer.onDisconnect(node.id)));
            cluster.scheduler.runFor(50);
        }
    }

    private void injectFault(TestNode node) {
        if (hasRestartFaults && random.nextBoolean()) {
            injectRestartFault(node);
            return;
        }
        int group = groups.get(random.nextInt(groups.size()));
        switch (random.nextInt(16)) {
            case 0 -> crashNode(node);
            case 1 -> startNode(node.id, node.disk);
            case 2 -> restartCrashedNodes();
            case 3 -> oldDisks.put(node.id, node.disk.copy());
            case 4, 5 -> replaceDisk(node);
            case 6 -> cluster.isolateNodes(node.id, random.nextInt(REPLICA_COUNT) + 1);
            case 7 -> cluster.network.blockLink(node.id, random.nextInt(REPLICA_COUNT) + 1);
            case 8, 9 -> cluster.network.unblockAllLinks();
            case 10 -> pauseNode(node);
            case 11 -> node.disk.stall(random.nextInt(4_000));
            case 12 -> cluster.network.setDefaultProfile(drawProfile());
            case 13 ->
                Optional.ofNullable(cluster.findLeader(group))
                        .ifPresent(leader -> leader.getReplica(group).stepDown());
            case 14 -> changeVoters(group);
            default -> {
                node.disk.setCongested(random.nextInt(4) == 0);
                node.process.setDeferDelayUs(random.nextInt(2_000));
            }
        }
    }

    private void injectApplyingFault() {
        TestNode node = cluster.getNode(applyingRandom.nextInt(REPLICA_COUNT) + 1);
        int group = groups.get(applyingRandom.nextInt(groups.size()));
        int durationMs = applyingRandom.nextInt(3_000);
        if (!loadRunning || !node.isRunning() || !hasMachine(node, group)) {
            return;
        }
        DigestMachine machine = node.getMachine(group);
        switch (applyingRandom.nextInt(3)) {
            case 0 -> {
                machine.prepared = false;
                node.process.schedule(durationMs, () -> {
                    machine.prepared = true;
                    machine.replica.resumeApplying();
                });
            }
            case 1 -> {
                node.disk.setWriteStalled(true);
                cluster.scheduler.schedule(durationMs, () -> node.disk.setWriteStalled(false));
            }
            default -> {
                if (claimWrongDisk(node)) {
                    machine.replica.requestRebuild();
                }
            }
        }
    }

    /** Sometimes deletes a file that {@code message} offers, and makes its receiver damage files. It never drops the message. */
    private boolean loseExportedFile(int sender, int receiver, RaftMessage message) {
        List<RaftSnapshotPage> tables = message.getSnapshotReply().getTablesList();
        if (loadRunning && !tables.isEmpty() && applyingRandom.nextInt(100) == 0) {
            long id = tables.get(tables.size() - 1).getFile().getId();
            cluster.getNode(sender).stateStore.getTableFiles().deleteExport(id);
            cluster.getNode(receiver).stateStore.getTableFiles().setDamagesVerifiedFiles(true);
        }
        return false;
    }

    private static boolean hasMachine(TestNode node, int group) {
        return node.host.hasGroup(group) && node.getMachine(group) != null;
    }

    private void crashNode(TestNode node) {
        if (random.nextBoolean()) {
            node.process.crash();
        } else {
            node.process.powerOff();
        }
        cluster.scheduler.schedule(random.nextInt(3_000), this::restartCrashedNodes);
    }

    private void pauseNode(TestNode node) {
        node.process.pause();
        cluster.scheduler.schedule(random.nextInt(3_000), node.process::resume);
    }

    private void replaceDisk(TestNode node) {
        if (claimWrongDisk(node)) {
            FakeDisk oldDisk = oldDisks.remove(node.id);
            startNode(node.id, oldDisk != null ? oldDisk : new FakeDisk(cluster.scheduler));
        }
    }

    private boolean claimWrongDisk(TestNode node) {
        if (wrongDiskNode == 0 || hasCaughtUp(cluster.getNode(wrongDiskNode))) {
            wrongDiskNode = node.id;
        }
        return wrongDiskNode == node.id;
    }

    private boolean hasCaughtUp(TestNode node) {
        return node.isRunning()
                && node.host.getWaitingReplicas().stream()
                        .noneMatch(waiting -> hosts.get(waiting.getGroup()).contains(node.id))
                && node.host.describeRebuilds().stream()
                        .noneMatch(rebuild -> hosts.get(rebuild.getGroup()).contains(node.id));
    }

    private void restartCrashedNodes() {
        for (TestNode node : List.copyOf(cluster.nodes.values())) {
            if (node.process.isCrashed()) {
                startNode(node.id, node.disk);
            }
        }
    }

    private void startNode(int id, FakeDisk disk) {
        cluster.startNode(id, disk);
        groups.forEach(this::joinHosts);
    }

    private void changeVoters(int group) {
        List<Integer> voters = drawVoters();
        cluster.preferredLeader = random.nextBoolean() ? 0 : voters.get(0);
        hosts.get(group).addAll(voters);
        cluster.setTargetVoters(group, voters);
        joinHosts(group);
    }

    private void joinHosts(int group) {
        List<Integer> nodes = List.copyOf(hosts.get(group));
        nodes.stream()
                .map(cluster::getNode)
                .filter(node -> !node.process.isCrashed())
                .forEach(node -> node.host.joinGroup(group, nodes));
    }

    private void removeFormerMembers(int group) {
        TestNode leader = cluster.findLeader(group);
        List<Integer> voters = cluster.getTargetVoters(group);
        if (leader == null || !leader.getReplica(group).hasTargetMembers()) {
            return;
        }
        leader.getMachine(group).confirmRead(confirmed -> {
            if (confirmed
                    && voters.equals(cluster.getTargetVoters(group))
                    && leader.getReplica(group).hasTargetMembers()) {
                hosts.get(group).retainAll(voters);
                cluster.nodes.values().stream()
                        .filter(node -> node.isRunning() && !voters.contains(node.id) && random.nextInt(8) == 0)
                        .forEach(node -> node.host.removeGroup(group));
            }
        });
    }

    private List<Integer> drawVoters() {
        return random.ints(1, REPLICA_COUNT + 1)
                .distinct()
                .limit(random.nextInt(3) == 0 ? 5 : 3)
                .boxed()
                .toList();
    }

    private LinkProfile drawProfile() {
        return switch (random.nextInt(4)) {
            case 0 -> LinkProfile.LAN.withLoss(0.1).withDuplication(0.1).withReordering(0.1, 50_000);
            case 1 -> LinkProfile.LAN.withDuplication(0.05).withReordering(0.05, 3_000_000);
            case 2 -> LinkProfile.LAN.withDelayUs(20_000, 100_000).withLoss(0.01);
            default -> LinkProfile.LAN;
        };
    }

    private void removeFaults() {
        cluster.network.unblockAllLinks();
        cluster.network.setDefaultProfile(LinkProfile.LAN);
        restartCrashedNodes();
        if (hasRestartFaults) {
            // Shutdowns that wait for a stalled disk or a pause still have to end.
            cluster.scheduler.runFor(10_000);
            cluster.nodes.keySet().forEach(cluster::redeemTokens);
        }
        cluster.nodes.values().forEach(node -> node.disk.setCongested(false));
        cluster.waitUntil(() -> cluster.nodes.values().stream().allMatch(TestNode::isRunning));
    }

    private void checkLiveness(int group) {
        cluster.waitUntil(() -> cluster.findLeader(group) != null
                && cluster.findLeader(group).getReplica(group).hasTargetMembers());
        long lastIndex = cluster.getHistory(group).getLastIndex();
        for (int attempt = 0; cluster.getHistory(group).getLastIndex() == lastIndex; attempt++) {
            GroupHistory.checkCondition(attempt < 100, "group " + group + " commits nothing without faults");
            Optional.ofNullable(cluster.findLeader(group))
                    .ifPresent(leader -> leader.getMachine(group).proposeCommand(1));
            cluster.scheduler.runFor(100);
        }
        cluster.waitForConvergence(group);
        cluster.waitUntil(() -> cluster.nodes.values().stream()
                .allMatch(node -> node.stateStore.getOpenSnapshotCount() == 0
                        && node.stateStore.getTableFiles().getTotalByteCount() == 0));
    }
}
