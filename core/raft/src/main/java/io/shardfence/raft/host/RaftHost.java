package io.shardfence.raft.host;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.OutdatedStateException;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.ContinuationOrder;
import io.shardfence.protocol.wire.FormationPermit;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.RaftBatch;
import io.shardfence.protocol.wire.RaftCheckpoint;
import io.shardfence.protocol.wire.RaftHardState;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftRelay;
import io.shardfence.protocol.wire.RebuildStatus;
import io.shardfence.protocol.wire.RelaySource;
import io.shardfence.protocol.wire.SlowResource;
import io.shardfence.protocol.wire.SurvivorReport;
import io.shardfence.protocol.wire.WaitingReplica;
import io.shardfence.raft.DiskTrust;
import io.shardfence.raft.GrowthEvidence;
import io.shardfence.raft.PrefixedStore;
import io.shardfence.raft.RaftOptions;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.RetainedRows;
import io.shardfence.raft.StateMachine;
import io.shardfence.raft.WitnessRanking;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.context.ShutdownTokens;
import io.shardfence.raft.context.WitnessStore;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.Payloads;
import io.shardfence.raft.log.StorageFormat;
import io.shardfence.raft.recovery.StoreReplacement;
import io.shardfence.raft.replication.Leader;
import io.shardfence.raft.snapshot.SnapshotSender;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of all Raft groups in one process. It performs no I/O itself, and is confined to one thread. */
public final class RaftHost {
    private static final long AUDIT_INTERVAL_MS = 1_000;

    private final Int2ObjectLinkedOpenHashMap<RaftGroup> replicas = new Int2ObjectLinkedOpenHashMap<>();
    private final HostContext host;
    private final Set<Integer> knownMembers = new TreeSet<>();
    private final KeyValueStore nodeStore;
    private final IsolationMonitor isolation;
    private final Eraser eraser;
    private @Nullable StoreReplacement replacement;
    private final List<Integer> unsyncedRemovals = new ArrayList<>();
    private IntFunction<DiskTrust> diskTrust = group -> DiskTrust.UNPROVED;
    private boolean started;
    private long tickCount;
    private long lastAuditMs;

    public RaftHost(
            Environment environment,
            LogStore logStore,
            StateStore stateStore,
            StateMachine.Factory machineFactory,
            RaftOptions options) {
        host = new HostContext(replicas, environment, logStore, stateStore, machineFactory, options);
        isolation = new IsolationMonitor(host, replicas.values());
        eraser = new Eraser(host);
        nodeStore = new PrefixedStore(stateStore, StorageFormat.getNodePrefix());
    }

    /**
     * Lets the host replace damaged stores, and release those that it keeps. It must precede {@link #start}. {@code
     * assignedGroups} supplies nothing until the topology is known.
     */
    public void enableStoreReplacement(DamagedStores stores, Supplier<Optional<List<Integer>>> assignedGroups) {
        replacement = new StoreReplacement(host, replicas, stores, assignedGroups);
        host.keptStores = replacement;
    }

    /**
     * Restores the stored groups, opens their state machines within the call, and begins their recovery.
     *
     * @throws OutdatedStateException before any write, if the state of a group is older than its log
     */
    public void start() {
        if (started) {
            throw new IllegalStateException("the Raft host of node " + host.nodeId + " is already started");
        }
        started = true;
        host.logStore.setCommitListener(host.pacer::recordLogSync);
        host.pacer.start(host.stateStore::setBackgroundRate);
        host.transfers.start();
        List<LogStore.RecoveredLog> logs = new ArrayList<>(host.logStore.recover());
        logs.stream().filter(WitnessStore::isWitnessRecord).forEach(host.witnessStore::restoreRecord);
        logs.removeIf(WitnessStore::isWitnessRecord);
        Map<Integer, RaftCheckpoint> checkpoints = new TreeMap<>();
        logs.forEach(stored -> checkpoints.put(stored.group(), readCheckedCheckpoint(stored)));
        if (replacement != null) {
            replacement.start();
        }
        for (LogStore.RecoveredLog stored : logs) {
            RaftCheckpoint checkpoint = Objects.requireNonNull(checkpoints.get(stored.group()));
            RaftHardState storedState = HardState.decode(stored.metadata());
            RaftGroup group = new RaftGroup(stored.group(), host, replicas.values(), storedState, checkpoint);
            group.restoreLog(stored, storedState, checkpoint);
            group.recovery.setDiskTrust(diskTrust.apply(group.id));
            replicas.put(group.id, group);
        }
        deleteUntrustedWitnessRecords();
        // These groups were removed after the last flush.
        Stream.concat(
                        StorageFormat.listGroupsWithCheckpoints(host.stateStore).stream(),
                        StorageFormat.listGroupsWithRows(host.stateStore).stream())
                .filter(group -> !hasGroup(group))
                .forEach(group -> StorageFormat.deleteGroup(host.stateStore, group));
        host.updateBudget();
        copyGroups().forEach(RaftGroup::start);
        host.stateStore
                .recoverCheckpoints()
                .forEach((label, checkpoint) -> SnapshotSender.resumeTransfer(host, replicas, label, checkpoint));
        host.flusher.scheduleNextFlush();
        lastAuditMs = host.getNowMs();
        runTick();
    }

