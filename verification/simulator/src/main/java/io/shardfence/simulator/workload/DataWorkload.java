package io.shardfence.simulator.workload;

import io.shardfence.checker.OperationType;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.TriggerDetector;
import io.shardfence.simulator.invariant.CommittedState;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Clients that read and write skewed keys, restart at random, and send bursts to the chunks that are moving. */
public final class DataWorkload {
    private static final int MAX_PENDING_OPERATIONS = 24;
    private static final int MAX_BURST_LENGTH = 4;
    private static final double SCAN_PROBABILITY = 0.02;
    private static final double TRANSACTION_PROBABILITY = 0.25;
    private static final double TAG_PROBABILITY = 0.5;
    private static final double ROUTER_WRITE_PROBABILITY = 0.2;
    private static final double RESTART_PROBABILITY = 0.005;
    private static final List<OperationType> REGISTER_TYPES =
            List.of(OperationType.SET, OperationType.SET, OperationType.GET);
    private static final List<OperationType> ALL_TYPES = List.of(
            OperationType.SET,
            OperationType.GET,
            OperationType.GET,
            OperationType.EXISTS,
            OperationType.SET_IF_ABSENT,
            OperationType.SET_IF_PRESENT,
            OperationType.DELETE);

    private final SimulatedCluster cluster;
    private final CommittedState committed;
    private final Recorder recorder;
    private final RandomGenerator random;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final double triggerProbability;
    private final int resendingKey;
    private final ResendingClient resendingClient;
    private final TransactionWorkload transactions;
    private final TagWorkload tags;
    private final PermitReader permitReader;
    private long meanIntervalUs;
    private boolean stopped;
    private boolean usesRouterThreads;

    public DataWorkload(
            SimulatedCluster cluster,
            CommittedState committed,
            Recorder recorder,
            TriggerDetector triggers,
            int timeScale) {
        this.cluster = cluster;
        this.committed = committed;
        this.recorder = recorder;
        random = cluster.getScheduler().createRandom();
        meanIntervalUs = timeScale * Draws.drawLogUniform(random, 10_000, 100_000);
        triggerProbability = random.nextDouble(0.05, 0.5);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            clients.add(cluster.startClient());
        }
        resendingKey = recorder.getKeys().getKeyCount() - 1;
        resendingClient = new ResendingClient(cluster, recorder, resendingKey, meanIntervalUs);
        transactions = new TransactionWorkload(recorder, random, () -> stopped);
        tags = new TagWorkload(recorder, random, () -> stopped);
        permitReader = new PermitReader(cluster, recorder, random);
        triggers.addListener((trigger, node, moveId) -> triggerBurst(moveId));
        runNextOperation();
    }

    public void setMeanIntervalMs(long intervalMs) {
        meanIntervalUs = intervalMs * 1000;
    }

    /** Adds, to each later operation, a GET or a SET of its key on a router thread of each of two servers, and a {@link PermitReader}'s read. */
    public void addRouterOperations() {
        usesRouterThreads = true;
    }

    /** Starts no further operation. Those in flight go on. */
    public void stop() {
        stopped = true;
        resendingClient.stop();
    }

    private void runNextOperation() {
        if (!stopped) {
            int keyCount = recorder.getKeys().getKeyCount();
            startOperation(
                    random.nextBoolean()
                            ? random.nextInt(keyCount)
                            : (int) Draws.drawLogUniform(random, 1, keyCount) - 1);
            cluster.getScheduler().scheduleUs(random.nextLong(2 * meanIntervalUs), this::runNextOperation);
        }
    }

    private void triggerBurst(long moveId) {
        if (moveId == 0 || stopped || !Draws.drawChance(random, triggerProbability)) {
            return;
        }
        List<Integer> keys = recorder.getKeys().findKeys(committed.getMoveChunks(moveId));
        for (int count = keys.isEmpty() ? 0 : random.nextInt(1, MAX_BURST_LENGTH + 1); count > 0; count--) {
            int key = Draws.pickOne(random, keys);
            cluster.getScheduler().scheduleUs(Draws.drawLogUniform(random, 20, 20_000), () -> startOperation(key));
        }
    }

    private void startRouterOperation(int key) {
        List<SimulatedNode> servers = cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator() && node.isRunning())
                .toList();
        if (servers.isEmpty()) {
            return;
        }
        SimulatedClient client = Draws.pickOne(
                        random, Draws.pickOne(random, servers).getRouter().getThreads())
                .client();
        if (client.client().getPendingCount() < MAX_PENDING_OPERATIONS) {
            boolean isWrite = key % 2 == 1 && key != resendingKey && Draws.drawChance(random, ROUTER_WRITE_PROBABILITY);
            recorder.executeOperation(
                    client, isWrite ? OperationType.SET : OperationType.GET, key, 1_800, result -> {});
        }
    }

    private void startOperation(int key) {
        if (usesRouterThreads) {
            startRouterOperation(key);
            startRouterOperation(key);
            permitReader.startRead(key);
        }
        int index = random.nextInt(clients.size());
        if (Draws.drawChance(random, RESTART_PROBABILITY)) {
            clients.get(index).process().crash();
            clients.set(index, cluster.startClient());
        }
        SimulatedClient client = clients.get(index);
        if (Draws.drawChance(random, SCAN_PROBABILITY)) {
            recorder.scanKeys(client, recorder.getKeys().getPosition(key), random.nextInt(1, 20), 2_000);
        } else if (client.client().getPendingCount() < MAX_PENDING_OPERATIONS) {
            // Odd keys are plain registers, whose every lost or repeated write is visible to a later read.
            OperationType type = Draws.pickOne(random, key % 2 == 1 ? REGISTER_TYPES : ALL_TYPES);
            int timeoutMs = Draws.pickInt(random, 20, 500, 5_000, 5_000, 30_000);
            if (key % 2 == 0 && key != resendingKey && Draws.drawChance(random, TRANSACTION_PROBABILITY)) {
                transactions.startTransaction(client, key, timeoutMs);
            } else if (key % 4 == 0 && key != resendingKey && Draws.drawChance(random, TAG_PROBABILITY)) {
                tags.startOperation(client, key, timeoutMs);
            } else {
                recorder.executeOperation(
                        client, key == resendingKey ? OperationType.GET : type, key, timeoutMs, result -> {});
            }
        }
    }
}
