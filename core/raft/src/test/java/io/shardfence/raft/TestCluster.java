package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.TokenRedemption;
import io.shardfence.raft.context.ShutdownTokens;
import io.shardfence.raft.host.RaftGroup;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Raft hosts on simulated time. Methods without a group parameter act on {@link #GROUP}. */
final class TestCluster implements Tracer {
    static final int GROUP = Groups.COORDINATOR;
    static final long TIMEOUT_MS = 60_000;
    static final RaftOptions TINY_OPTIONS = RaftOptions.DEFAULT.withLimits(RaftLimits.TINY);

    final FakeScheduler scheduler;
    final FakeNetwork network;
    final RaftOptions options;
    final Map<Integer, TestNode> nodes = new TreeMap<>();
    final Map<RaftProbe, Integer> probeCounts = new EnumMap<>(RaftProbe.class);
    int preferredLeader;
    long targetVersion;
    boolean isTargetPaused;
    boolean relaysRecoveries;
    ByteString rollbackCommand = ByteString.EMPTY;
    List<Integer> witnessCandidates = List.of();

    private final Map<Integer, GroupHistory> histories = new TreeMap<>();
    private final Map<Integer, List<Integer>> targetVoters = new TreeMap<>();
    private final Map<Long, Long> startIdsByToken = new TreeMap<>();
    private long storeWriteCostUs;

    TestCluster(long seed, int nodeCount, RaftOptions options) {
        this.options = options;
        scheduler = new FakeScheduler(seed);
        network = new FakeNetwork(scheduler);
        dropMessages((sender, receiver, message) -> {
            GroupHistory.checkCondition(
                    !message.getAppendReply().getDiverged()
                            || getHistory(message.getGroup()).allowsDivergence(),
                    "a leader contradicts a committed entry of node " + sender);
            return false;
        });
        IntStream.rangeClosed(1, nodeCount).forEach(id -> startNode(id, new FakeDisk(scheduler)));
    }

    /** Returns a cluster with one spare node, in which node 1 leads {@code voterCount} voters that are all caught up. */
    static TestCluster createFormed(int voterCount, RaftOptions options) {
        TestCluster cluster = new TestCluster(1, voterCount + 1, options);
        cluster.bootstrapGroup(
                GROUP, IntStream.rangeClosed(1, voterCount).boxed().toList());
        cluster.commitCommands(1);
        cluster.waitForConvergence(GROUP);
        assertThat(cluster.waitForLeader().id).isEqualTo(1);
        return cluster;
    }

    static TestCluster createFormed(int voterCount) {
        return createFormed(voterCount, RaftOptions.DEFAULT);
    }

    @Override
    public void hitProbe(Enum<?> probe) {
        if (probe instanceof RaftProbe raftProbe) {
            probeCounts.merge(raftProbe, 1, Integer::sum);
        }
        if (probe == RaftProbe.DIVERGED_LOG_REPLACED) {
            GroupHistory.checkCondition(
                    histories.values().stream().anyMatch(GroupHistory::allowsDivergence),
                    "a leader contradicts a committed entry");
        }
    }

    int getProbeCount(RaftProbe probe) {
        return probeCounts.getOrDefault(probe, 0);
    }

    long getStoreWriteCostUs() {
        return storeWriteCostUs;
    }

    /** Applies to the running processes and to later ones. */
    void setStoreWriteCostUs(long costUs) {
        storeWriteCostUs = costUs;
        nodes.values().forEach(node -> node.process.setStoreWriteCostUs(costUs));
    }

    TestNode getNode(int id) {
        return nodes.get(id);
    }

    DigestMachine getMachine(int id) {
        return getNode(id).getMachine(GROUP);
    }

    RaftGroup getReplica(int id) {
        return getNode(id).getReplica(GROUP);
    }

    GroupHistory getHistory(int group) {
        return histories.computeIfAbsent(group, unused -> new GroupHistory());
    }

    int getElectionCount() {
        return histories.values().stream()
                .mapToInt(GroupHistory::getElectionCount)
                .sum();
    }

    List<Integer> getTargetVoters(int group) {
        return targetVoters.getOrDefault(group, List.of());
    }

    void bootstrapGroup(int group, List<Integer> voters) {
        targetVoters.put(group, voters);
        voters.forEach(id -> getNode(id).host.bootstrapGroup(group, voters));
    }

    void setTargetVoters(int group, List<Integer> voters) {
        List<Integer> previous = getTargetVoters(group);
        targetVoters.put(group, voters);
        for (TestNode node : nodes.values()) {
            if (!node.process.isCrashed() && node.host.hasGroup(group)) {
                node.getReplica(group).setTargetMembers(voters, preferredLeader, targetVersion, isTargetPaused);
            } else if (!node.process.isCrashed() && voters.contains(node.id)) {
                node.host.joinGroup(group, previous);
            }
        }
    }

    /** Crashes the node if it runs, and starts it on {@code disk}. It joins the groups that it should have but lacks. */
    void startNode(int id, FakeDisk disk) {
        if (nodes.containsKey(id)) {
            crashNode(id);
        }
        TestNode node = new TestNode(id, disk, this);
        nodes.put(id, node);
        if (disk.getKeptDisk() != null) {
            node.enableStoreReplacement();
        }
        node.host.start();
        targetVoters.forEach((group, voters) -> {
            if (voters.contains(id)) {
                node.host.joinGroup(group, voters);
            }
        });
    }

    void restartNode(int id) {
        startNode(id, getNode(id).disk);
    }

    void restartWithEmptyDisk(int id) {
        startNode(id, new FakeDisk(scheduler));
    }

    void crashNode(int id) {
        getNode(id).process.crash();
    }

    /** Shuts the node down with a token, and returns a copy of its disk. */
    FakeDisk sealNode(int id) {
        TestNode node = getNode(id);
        node.host.sealReplicas(node.process::crash);
        waitUntil(node.process::isCrashed);
        return node.disk.copy();
    }

    /** Answers the node's requests as the coordinator does. */
    void redeemTokens(int id) {
        ShutdownTokens tokens = getNode(id).host.getShutdownTokens();
        for (TokenRedemption request : tokens.takeRequests()) {
            if (!request.getQuery()) {
                startIdsByToken.putIfAbsent(request.getToken(), request.getStartId());
            }
            boolean granted =
                    startIdsByToken.getOrDefault(request.getToken(), request.getStartId()) == request.getStartId();
            if (!request.getQuery() || !granted) {
                tokens.onReply(request.toBuilder().setGranted(granted).build());
            }
        }
    }

    void isolateNodes(Integer... side) {
        network.isolateNodes(List.of(side));
    }

    /** Drops every batch that holds a message for which {@code rule} is true, until the returned task runs. */
    Runnable dropMessages(MessageRule rule) {
        FakeNetwork.MessageFilter filter =
                (sender, receiver, lane, envelope) -> envelope.getRaft().getMessagesList().stream()
                        .noneMatch(message -> rule.test(sender, receiver, message));
        network.addFilter(filter);
        return () -> network.removeFilter(filter);
    }

    /** Returns the list to which all later messages that match {@code rule} are added. */
    List<RaftMessage> recordMessages(MessageRule rule) {
        List<RaftMessage> messages = new ArrayList<>();
        dropMessages((sender, receiver, message) -> {
            if (rule.test(sender, receiver, message)) {
                messages.add(message);
            }
            return false;
        });
        return messages;
    }

    /** Passes {@code message} to {@code receiver} at once, whatever the state of the network. */
    void deliverMessage(int sender, int receiver, RaftMessage.Builder message) {
        getNode(receiver)
                .host
                .onMessage(sender, RaftBatch.newBuilder().addMessages(message).build());
    }

    void waitUntil(BooleanSupplier condition) {
        scheduler.waitUntil(condition, TIMEOUT_MS);
    }

    /** Returns the running leader with the highest term, or null. */
    TestNode findLeader(int group) {
        TestNode leader = null;
        for (TestNode node : nodes.values()) {
            if (node.isLeader(group)
                    && (leader == null
                            || node.getReplica(group).getTerm()
                                    > leader.getReplica(group).getTerm())) {
                leader = node;
            }
        }
        return leader;
    }

    TestNode waitForLeader() {
        waitUntil(() -> findLeader(GROUP) != null);
        return findLeader(GROUP);
    }

    TestNode waitForLeaderOtherThan(int id) {
        waitUntil(() -> findLeader(GROUP) != null && findLeader(GROUP).id != id);
        return findLeader(GROUP);
    }

    /** Proposes {@code count} commands at once to the leader, and waits until it has applied them. */
    void commitCommands(int count) {
        DigestMachine machine = waitForLeader().getMachine(GROUP);
        List<DigestMachine.Proposal> proposals =
                Stream.generate(() -> machine.proposeCommand(16)).limit(count).toList();
        waitUntil(() -> proposals.get(count - 1).applied);
    }

    /** Waits until all running target voters have recovered and applied every command. */
    void waitForConvergence(int group) {
        waitUntil(() -> getTargetVoters(group).stream()
                .map(this::getNode)
                .filter(TestNode::isRunning)
                .allMatch(node -> node.getReplica(group).recovery.isComplete()
                        && !node.getReplica(group).snapshotReceiver.needsSnapshot()
                        && node.getLastIndex(group) == getHistory(group).getLastIndex()));
    }

    /** Waits until all running target voters have recovered, and have the same state, with everything that was served. */
    void waitForEqualStates() {
        GroupHistory history = getHistory(GROUP);
        waitUntil(() -> {
            TestNode leader = findLeader(GROUP);
            return leader != null
                    && getTargetVoters(GROUP).stream()
                            .map(this::getNode)
                            .filter(TestNode::isRunning)
                            .allMatch(node -> node.isRecovered()
                                    && node.getMachine(GROUP).digest == leader.getMachine(GROUP).digest);
        });
        assertThat(history.includes(findLeader(GROUP).getMachine(GROUP).digest, history.getServedDigest()))
                .isTrue();
    }

    /** Crashes every node, and forgets the coordinator's grants. The group may lose what followed the state {@code digest}. */
    void prepareVolumeRestore(long digest) {
        nodes.keySet().forEach(this::crashNode);
        // No message outlives a restore.
        scheduler.runFor(10_000);
        network.unblockAllLinks();
        startIdsByToken.clear();
        getHistory(GROUP).allowLossAfter(digest);
    }

    void cutPower() {
        nodes.values().stream().filter(TestNode::isRunning).forEach(node -> node.process.powerOff());
    }

    void restartAllExcept(int deadNode) {
        List.copyOf(nodes.values()).stream()
                .filter(node -> node.id != deadNode && node.process.isCrashed())
                .forEach(node -> restartNode(node.id));
    }

    void waitForWitnesses(Integer... expected) {
        waitUntil(() -> {
            TestNode leader = findLeader(GROUP);
            return leader != null
                    && leader.getReplica(GROUP).isMembershipCommitted()
                    && leader.host.getCommitWitnesses(GROUP).equals(List.of(expected));
        });
    }

    void waitForTargetVoters() {
        waitUntil(() ->
                findLeader(GROUP) != null && findLeader(GROUP).getReplica(GROUP).hasTargetMembers());
    }

    /** Makes the leader of {@code group}, whichever it is, get a proposal every {@code intervalMs}. */
    void startLoad(int group, long intervalMs) {
        scheduler.repeat(intervalMs, () -> {
            TestNode leader = findLeader(group);
            if (leader != null) {
                leader.getMachine(group).proposeCommand(16);
            }
        });
    }

    interface MessageRule {
        boolean test(int sender, int receiver, RaftMessage message);
    }
}
