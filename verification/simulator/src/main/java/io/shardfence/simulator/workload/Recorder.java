package io.shardfence.simulator.workload;

import com.google.protobuf.ByteString;
import io.shardfence.checker.CommandAttempt;
import io.shardfence.checker.CommandOutcome;
import io.shardfence.checker.History;
import io.shardfence.checker.OperationResult;
import io.shardfence.checker.OperationType;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.env.Scheduler.Cancellable;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.recording.Observations;
import io.shardfence.routing.Caller;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.Violation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The history of one run, with the strictly increasing clock and the unique ids that all of its clients share. */
public final class Recorder {
    private final SimulatedCluster cluster;
    private final KeySpace keys;
    private final History history;
    private final Set<Command> unresolvedCommands = new LinkedHashSet<>();
    private final Set<Command> resolvedCommands = new LinkedHashSet<>();
    private final Map<Long, Command> callsByInvokeNs = new TreeMap<>();
    private final SetOrder setOrder = new SetOrder(this::readClockNs);
    private long lastTimeNs;
    private long lastId;

    public Recorder(SimulatedCluster cluster, KeySpace keys) {
        this.cluster = cluster;
        this.keys = keys;
        history = new History(keys::getPosition);
        history.recordInitialMap(
                Observations.toInitialMap(cluster.getClusterFile().getTopology()));
    }

    public History getHistory() {
        return history;
    }

    public KeySpace getKeys() {
        return keys;
    }

    public long readClockNs() {
        lastTimeNs = Math.max(lastTimeNs + 1, cluster.getScheduler().getNowUs() * 1000);
        return lastTimeNs;
    }

    public String createCommandId(String prefix) {
        return prefix + "-" + ++lastId;
    }

    /** Returns the commands that were sent and have had no definite reply. */
    public List<Command> getUnresolvedCommands() {
        return List.copyOf(unresolvedCommands);
    }

    /** Returns the commands whose outcome the coordinator has recorded. */
    List<Command> getResolvedCommands() {
        return List.copyOf(resolvedCommands);
    }

    long createValueId() {
        return ++lastId;
    }

    /** Returns the value that the next operation writes, if it is a SET. */
    ByteString getNextValue() {
        return KeySpace.encodeValue(lastId + 1);
    }

    /** Runs one recorded read or write. */
    public Cancellable executeOperation(
            SimulatedClient client, OperationType type, int key, long timeoutMs, Consumer<DataResult> callback) {
        return executeOperation(client, new Caller(), type, key, timeoutMs, callback);
    }

    Cancellable executeOperation(
            SimulatedClient client,
            Caller caller,
            OperationType type,
            int key,
            long timeoutMs,
            Consumer<DataResult> callback) {
        OperationKind kind = Observations.toOperationKind(type);
        long valueId = createValueId();
        ByteString value = type.isSet() ? KeySpace.encodeValue(valueId) : ByteString.EMPTY;
        int index = history.getOperations().recordInvocation(type, key, valueId, readClockNs());
        if (type == OperationType.SET) {
            setOrder.onInvoke(client, key, index);
        }
        return client.client().execute(caller, kind, KeySpace.encodeKey(key), value, timeoutMs, result -> {
            if (result.status() == DataResult.Status.INVALID) {
                throw new Violation("ValidRequest", type + " of key " + key + " was invalid: " + result.reason());
            }
            long readValue = result.value().isEmpty() ? 0 : KeySpace.decodeValue(result.value());
            long completeNs = setOrder.onComplete(index, result.status() == DataResult.Status.OK);
            history.getOperations()
                    .recordCompletion(index, Observations.toOperationResult(result), readValue, completeNs);
            callback.accept(result);
        });
    }

    /** Records a GET that began at {@code invokeNs}, and that a permit has answered now. */
    void recordCachedRead(int key, ReadPermit.CachedRow row, long invokeNs) {
        int index = history.getOperations().recordInvocation(OperationType.GET, key, 0, invokeNs);
        history.getOperations()
                .recordCompletion(
                        index,
                        row.exists() ? OperationResult.OK : OperationResult.NO_MATCH,
                        row.exists() ? KeySpace.decodeValue(row.value()) : 0,
                        readClockNs());
    }

    /** Records one page of a scan as an EXISTS of every key in the positions that it covers. */
    void scanKeys(SimulatedClient client, long fromPosition, int maxKeyCount, long timeoutMs) {
        long invokeNs = readClockNs();
        client.client()
                .scanKeys(RowCursor.newBuilder().setPosition(fromPosition).build(), maxKeyCount, timeoutMs, result -> {
                    if (result.isOk()) {
                        recordScan(fromPosition, result.reply(), invokeNs);
                    }
                });
    }

    /** Records the calls that have not returned, because they may have taken effect. */
    public void recordPendingCalls() {
        callsByInvokeNs.forEach((invokeNs, command) ->
                history.recordCommand(Observations.toUnansweredAttempt(command, invokeNs, readClockNs())));
    }

    void recordSend(Command command, long invokeNs) {
        callsByInvokeNs.put(invokeNs, command);
        if (!resolvedCommands.contains(command)) {
            unresolvedCommands.add(command);
        }
    }

    void recordReply(Command command, long invokeNs, CommandReply reply) {
        callsByInvokeNs.remove(invokeNs);
        CommandAttempt attempt = Observations.toAnsweredAttempt(command, invokeNs, readClockNs(), reply);
        history.recordCommand(attempt);
        if (attempt.outcome().isDefinite()) {
            unresolvedCommands.remove(command);
            if (attempt.outcome().status() != CommandOutcome.Status.INVALID) {
                resolvedCommands.add(command);
            }
        }
    }

    private void recordScan(long fromPosition, ShardQueryReply page, long invokeNs) {
        List<Integer> foundKeys = page.getRowsList().stream()
                .map(row -> KeySpace.decodeKey(row.getKey()))
                .toList();
        long completeNs = readClockNs();
        for (int key = 0; key < keys.getKeyCount(); key++) {
            long position = keys.getPosition(key);
            boolean isCovered = Long.compareUnsigned(position, fromPosition) >= 0
                    && (!page.hasNext()
                            || Long.compareUnsigned(position, page.getNext().getPosition()) < 0);
            if (isCovered || foundKeys.contains(key)) {
                int index = history.getOperations().recordInvocation(OperationType.EXISTS, key, 0, invokeNs);
                history.getOperations()
                        .recordCompletion(
                                index,
                                foundKeys.contains(key) ? OperationResult.OK : OperationResult.NO_MATCH,
                                0,
                                completeNs);
            }
        }
    }
}
