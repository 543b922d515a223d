package io.shardfence.simulator.fault;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.Trigger;
import io.shardfence.simulator.cluster.TriggerDetector;
import io.shardfence.simulator.workload.OperatorClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Draws a mix of faults for one run, and injects them at random times and at {@link Trigger}s. */
public final class FaultInjector {
    private static final int MAX_ACTIVE_FAULT_COUNT = 4;
    private static final long MAX_CLOCK_OFFSET_US = 3_600_000_000L;

    private static final long STEP_DOWN_TIMEOUT_MS = 1_000;
    private static final long QUORUM_COMMIT_DURATION_MS = 300;
    private static final long QUORUM_ROLLBACK_DURATION_MS = 2_000;

    private final SimulatedCluster cluster;
    private final OperatorClient operator;
    private final NetworkFaults networkFaults;
    private final WrongDisks wrongDisks;
    private final RandomGenerator random;
    private final List<FaultKind> weightedKinds = new ArrayList<>();
    private final Map<Trigger, Double> triggerProbabilities = new TreeMap<>();
    private final Map<Integer, Runnable> activeFaults = new LinkedHashMap<>();
    private final long meanIntervalMs;
    private final long maxDurationMs;
    private int faultCount;
    private boolean active;

    /** {@code timeScale} multiplies the durations of the faults and the intervals between them. */
    public FaultInjector(
            SimulatedCluster cluster,
            NetworkFaults networkFaults,
            OperatorClient operator,
            TriggerDetector triggers,
            List<FaultKind> kinds,
            int timeScale) {
        this.cluster = cluster;
        this.networkFaults = networkFaults;
        this.operator = operator;
        random = cluster.getScheduler().createRandom();
        wrongDisks = new WrongDisks(cluster);
        meanIntervalMs = timeScale * Draws.drawLogUniform(random, 100, 2_000);
        maxDurationMs = (long) timeScale * Draws.pickInt(random, 200, 1_500, 1_500, 6_000);
        // A run with few kinds of fault reaches states that a run with all of them is too disrupted to reach.
        double kindProbability = random.nextDouble(0.15, 0.9);

        weightedKinds.addAll(Collections.nCopies(Draws.pickInt(random, 1, 1, 20), Draws.pickOne(random, kinds)));
        for (FaultKind kind : kinds) {
            weightedKinds.addAll(
                    Collections.nCopies(Draws.drawChance(random, kindProbability) ? kind.getWeight() : 0, kind));
        }
        for (Trigger trigger : Trigger.values()) {
            triggerProbabilities.put(
                    trigger, Draws.drawChance(random, 0.3) ? Draws.drawLogUniform(random, 1, 30) / 100.0 : 0);
        }
        triggers.addListener((trigger, node, moveId) -> triggerFault(trigger, node));
    }

    public void start() {
        active = true;
        cluster.getTimeline().addLine(() -> "faults begin: " + new TreeSet<>(weightedKinds));
        wrongDisks.copyDisksWhile(() -> active);
        scheduleRandomFault();
    }

    /**
     * Adds the sequence that an old disk needs to lose an entry, which single faults seldom form: a leader commits with one
     * follower, that follower returns with its earlier disk, and the leader is cut off.
     */
    public void scheduleQuorumRollback() {
        cluster.getScheduler().schedule(random.nextLong(QUORUM_ROLLBACK_DURATION_MS), () -> {
            if (active && !beginQuorumRollback()) {
                scheduleQuorumRollback();
            }
        });
    }

