package io.shardfence.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.BriefStatusReply;
import io.shardfence.protocol.wire.ClusterSpec;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DomainMaintenanceCommand;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.NodeSummary;
import io.shardfence.protocol.wire.ShardsQuery;
import io.shardfence.protocol.wire.StatusQuery;
import io.shardfence.protocol.wire.StatusReply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fields that monitors and alert rules read. */
class MonitoredFieldsTest {
    @Test
    void briefStatusOmitsACountOrHasItsTrueValue() {
        CoordinatorCluster cluster = new CoordinatorCluster(4, 4, 4);
        cluster.shards.silentShards.add(2);
        cluster.scheduler.runFor(10_000);
        StatusReply full = cluster.getStatus();
        assertThat(full.getUnavailableShardCount()).isOne();

        StatusReply brief = cluster.runRequest(AdminRequest.newBuilder()
                        .setStatus(StatusQuery.newBuilder().setBrief(true)))
                .getStatus();

        assertThat(brief.getShardCount()).isEqualTo(3);
        List<String> httpFieldNames = BriefStatusReply.getDescriptor().getFields().stream()
                .map(FieldDescriptor::getName)
                .toList();
        assertThat(brief.getAllFields().keySet()).map(FieldDescriptor::getName).isSubsetOf(httpFieldNames);
        for (String name : httpFieldNames) {
            FieldDescriptor field = StatusReply.getDescriptor().findFieldByName(name);
            // These two contain the time of the request.
            if (!List.of("time_us", "holds").contains(name)) {
                assertThat(brief.getField(field)).as(name).isEqualTo(full.getField(field));
            }
        }
    }

    /** The alert rules exclude a node by {@code shardfence_node_maintenance}, which follows this field. */
    @Test
    void maintenanceOfAZoneIncludesItsCoordinator() {
        ClusterSpec.Builder spec = Specs.createZonedSpec(3, 3, new int[] {4});
        spec.getTopologyBuilder().getNodesBuilderList().forEach(node -> node.setZone("zone-" + node.getId() % 3));
        CoordinatorCluster cluster = new CoordinatorCluster(spec);
        cluster.runSuccessfully(Command.newBuilder()
                .setId("maintenance")
                .setDomainMaintenance(
                        DomainMaintenanceCommand.newBuilder().setZone("zone-1").setDurationMs(1_800_000))
                .build());

        List<NodeSummary> nodes = cluster
                .runRequest(AdminRequest.newBuilder().setShards(ShardsQuery.getDefaultInstance()))
                .getShards()
                .getNodesList()
                .stream()
                .filter(node -> node.getZone().equals("zone-1"))
                .toList();

        assertThat(nodes)
                .extracting(NodeSummary::getRole)
                .containsExactlyInAnyOrder(NodeRole.NODE_ROLE_COORDINATOR, NodeRole.NODE_ROLE_SERVER);
        assertThat(nodes).allMatch(NodeSummary::hasMaintenanceEndTimeUs);
    }
}
