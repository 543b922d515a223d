package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.QueryResult;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The coordinators and shard 0 return on disks from before a move to shard 1, so both shards claim the moved chunks. */
class DisputedSalvageTest {
    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(6, 2, 8, 1, 4));

    @Test
    void importOfTheShardsInOrderKeepsTheNewerRows() {
        List<Integer> recipientIds = script.cluster.getTopology().getShards(1).getReplicasList();
        List<Integer> donorIds = script.cluster.getTopology().getShards(0).getReplicasList();
        assertThat(donorIds).doesNotContainAnyElementsOf(recipientIds);
        List<SimulatedNode> restoredNodes = script.cluster.getMembers().stream()
                .filter(node -> !recipientIds.contains(node.getId()))
                .toList();
        script.simulation.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks =
                restoredNodes.stream().map(node -> node.getDisk().copy()).toList();
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createReshard("job", "0%..100%", 1)));
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        script.simulation.waitUntil(
                "shard 1 has committed the move",
                () -> script.cluster
                                .getNode(recipientIds.get(0))
                                .findShardState(1)
                                .getCommitCount()
                        > 0);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        script.writeAllKeys();
        ClusterClient client = script.cluster.startClient().client();
        script.simulation.getScheduler().runFor(3_000);
        List<Row> newerRows = salvageRows(client, 1, recipientIds.get(0));
        assertThat(newerRows).hasSize(LostNodesScript.KEY_COUNT);
        NodeFaults.powerOff(restoredNodes);
        IntStream.range(0, restoredNodes.size())
                .forEach(index -> restoredNodes.get(index).replaceDisk(oldDisks.get(index)));
        script.restartNodes(restoredNodes);
        script.simulation.getScheduler().runFor(15_000);

        // `import` keeps the first row of a key.
        Map<ByteString, Row> importedRows = new LinkedHashMap<>();
        salvageRows(client, 0, donorIds.get(0)).forEach(row -> importedRows.putIfAbsent(row.getKey(), row));
        salvageRows(client, 1, recipientIds.get(0)).forEach(row -> importedRows.putIfAbsent(row.getKey(), row));

        assertThat(importedRows).hasSize(LostNodesScript.KEY_COUNT);
        KnownBugs.expectFailure(
                "salvage-dispute-1",
                () -> assertThat(importedRows.values().stream()
                                .map(row -> row.getValue().toStringUtf8()))
                        .containsExactlyElementsOf(newerRows.stream()
                                .map(row -> row.getValue().toStringUtf8())
                                .toList()));
    }

    /** Reads the chunks that the replica itself claims, as {@code salvage} does after a rollback of the coordinators. */
    private List<Row> salvageRows(ClusterClient client, int shard, int node) {
        SalvageRows request = SalvageRows.newBuilder().setMaxBytes(1 << 20).build();
        QueryResult page =
                script.simulation.awaitResult(callback -> client.salvageRows(shard, node, request, 30_000, callback));
        assertThat(page.isOk()).as(page.reason()).isTrue();
        return page.reply().getRowsList();
    }
}