    /** Selects the rule of each stored replica that has not recovered yet. It may precede {@link #start}. */
    public void setDiskTrust(IntFunction<DiskTrust> trustByGroup) {
        diskTrust = trustByGroup;
        replicas.values().forEach(group -> group.recovery.setDiskTrust(trustByGroup.apply(group.id)));
        deleteUntrustedWitnessRecords();
    }

    /** The record in a volume snapshot may be ahead of the restored logs, or behind the present ones. */
    private void deleteUntrustedWitnessRecords() {
        host.witnessStore.deleteRecords(group -> diskTrust.apply(group) != DiskTrust.UNPROVED);
    }

    public void setWitnessCandidates(WitnessRanking ranking) {
        host.witnessCandidates = ranking;
    }

    /** Returns the commit witnesses in the newest membership of the replica of {@code group}, which must exist. */
    public List<Integer> getCommitWitnesses(int group) {
        return replicas.get(group).log.memberships.getLatest().getCommitWitnessesList();
    }

    /** Returns whether this process has a replica of {@code group} that is neither empty nor in need of a snapshot. */
    public boolean hasReplicaState(int group) {
        RaftGroup replica = replicas.get(group);
        return replica != null && replica.state.initialized && !replica.snapshotReceiver.needsSnapshot();
    }

    /** Returns how often this process has begun to rebuild its replica of {@code group}. */
    public int getRebuildCount(int group) {
        RaftGroup replica = replicas.get(group);
        return replica == null ? 0 : replica.snapshotReceiver.getRebuildCount();
    }

    /** The replica of {@code group} must have a state, and few unapplied entries, because this waits for the disk. They need not be committed. */
    public Optional<ByteString> readFirstUnappliedCommand(int group) {
        RaftGroup replica = replicas.get(group);
        return LongStream.rangeClosed(replica.applier.getAppliedIndex() + 1, replica.log.getLastIndex())
                .mapToObj(index -> host.logStore.read(group, index))
                .filter(Payloads::isCommand)
                .map(Payloads::getBody)
                .findFirst();
    }

    /** Returns the groups whose replica has a state, and every entry that it has ever acknowledged. */
    public List<Integer> listIntactGroups() {
        return replicas.values().stream()
                .filter(group -> group.recovery.hasAppliedRecoveredLog() && hasReplicaState(group.id))
                .map(group -> group.id)
                .toList();
    }

    /** Returns the bytes that precede every key of {@code group} in the state store, on each of its replicas. */
    public static byte[] getGroupPrefix(int group) {
        return StorageFormat.getGroupPrefix(group);
    }

    /** The rebuilds of {@code groups} fetch nothing, and keep what they have ingested for as long as their source keeps its snapshot. */
    public void setPausedRebuilds(Set<Integer> groups) {
        host.pausedRebuilds = groups;
    }

    /** Returns a range that encloses the keys of {@code group}'s state machine, none of which is empty. */
    public static KeyRange getGroupRange(int group) {
        return StorageFormat.getGroupRange(group);
    }

    public boolean hasGroup(int group) {
        return replicas.containsKey(group);
    }

    /** Returns the ids of the hosted groups in ascending order. */
    public List<Integer> getGroups() {
        return replicas.keySet().intStream().sorted().boxed().toList();
    }

