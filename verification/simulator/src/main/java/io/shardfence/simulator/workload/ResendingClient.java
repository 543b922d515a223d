package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.routing.Caller;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Behaves as a stock Redis client. It is the only writer of its key, and runs one command at a time. After a timeout, an
 * error or the death of its router, it closes the connection and resends the command through any router. Every read must
 * return its latest acknowledged write.
 */
public final class ResendingClient {
    private static final int ROUTER_COUNT = 2;
    private static final long ROUTER_TIMEOUT_MS = 1_800;
    private static final double ROUTER_FAULT_PROBABILITY = 0.1;
    private static final List<OperationType> TYPES =
            List.of(OperationType.SET, OperationType.SET, OperationType.DELETE, OperationType.GET, OperationType.GET);

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final int key;
    private final RandomGenerator random;
    private final List<SimulatedClient> routers = new ArrayList<>();
    private final long maxIntervalUs;
    private OperationType type = OperationType.SET;
    private ByteString expectedValue = ByteString.EMPTY;
    private long connectionId;
    private boolean stopped;

    /** The rare windows of this client. */
    public enum Probe {
        WRITE_RESENT_AFTER_TIMEOUT,
        WRITE_RESENT_AFTER_ROUTER_CRASH,
        ROUTER_PAUSED_WITH_WRITE
    }

    ResendingClient(SimulatedCluster cluster, Recorder recorder, int key, long meanIntervalUs) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.key = key;
        this.random = cluster.getScheduler().createRandom();
        this.maxIntervalUs = 2 * meanIntervalUs;
        for (int index = 0; index < ROUTER_COUNT; index++) {
            routers.add(cluster.startClient());
        }
        sendCommand();
    }

    /** Ignores the reply that is still due, because others write the key from now on. */
    void stop() {
        stopped = true;
        connectionId++;
    }

    private void sendCommand() {
        if (stopped) {
            return;
        }
        int routerIndex = random.nextInt(ROUTER_COUNT);
        SimulatedClient router = routers.get(routerIndex);
        long id = ++connectionId;
        List<Cancellable> operations = new ArrayList<>(1);
        Caller caller = new Caller();
        OperationType sentType = type;
        // A router that takes the close for a script's half-close lets the write go on.
        boolean seemsHalfClosed = random.nextBoolean();
        router.process().scheduleUs(0, () -> {
            // A paused router finds the command and the close together.
            if (id != connectionId) {
                router.client().abandonWrites(caller);
            }
            if (id == connectionId || (seemsHalfClosed && !stopped)) {
                ByteString value = sentType.isSet() ? recorder.getNextValue() : ByteString.EMPTY;
                operations.add(recorder.executeOperation(
                        router, caller, sentType, key, ROUTER_TIMEOUT_MS, result -> onReply(id, value, result)));
            }
        });
        cluster.getScheduler().scheduleUs(Draws.drawLogUniform(random, 2_000, 3_000_000), () -> {
            router.process()
                    .scheduleUs(
                            0,
                            seemsHalfClosed
                                    ? () -> router.client().abandonWrites(caller)
                                    : () -> operations.forEach(Cancellable::cancel));
            resendCommand(id, Probe.WRITE_RESENT_AFTER_TIMEOUT);
        });
        if (type != OperationType.GET && Draws.drawChance(random, ROUTER_FAULT_PROBABILITY)) {
            cluster.getScheduler()
                    .scheduleUs(Draws.drawLogUniform(random, 10, 10_000), () -> injectRouterFault(id, routerIndex));
        }
    }

    private void injectRouterFault(long id, int routerIndex) {
        SimulatedClient router = routers.get(routerIndex);
        if (id != connectionId || router.process().isPaused()) {
            return;
        } else if (random.nextBoolean()) {
            router.process().crash();
            routers.set(routerIndex, cluster.startClient());
            resendCommand(id, Probe.WRITE_RESENT_AFTER_ROUTER_CRASH);
        } else {
            cluster.hitProbe(Probe.ROUTER_PAUSED_WITH_WRITE);
            router.process().pause();
            cluster.getScheduler()
                    .scheduleUs(Draws.drawLogUniform(random, 10_000, 3_000_000), router.process()::resume);
        }
    }

    private void resendCommand(long id, Probe probe) {
        if (id == connectionId) {
            if (type != OperationType.GET) {
                cluster.hitProbe(probe);
            }
            connectionId++;
            sendCommand();
        }
    }

    private void onReply(long id, ByteString sentValue, DataResult result) {
        if (id != connectionId) {
            return;
        }
        connectionId++;
        if (!result.isFailure()) {
            if (type != OperationType.GET) {
                expectedValue = sentValue;
            } else if (!result.value().equals(expectedValue)) {
                throw new Violation(
                        "AbandonedWrite",
                        "the only writer of key " + key + " read value " + describeValue(result.value())
                                + ", but its latest acknowledged write was " + describeValue(expectedValue));
            }
            type = Draws.pickOne(random, TYPES);
        }
        cluster.getScheduler().scheduleUs(Draws.drawLogUniform(random, 100, maxIntervalUs), this::sendCommand);
    }

    private static String describeValue(ByteString value) {
        return value.isEmpty() ? "none" : Long.toString(KeySpace.decodeValue(value));
    }
}