    private boolean beginQuorumRollback() {
        ShardInfo shard = Draws.pickOne(random, cluster.getTopology().getShardsList());
        SimulatedNode leader = cluster.findShardLeader(shard.getId()).orElse(null);
        List<SimulatedNode> followers = shard.getReplicasList().stream()
                .map(cluster::getNode)
                .filter(node -> !node.equals(leader))
                .toList();
        if (leader == null
                || followers.size() != 2
                || followers.get(0).getDisk().isCorrupt()) {
            return false;
        }
        SimulatedNode rolledBack = followers.get(0);
        FakeDisk oldDisk = rolledBack.getDisk().copy();
        isolateNode(followers.get(1), QUORUM_COMMIT_DURATION_MS);
        cluster.getScheduler().schedule(QUORUM_COMMIT_DURATION_MS, () -> {
            if (active && wrongDisks.canDamage(rolledBack)) {
                cluster.getTimeline().addLine(() -> "FAULT: " + rolledBack + " returns with its disk from before");
                isolateNode(leader, QUORUM_ROLLBACK_DURATION_MS);
                wrongDisks.installDisk(rolledBack, oldDisk).run();
            }
        });
        return true;
    }

    private void isolateNode(SimulatedNode node, long durationMs) {
        int fault = ++faultCount;
        cluster.getTimeline().addLine(() -> "FAULT " + fault + ": isolation of " + node + " for " + durationMs + " ms");
        activeFaults.put(fault, networkFaults.isolateNode(node, true, true));
        cluster.getScheduler().schedule(durationMs, () -> endFault(fault));
    }

    /** Ends every fault. Clocks stay wrong. */
    public void stop() {
        active = false;
        List.copyOf(activeFaults.keySet()).forEach(this::endFault);
        // At the cap of a slow link, one large message blocks its lane for a minute after that fault has ended.
        cluster.getNetwork().flushBacklogs();
    }

    private void scheduleRandomFault() {
        cluster.getScheduler().schedule(random.nextLong(2 * meanIntervalMs), () -> {
            if (active) {
                beginFault(drawTarget(), "at random");
                scheduleRandomFault();
            }
        });
    }

    private void triggerFault(Trigger trigger, SimulatedNode node) {
        if (active && Draws.drawChance(random, triggerProbabilities.getOrDefault(trigger, 0.0))) {
            long delayUs = random.nextBoolean() ? 0 : Draws.drawLogUniform(random, 50, 5_000);
            cluster.getScheduler()
                    .scheduleUs(
                            delayUs,
                            () -> beginFault(Draws.drawChance(random, 0.6) ? node : drawTarget(), "after " + trigger));
        }
    }

    private SimulatedNode drawTarget() {
        Optional<SimulatedNode> leader = switch (random.nextInt(3)) {
            case 0 -> cluster.findCoordinatorLeader();
            case 1 ->
                cluster.findShardLeader(random.nextInt(cluster.getTopology().getShardsCount()));
            default -> Optional.empty();
        };
        return leader.orElseGet(() -> Draws.pickOne(random, cluster.getMembers()));
    }

    private void beginFault(SimulatedNode node, String cause) {
        FaultKind kind = Draws.pickOne(random, weightedKinds);
        boolean damagesDisk = kind == FaultKind.OLD_DISK
                || kind == FaultKind.EMPTY_DISK
                || kind == FaultKind.BLOCK_DAMAGE
                || kind == FaultKind.ROW_DAMAGE
                || kind == FaultKind.CORRUPT_DISK
                || kind == FaultKind.CORRUPT_STORES
                || kind == FaultKind.SHARED_FILE_DAMAGE;
        if (!active || activeFaults.size() >= MAX_ACTIVE_FAULT_COUNT || (damagesDisk && !wrongDisks.canDamage(node))) {
            return;
        }
        int fault = ++faultCount;
        long durationMs =
                random.nextBoolean() ? Draws.drawLogUniform(random, 1, maxDurationMs) : random.nextLong(maxDurationMs);
        cluster.hitProbe(kind);
        cluster.getTimeline()
                .addLine(() -> "FAULT " + fault + ": " + kind + " of " + node + " for " + durationMs + " ms, " + cause);
        activeFaults.put(fault, applyFault(kind, node, durationMs));
        cluster.getScheduler().schedule(durationMs, () -> endFault(fault));
    }