    /**
     * Creates a replica of a new group, unless this process has one. All founders must pass the same {@code voters},
     * of which the first campaigns first. The replica recovers like any other, so repeating this on a wiped disk is safe.
     */
    public void bootstrapGroup(int group, List<Integer> voters) {
        if (!voters.contains(host.nodeId) || new TreeSet<>(voters).size() != voters.size()) {
            throw new IllegalArgumentException(
                    "voters must be distinct and include node " + host.nodeId + ", but are " + voters);
        }
        if (!hasGroup(group)) {
            RaftGroup replica = createGroup(group);
            replica.bootstrap(voters);
            replica.start();
        } else if (replicas.get(group).isBlank()) {
            // A crash interrupted an earlier call.
            replicas.get(group).bootstrap(voters);
        }
    }

    /** Creates an empty replica of an existing group, unless this process has one. It asks {@code peers} to recover. */
    public void joinGroup(int group, List<Integer> peers) {
        boolean created = !hasGroup(group);
        RaftGroup replica = created ? createGroup(group) : replicas.get(group);
        replica.state.contacts = List.copyOf(peers);
        if (created) {
            replica.start();
        }
    }

    /**
     * Replaces the replica of {@code group} by a founder's, which has only the first entry and the present term. The group's
     * voters must never have changed, and its entries must hold nothing that is needed.
     */
    public void resetLog(int group, Runnable onDurable) {
        RaftGroup former = replicas.get(group);
        removeGroup(group);
        RaftGroup replica = createGroup(group);
        replica.bootstrap(former.getVoters());
        replica.state.term = Math.max(replica.state.term, former.state.term);
        replica.start();
        replica.saveState(onDurable);
    }

    /** Declares that a group of one voter can grow. It must precede {@link #start}. */
    public void setGrowthEvidence(GrowthEvidence evidence) {
        host.soleVoter.setEvidence(evidence);
    }

    /** Lets recoveries pass a cut link. {@code admitsRelay} must refuse each message that the owner would drop if it came directly. */
    public void enableRecoveryRelay(Supplier<RelaySource> ownIdentity, Predicate<RaftRelay> admitsRelay) {
        host.relay.enable(ownIdentity, admitsRelay);
    }

    /** Every batch that is sent from now on carries {@code joinId}. Only the receiver's owner reads it. */
    public void setJoinId(long joinId) {
        host.outbox.setJoinId(joinId);
    }

    /** Makes the replica of {@code group} recover again if it is the only voter, because another possible voter has appeared. */
    public void recheckSoleVoter(int group) {
        RaftGroup replica = replicas.get(group);
        if (replica != null && replica.getVoters().equals(List.of(host.nodeId))) {
            replica.recovery.startNewIncarnation();
        }
    }

    /**
     * As {@link #removeGroup}, for a target of {@code targetVersion} that omits this node. If the log has since added it
     * again for a later target, the replica stays: it may have acknowledged entries.
     */
    public void removeGroupUnlessAddedAgain(int group, long targetVersion) {
        if (!isAddedAfter(group, targetVersion)) {
            removeGroup(group);
        }
    }

    /** Returns whether the log of {@code group} names this node as a member, for targets of a version above {@code targetVersion}. */
    public boolean isAddedAfter(int group, long targetVersion) {
        RaftGroup replica = replicas.get(group);
        return replica != null
                && replica.getMembers().contains(host.nodeId)
                && replica.log.memberships.getLatest().getTargetVersion() > targetVersion;
    }

    /** Returns whether {@code group} has rows that a comparison could make obsolete, on a disk that is not nearly full. */
    public boolean canRetainRows(int group) {
        RaftGroup replica = replicas.get(group);
        return replica != null && replica.snapshotReceiver.canRetainRows(0);
    }

    /** Adds the rows of {@code group} to the discarded stores, before any later write. Requires {@link #canRetainRows}. */
    public void retainRows(int group, Runnable onDurable) {
        replicas.get(group).snapshotReceiver.retainRows(onDurable);
    }

    /** Only a lack of space deletes the discarded stores while they are pinned. */
    public void setDiscardedStoresPinned(boolean isPinned) {
        if (replacement != null) {
            replacement.setDiscardedStoresPinned(isPinned);
        }
    }

    /** Leaves the deletion of the discarded stores, if there are any, to an operator. */
    public void archiveDiscardedStores() {
        if (replacement != null) {
            replacement.archiveDiscardedStores();
        }
    }

