package io.shardfence.simulator.workload;

import io.shardfence.checker.JobObservation;
import io.shardfence.checker.MapObservation;
import io.shardfence.checker.OwnedRange;
import io.shardfence.checker.PositionRange;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.HistoryQuery;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.JobQuery;
import io.shardfence.protocol.wire.MapQuery;
import io.shardfence.protocol.wire.OutcomeQuery;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StepDownRequest;
import io.shardfence.recording.Observations;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Timeline;
import io.shardfence.simulator.cluster.Violation;
import io.shardfence.simulator.invariant.CommittedState;
import java.util.List;
import java.util.function.Consumer;

/** An operator's client process. It records every call in the history. */
public final class OperatorClient {
    /** The longest that a stop or abort may take. */
    public static final long MAX_TIMEOUT_MS = 30_000;

    private final SimulatedCluster cluster;
    private final CommittedState committed;
    private final Recorder recorder;
    private final SimulatedClient client;

    public OperatorClient(SimulatedCluster cluster, CommittedState committed, Recorder recorder) {
        this.cluster = cluster;
        this.committed = committed;
        this.recorder = recorder;
        client = cluster.startClient();
    }

    public SimulatedClient getClient() {
        return client;
    }

    public void sendCommand(Command command, long timeoutMs, Consumer<CommandReply> callback) {
        long invokeNs = recorder.readClockNs();
        recorder.recordSend(command, invokeNs);
        cluster.getTimeline().addLine(() -> "client " + client.address() + " sends " + Timeline.formatMessage(command));
        sendRequest(AdminRequest.newBuilder().setCommand(command), timeoutMs, reply -> {
            if (!reply.hasCommand()) {
                throw new Violation(
                        "ValidReply", "command " + command.getId() + " got " + Timeline.formatMessage(reply));
            }
            cluster.getTimeline()
                    .addLine(
                            () -> "client " + client.address() + " gets " + Timeline.formatMessage(reply.getCommand()));
            recorder.recordReply(command, invokeNs, reply.getCommand());
            callback.accept(reply.getCommand());
        });
    }

    /** Reads the reply that a retry of {@code command} would get, and records it as that of a retry. */
    public void readOutcome(Command command, long timeoutMs, Consumer<AdminReply> callback) {
        long invokeNs = recorder.readClockNs();
        sendRequest(
                AdminRequest.newBuilder().setOutcome(OutcomeQuery.newBuilder().setId(command.getId())),
                timeoutMs,
                reply -> {
                    if (reply.hasCommand()) {
                        recorder.recordReply(command, invokeNs, reply.getCommand());
                    }
                    callback.accept(reply);
                });
    }

    public void sendRequest(AdminRequest.Builder request, long timeoutMs, Consumer<AdminReply> callback) {
        client.client().sendAdminRequest(request.build(), timeoutMs, callback);
    }

    public void requestStepDown(long timeoutMs) {
        sendRequest(
                AdminRequest.newBuilder().setStepDown(StepDownRequest.getDefaultInstance()), timeoutMs, reply -> {});
    }

    /** Reads the status, and checks that it reflects everything that was committed before the call. */
    public void readStatus(long timeoutMs, Consumer<AdminReply> callback) {
        long minMapVersion = committed.getMapVersion();
        List<String> releasedStops = List.copyOf(committed.getReleasedStops());
        List<String> acknowledgedStops = List.copyOf(committed.getAcknowledgedStops());
        sendRequest(AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance()), timeoutMs, reply -> {
            List<String> holds = reply.getStatus().getHoldsList().stream()
                    .map(Hold::getStopId)
                    .toList();
            if (reply.hasStatus()
                    && (reply.getStatus().getMapVersion() < minMapVersion
                            || holds.stream().anyMatch(releasedStops::contains)
                            || acknowledgedStops.stream()
                                    .anyMatch(stop -> !holds.contains(stop)
                                            && !committed.getReleasedStops().contains(stop)))) {
                throw new Violation(
                        "StatusIsCurrent",
                        "status showed map version " + reply.getStatus().getMapVersion() + " and the stops " + holds
                                + ", but was requested at map version " + minMapVersion + " during the stops "
                                + acknowledgedStops
                                + ", after the release of " + releasedStops);
            }
            callback.accept(reply);
        });
    }

    public void readJob(String job, long timeoutMs, Consumer<AdminReply> callback) {
        long invokeNs = recorder.readClockNs();
        sendRequest(AdminRequest.newBuilder().setJob(JobQuery.newBuilder().setJob(job)), timeoutMs, reply -> {
            if (reply.hasJob()) {
                JobObservation.State state =
                        Observations.toJobState(reply.getJob().getState());
                recorder.getHistory().recordJob(new JobObservation(job, invokeNs, recorder.readClockNs(), state));
            }
            callback.accept(reply);
        });
    }

    public void readMapPage(long from, long timeoutMs, Consumer<AdminReply> callback) {
        sendRequest(AdminRequest.newBuilder().setMap(MapQuery.newBuilder().setFrom(from)), timeoutMs, reply -> {
            if (reply.hasMap()) {
                List<OwnedRange> ranges = reply.getMap().getChunksList().stream()
                        .map(chunk ->
                                new OwnedRange(new PositionRange(chunk.getStart(), chunk.getEnd()), chunk.getOwner()))
                        .toList();
                recorder.getHistory()
                        .recordMap(new MapObservation(reply.getMap().getMapVersion(), ranges));
            }
            callback.accept(reply);
        });
    }

    /** Records one page of the ownership history. Each page must be read once, in order. */
    public void readHistoryPage(String cursor, long timeoutMs, Consumer<AdminReply> callback) {
        sendRequest(
                AdminRequest.newBuilder().setHistory(HistoryQuery.newBuilder().setCursor(cursor)), timeoutMs, reply -> {
                    for (OwnershipChange change : reply.getHistory().getChangesList()) {
                        recorder.getHistory().recordChange(Observations.toCommittedChange(change));
                    }
                    callback.accept(reply);
                });
    }

    public void readShardChunks(int shard, long timeoutMs) {
        long invokeNs = recorder.readClockNs();
        client.client().listChunks(shard, timeoutMs, result -> {
            if (result.isOk()) {
                recorder.getHistory()
                        .recordShardOwnership(
                                shard,
                                invokeNs,
                                recorder.readClockNs(),
                                Observations.toPositionRanges(
                                        new ChunkSpace(result.reply().getChunkCount()),
                                        result.reply().getChunksList()));
            }
        });
    }

    /** {@code callback} gets whether the snapshot is complete. */
    public void takeSnapshot(int shard, long timeoutMs, Consumer<Boolean> callback) {
        client.client().streamSnapshot(shard, timeoutMs, new RecordingSnapshotSink(recorder, callback));
    }
}
