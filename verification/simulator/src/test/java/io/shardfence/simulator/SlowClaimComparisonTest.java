package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.raft.RaftOptions;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * arrivals-2. A comparison of all claims outlasts the coordinators' failure timeout in a large cluster, so it must run in the background. The
 * coordinators and the donor start on disks from before a move.
 */
class SlowClaimComparisonTest extends OutageScenario {
    private static final int DONOR = 0;
    private static final int RECIPIENT = 1;
    private static final long COMPUTATION_DURATION_MS = 10_000;

    @BeforeEach
    void rollBackCoordinatorsAndDonor() {
        startCluster(new ClusterShape(3, 4, 2, 2, 4, 1, 4, true, 256 << 10, 4_096, RaftOptions.DEFAULT));
        List<SimulatedNode> oldNodes = cluster.getAllNodes().stream()
                .filter(node -> !listReplicas(RECIPIENT).contains(node))
                .toList();
        cluster.getScheduler().runFor(3_000);
        List<FakeDisk> oldDisks =
                oldNodes.stream().map(node -> node.getDisk().copy()).toList();
        moveRange("job", "0%..100%", RECIPIENT);
        NodeFaults.powerOff(oldNodes);
        IntStream.range(0, oldNodes.size()).forEach(index -> oldNodes.get(index).replaceDisk(oldDisks.get(index)));
        cluster.getScheduler().setComputationDurationMs(COMPUTATION_DURATION_MS);
        script.restartNodes(oldNodes);
    }

    @Test
    void donorIsSuspendedByABackgroundComputation() {
        cluster.getScheduler().runFor(COMPUTATION_DURATION_MS / 2);
        assertThat(isDonorInDoubt()).isFalse();

        script.simulation.waitUntil("the donor is suspended", this::isDonorInDoubt);
    }

    @Test
    void confirmationDuringTheAssemblyIsNotRefused() {
        AdminRequest.Builder unconfirmed =
                AdminRequest.newBuilder().setRecoverCoordinators(RecoverCoordinatorsRequest.getDefaultInstance());
        var client = cluster.startClient();
        client.client().sendAdminRequest(unconfirmed.build(), TIMEOUT_MS, reply -> {});
        script.simulation.waitUntil(
                "every shard has logged the fence", () -> hasLoggedFence(DONOR) && hasLoggedFence(RECIPIENT));
        client.process().crash();
        cluster.getScheduler().runFor(1_000);
        long startMs = cluster.getScheduler().getNowMs();

        AdminReply reply = recoverCoordinators(true);

        assertThat(reply.hasRecoverCoordinators()).as("%s", reply).isTrue();
        assertThat(cluster.getScheduler().getNowMs() - startMs).isGreaterThan(COMPUTATION_DURATION_MS);
    }

    private boolean isDonorInDoubt() {
        return listReplicas(DONOR).stream()
                .anyMatch(node -> node.findShardState(DONOR).doubtsOwnership());
    }

    private boolean hasLoggedFence(int shard) {
        return listReplicas(shard).stream()
                .allMatch(node -> node.findShardState(shard).getFence().getHistoryNumber() > 0);
    }
}