    /** Closes the replica, if there is one, and deletes its log and state. */
    public void removeGroup(int group) {
        RaftGroup replica = replicas.remove(group);
        if (replica != null) {
            replica.close();
            host.logStore.removeGroup(group);
            StorageFormat.markRemoved(host.stateStore, group);
            unsyncedRemovals.add(group);
            host.logStore.sync(() -> onRemovalDurable(group));
            host.peers.invalidateMembers();
        }
    }

    public void onMessage(int peer, RaftBatch batch) {
        if (!started || host.sealed || peer <= 0 || peer == host.nodeId) {
            return;
        }
        host.peers.onBatch(peer, batch);
        for (RaftMessage message : batch.getMessagesList()) {
            RaftGroup group = replicas.get(message.getGroup());
            if (message.hasWitnessRequest()) {
                host.witnessStore.onRequest(peer, message);
            } else if (group != null) {
                group.dispatcher.dispatch(peer, message);
            } else if (message.hasFollowerCommitIndex()) {
                host.outbox.add(peer, Lane.CONTROL, MessageDispatcher.createResignation(message));
            }
        }
        for (RaftRelay relay : batch.getRelaysList()) {
            RaftGroup group = replicas.get(relay.getMessage().getGroup());
            if (host.relay.onRelay(relay) && group != null) {
                group.dispatcher.dispatch(relay.getSource().getNode(), relay.getMessage());
            }
        }
    }

    public void onDisconnect(int peer) {
        host.peers.onDisconnect(peer);
    }

    /** Returns this process's transfers, to which the caller passes every transfer message. */
    public TableTransfers getTransfers() {
        return host.transfers;
    }

    public Pacer getPacer() {
        return host.pacer;
    }

    /** Returns the groups whose replica keeps a damaged state until a snapshot is offered. */
    public List<Integer> listDamagedGroups() {
        return replicas.values().stream()
                .filter(group -> group.applier.isDamaged())
                .map(group -> group.id)
                .toList();
    }

    /** Notes damage that no rebuild removes, so that no replica discards its state for one. */
    public void markStoreDamaged() {
        host.storeDamaged = true;
    }

    /** Returns the rows that the replica of {@code group} keeps until a source has verified its own. */
    public Optional<RetainedRows> findRetainedRows(int group) {
        return Optional.ofNullable(replicas.get(group))
                .map(replica -> replica.applier.getRetainedIndex())
                .filter(index -> index > 0)
                .map(index -> new RetainedRows(new PrefixedStore(host.stateStore, getGroupPrefix(group)), index));
    }

    /** Includes flushes, which are the only writes of a process without replicas. */
    public boolean isDiskHung() {
        return host.isDiskOrFlushHung();
    }

    /** Returns this server's peers if it has lost its links with all of them, or else nothing. Call it at least twice a second. */
    public List<Integer> checkIsolation() {
        return isolation.checkLinks();
    }

    public SlowResource getSlowResource() {
        return host.slowness.getSlowResource();
    }

    public boolean isStoreDamaged() {
        return host.storeDamaged;
    }

    /** Returns the replicas that have not yet durably caught up with enough peers since they started, or that lack a commit witness. */
    public List<WaitingReplica> getWaitingReplicas() {
        return replicas.values().stream()
                .filter(group -> !group.recovery.isComplete() || group.election.lacksWitness())
                .map(group ->
                        group.recovery.isComplete() ? group.election.describeWait() : group.recovery.describeWait())
                .toList();
    }

    /** Returns whether a local replica names {@code node} as its leader or a member or waits for it, or did so at an earlier call. */
    public boolean isKnownMember(int node) {
        if (!knownMembers.contains(node)
                && (replicas.values().stream()
                                .anyMatch(group -> group.getLeader() == node
                                        || group.getMembers().contains(node))
                        || getWaitingReplicas().stream()
                                .anyMatch(
                                        waiting -> waiting.getMissingNodesList().contains(node)))) {
            knownMembers.add(node);
        }
        return knownMembers.contains(node);
    }

    /** Describes the replicas that need a snapshot. Until it is complete, each counts as an empty disk. */
    public List<RebuildStatus> describeRebuilds() {
        return replicas.values().stream()
                .filter(group -> group.snapshotReceiver.needsSnapshot())
                .map(group -> group.snapshotReceiver.describeRebuild())
                .toList();
    }

