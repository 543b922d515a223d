package io.shardfence.simulator.workload;

import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Opens and closes snapshot windows beside the other workloads, so that crashes, power cuts and old disks meet nodes with markers.
 * No restore follows, so no write may be lost. An operator runs {@code recover --resume-history} while a node stays parked.
 */
public final class SnapshotWindowWorkload {
    private static final long COMMAND_TIMEOUT_MS = 5_000;
    private static final long SUPERVISION_INTERVAL_MS = 4_000;

    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final OperatorClient operator;
    private final RandomGenerator random;
    private List<SimulatedNode> parkedNodes = List.of();
    private boolean stopped;

    public SnapshotWindowWorkload(SimulatedCluster cluster, Recorder recorder, OperatorClient operator) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.operator = operator;
        random = cluster.getScheduler().createRandom();
        cluster.getScheduler().repeat(SUPERVISION_INTERVAL_MS, this::resumeIfParked);
        runLater(this::openWindow);
    }

    /** Opens no further window. The hold of the last one may remain. */
    public void stop() {
        stopped = true;
    }

    private void openWindow() {
        Command.Builder stop = Commands.createVolumeStop(recorder.createCommandId("stop")).toBuilder();
        stop.getStopBuilder().setHold(Draws.pickOne(random, CommandGenerator.HOLD_NAMES));
        operator.sendCommand(stop.build(), COMMAND_TIMEOUT_MS, reply -> runLater(() -> closeWindow(stop.getId())));
    }

    private void closeWindow(String stopId) {
        operator.sendCommand(
                Commands.createStartByStopId(recorder.createCommandId("start"), stopId),
                COMMAND_TIMEOUT_MS,
                reply -> runLater(this::openWindow));
    }

    private void runLater(Runnable step) {
        cluster.getScheduler().schedule(Draws.drawLogUniform(random, 100, 4_000), () -> {
            if (!stopped) {
                step.run();
            }
        });
    }

    private void resumeIfParked() {
        List<SimulatedNode> previous = parkedNodes;
        parkedNodes = cluster.getMembers().stream()
                .filter(node -> node.isRunning() && node.isParked())
                .toList();
        if (parkedNodes.stream().anyMatch(previous::contains)) {
            SimulatedClient client = cluster.startClient();
            AdminRequest request = AdminRequest.newBuilder()
                    .setCommand(Commands.createHistoryResume(recorder.createCommandId("resume")))
                    .build();
            client.client()
                    .sendAdminRequest(
                            request,
                            COMMAND_TIMEOUT_MS,
                            reply -> client.process().crash());
        }
    }
}
