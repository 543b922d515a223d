package io.shardfence.bench;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.checker.History;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a run share.
 *
 * @param control the connection for queries, which never waits behind the load
 * @param admin the HTTP client, through which commands go as an operator's do
 * @param processes null on an existing cluster
 */
record RunContext(
        ClusterFile file,
        @Nullable ClusterProcesses processes,
        LoaderShare share,
        ControlConnection control,
        AdminClient admin,
        Topology topology,
        History history,
        ValueCodec values,
        OperationRecorder recorder,
        MoveTracker moves,
        EventLog events,
        BooleanSupplier isEndRequested,
        Consumer<String> progress) {
    KeySpace getKeys() {
        return values.keys();
    }

    /** Passes the key and the value id of each of {@code rows} that belongs to this run to {@code consumer}. */
    void decodeRows(List<Row> rows, ObjLongConsumer<Integer> consumer) {
        for (Row row : rows) {
            int key = getKeys().decodeKey(row.getKey());
            if (key != KeySpace.FOREIGN_KEY) {
                consumer.accept(key, values.decodeValue(key, row.getValue()));
            }
        }
    }

    /** Returns the servers of the cluster file that have not been removed from the cluster. */
    List<NodeEntry> readServers() {
        Set<String> members = control.getTopology().getNodesList().stream()
                .filter(node -> !node.getLeaving())
                .map(NodeInfo::getName)
                .collect(Collectors.toSet());
        return file.getNodes(NodeEntry.Role.SERVER).stream()
                .filter(server -> members.contains(server.name()))
                .toList();
    }
}