    /** Describes the members of each group that this process leads, from their recent traffic. */
    public List<GroupHealth> describeLedGroups() {
        return replicas.values().stream()
                .filter(RaftGroup::isLeader)
                .map(group ->
                        Objects.requireNonNull(group.getLeaderRole()).probes.describeMembers())
                .toList();
    }

    /**
     * Appends an empty entry to {@code group}, and calls back within about a second. Only the members that made the entry
     * durable are usable. There is no callback if this process does not lead the group, hands it over or is overloaded.
     */
    public void probeMembers(int group, Consumer<GroupHealth> callback) {
        Leader leader = findLeaderRole(group);
        if (leader != null) {
            leader.probes.startProbe(callback);
        }
    }

    /** Begins to hand {@code group} over. Returns false unless this process leads it and {@code node} is eligible. */
    public boolean transferLeadership(int group, int node) {
        Leader leader = findLeaderRole(group);
        return leader != null
                && !leader.transfer.isActive()
                && leader.transfer.startToBestVoter(voter -> voter == node);
    }

    /** Returns whether {@link #trustDisks} would end the wait of this replica of {@code group}. */
    public boolean canTrustDisk(int group) {
        RaftGroup replica = replicas.get(group);
        return replica != null && (replica.recovery.canTrustDisk() || replica.election.lacksWitness());
    }

    /** Lets waiting replicas go on without their missing peers. If a disk is old, this can lose committed entries. */
    public void trustDisks() {
        List<RaftGroup> groups = copyGroups().stream()
                .filter(group -> group.recovery.canTrustDisk())
                .toList();
        if (!groups.isEmpty() && replacement != null) {
            replacement.preventDeletion();
        }
        groups.forEach(group -> group.recovery.overrideWait());
        replicas.values().forEach(group -> group.election.waiveMissingWitnesses());
    }

    /** No group makes one of {@code nodes} a member again. */
    public void setLostNodes(List<Integer> nodes) {
        if (!nodes.stream().allMatch(host.lostNodes::contains)) {
            replicas.values().forEach(RaftGroup::requestFlush);
        }
        host.lostNodes.setNodes(nodes);
    }

    /** Reports that every {@link #joinGroup} call so far reflects a topology that was the newest after this process had started. */
    public void markTopologyCurrent() {
        host.lostNodes.markTopologyCurrent();
    }

    public SurvivorReport.Builder describeSurvivors(List<Integer> lostNodes) {
        SurvivorReport.Builder report = SurvivorReport.newBuilder()
                .addAllWitnesses(host.witnessStore.describeRecords())
                .setIsFencing(lostNodes.stream().allMatch(host.lostNodes::contains));
        lostNodes.stream().filter(host.peers::isLinked).forEach(report::addHeardNodes);
        replicas.values().forEach(group -> report.addReplicas(new ForcedContinuation(group, host).describeReplica()));
        return report;
    }

    /** This can lose committed entries. */
    public void continueGroup(ContinuationOrder order) {
        RaftGroup group = replicas.get(order.getReplica().getGroup());
        if (group != null
                && !host.sealed
                && new ForcedContinuation(group, host).executeOrder(order)
                && replacement != null) {
            replacement.preventDeletion();
        }
    }

    /** Lets the replica go on without its missing peers, unless it has begun another recovery since it was permitted to. */
    public void onFormationPermit(FormationPermit permit) {
        RaftGroup group = replicas.get(permit.getShard());
        if (group != null && group.recovery.getRequestId() == permit.getRequestId() && group.recovery.canTrustDisk()) {
            group.recovery.trustDisk();
        }
    }

    /** Returns this node's unreplicated store, which is durable after a flush. It may be used before {@link #start}. */
    public KeyValueStore getNodeStore() {
        return nodeStore;
    }

    public void requestFlush() {
        host.flusher.request();
    }

    /** Runs {@code onDurable} when everything applied or written to the node store so far is durable. */
    public void requestFlush(Runnable onDurable) {
        host.flusher.request(onDurable);
    }

    /** Returns the elections that this process has won since it started, leader transfers included. */
    public long getElectionCount() {
        return host.electionCount;
    }