    private void endFault(int fault) {
        Runnable repair = activeFaults.remove(fault);
        if (repair != null) {
            cluster.getTimeline().addLine(() -> "fault " + fault + " ends");
            repair.run();
        }
    }

    /** Returns the action that ends the fault. */
    private Runnable applyFault(FaultKind kind, SimulatedNode node, long durationMs) {
        return switch (kind) {
            case CRASH -> NodeFaults.crashNode(node);
            case POWER_LOSS -> NodeFaults.powerOff(List.of(node));
            case MASS_POWER_LOSS -> {
                boolean coversAllRoles = random.nextBoolean();
                yield NodeFaults.powerOff(cluster.getAllNodes().stream()
                        .filter(other -> coversAllRoles || other.isCoordinator() == node.isCoordinator())
                        .toList());
            }
            case PAUSE -> NodeFaults.pauseNode(node);
            case PLANNED_RESTART -> NodeFaults.shutDown(node, durationMs / 2);
            case TRUST_DISKS -> {
                if (wrongDisks.areAllRecovered() && node.isRunning()) {
                    node.getProcess().defer(node.getRaftHost()::trustDisks);
                }
                yield () -> {};
            }
            case STEP_DOWN -> {
                operator.requestStepDown(STEP_DOWN_TIMEOUT_MS);
                yield () -> {};
            }
            case CLOCK_STEP -> {
                node.setWallClockOffsetUs(
                        Draws.drawLogUniform(random, 1_000, MAX_CLOCK_OFFSET_US) * (random.nextBoolean() ? 1 : -1));
                yield () -> {};
            }
            case PEER_PARTITION -> networkFaults.partitionFromPeers(node);
            case PARTITION -> networkFaults.partitionNetwork(node, true);
            case ONE_WAY_PARTITION -> networkFaults.partitionNetwork(node, false);
            case ROLE_PARTITION -> networkFaults.partitionFromOtherRole(node);
            case SLOW_LINKS -> networkFaults.slowLinks(node);
            case LOSSY_NETWORK -> networkFaults.degradeNetwork();
            case CONNECTION_RESETS -> networkFaults.resetConnections(node);
            case MESSAGE_TYPE_LOSS -> networkFaults.dropMessageType();
            case MESSAGE_TYPE_DELAY -> networkFaults.delayMessageType(node);

            case COPY_DAMAGE -> networkFaults.damageCopyBatches();
            case PIECE_DAMAGE -> networkFaults.damageTablePieces();
            case EXPORT_DAMAGE -> NodeFaults.enableTableFileFault(node, FakeTableFiles::setDamagesExports);
            case INGESTION_DAMAGE -> NodeFaults.enableTableFileFault(node, FakeTableFiles::setDamagesVerifiedFiles);
            case TOPOLOGY_LOSS -> networkFaults.dropTopologies(node);
            case DISK_STALL -> NodeFaults.stallDisk(node, durationMs);
            case READ_STALL -> node.getDisk().stallReads(durationMs);
            case ROW_DAMAGE -> wrongDisks.flipRowBits(node);
            case BLOCK_DAMAGE -> wrongDisks.damageBlocks(node, false);
            case SHARED_FILE_DAMAGE -> wrongDisks.damageBlocks(node, true);
            case DISK_CONGESTION -> NodeFaults.congestDisk(node);
            case NO_SPACE_FOR_TABLE_FILES -> NodeFaults.enableTableFileFault(node, FakeTableFiles::setLacksSpace);
            case WRITE_STALL -> NodeFaults.stallWrites(node);
            case FULL_DISK -> NodeFaults.fillDisk(node, random);
            case CORRUPT_DISK -> wrongDisks.corruptDisk(node);
            case CORRUPT_STORES -> wrongDisks.corruptStores(node);
            case TABLE_FILE_DAMAGE -> wrongDisks.damageTableFiles(node);
            case OLD_DISK -> wrongDisks.installOldDisk(node);
            case EMPTY_DISK -> wrongDisks.installEmptyDisk(node);
        };
    }
}