    /** Returns the groups whose replica leads, or follows a live leader. */
    public List<Integer> listGroupsWithLeader() {
        return getGroups().stream()
                .filter(group -> host.groups.get((int) group).getLeader() != 0)
                .toList();
    }

    public DiskUsage getDiskUsage() {
        return host.stateStore.getDiskUsage();
    }

    /** Returns the number of groups that this process leads. */
    public int getLeaderCount() {
        return (int) replicas.values().stream()
                .filter(group -> group.getLeaderRole() != null)
                .count();
    }

    /** Hands over every group that has another eligible voter, and never campaigns again. For a planned shutdown. */
    public void handOverAll() {
        host.shuttingDown = true;
        copyGroups().forEach(RaftGroup::stepDown);
    }

    /**
     * Ends all Raft traffic of this process, and then writes a shutdown token. With the coordinator's grant of that token, the
     * next start needs answers from only a quorum of each group, itself included.
     */
    public void sealReplicas(Runnable onDurable) {
        sealReplicas(host.environment.random().nextLong() | 1, onDurable);
    }

    /** As above, with a {@code token} that the caller has drawn. */
    public void sealReplicas(long token, Runnable onDurable) {
        copyGroups().forEach(group -> group.recovery.saveShutdownToken(token));
        host.outbox.flush();
        host.sealed = true;
        host.logStore.sync(onDurable);
    }

    public ShutdownTokens getShutdownTokens() {
        return host.tokens;
    }

    private RaftCheckpoint readCheckedCheckpoint(LogStore.RecoveredLog stored) {
        RaftCheckpoint checkpoint = StorageFormat.readCheckpoint(host.stateStore, stored.group());
        if (StorageFormat.isStateOutdated(checkpoint, HardState.decode(stored.metadata()), stored.firstIndex() - 1)) {
            throw new OutdatedStateException("the state store has lost flushed writes: its state of "
                    + Groups.formatName(stored.group()) + " ends at entry "
                    + checkpoint.getApplied().getIndex() + ", but the log begins at entry " + stored.firstIndex());
        }
        return checkpoint;
    }

    private void onRemovalDurable(int group) {
        unsyncedRemovals.remove(Integer.valueOf(group));
        if (!unsyncedRemovals.contains(group)
                && (!hasGroup(group) || replicas.get(group).applier.getAppliedIndex() == 0)) {
            host.stateStore.delete(StorageFormat.getCheckpointKey(group));
        }
        if (unsyncedRemovals.isEmpty()) {
            eraser.requestErasure();
        }
    }

    private RaftGroup createGroup(int group) {
        if (!started) {
            throw new IllegalStateException("group " + group + " was created before start()");
        }
        if (group < 0 || group > StorageFormat.MAX_GROUP) {
            throw new IllegalArgumentException(
                    "group must be from 0 to " + StorageFormat.MAX_GROUP + ", but is " + group);
        }
        if (!unsyncedRemovals.contains(group)) {
            StorageFormat.deleteGroup(host.stateStore, group);
        }
        RaftGroup replica = new RaftGroup(
                group,
                host,
                replicas.values(),
                RaftHardState.getDefaultInstance(),
                RaftCheckpoint.getDefaultInstance());
        replicas.put(group, replica);
        return replica;
    }

    private @Nullable Leader findLeaderRole(int group) {
        RaftGroup replica = replicas.get(group);
        return replica != null && replica.isLeader() ? replica.getLeaderRole() : null;
    }

    private List<RaftGroup> copyGroups() {
        return List.copyOf(replicas.values());
    }

    private void runTick() {
        long intervalMs = host.getTickIntervalMs();
        if (host.clock.recordTick(intervalMs)) {
            host.hitProbe(RaftProbe.OWN_PAUSE_DETECTED);
        }
        host.scheduler.schedule(intervalMs, this::runTick);
        boolean heartbeatDue = tickCount++ % HostContext.TICKS_PER_HEARTBEAT == 0;
        host.peers.onTick(heartbeatDue);
        host.turns.tickActiveGroups();
        host.flusher.onTick();
        if (heartbeatDue && host.getNowMs() - lastAuditMs >= AUDIT_INTERVAL_MS) {
            lastAuditMs = host.getNowMs();
            host.updateBudget();
            copyGroups().forEach(RaftGroup::onAudit);
            host.syncer.probeIdleDisk();
            eraser.eraseIfDue();
        }
    }
}
