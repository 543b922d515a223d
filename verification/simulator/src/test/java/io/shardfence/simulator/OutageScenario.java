package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.shardfence.client.DataResult;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.RecoverCoordinatorsRequest;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A scripted cluster with {@link LostNodesScript#KEY_COUNT} rows, for tests of whether it serves again after a fault. */
abstract class OutageScenario {
    static final long TIMEOUT_MS = 30_000;

    LostNodesScript script;
    SimulatedCluster cluster;

    void startCluster(ClusterShape shape) {
        script = new LostNodesScript(1, shape);
        cluster = script.cluster;
    }

    /** Reads all keys at once from a new client, and returns how many have a value within {@link #TIMEOUT_MS}. */
    long countReadableRows() {
        SimulatedClient reader = cluster.startClient();
        List<DataResult> results = new ArrayList<>();
        for (int key = 0; key < LostNodesScript.KEY_COUNT; key++) {
            var unused = reader.client()
                    .execute(
                            OPERATION_KIND_GET,
                            LostNodesScript.createKey(key),
                            ByteString.EMPTY,
                            TIMEOUT_MS,
                            results::add);
        }
        script.simulation.waitUntil("every read has returned", () -> results.size() == LostNodesScript.KEY_COUNT);
        reader.process().crash();
        return results.stream()
                .filter(result -> result.status() == DataResult.Status.OK)
                .count();
    }

    String describeNodes() {
        return cluster.getAllNodes().stream().map(SimulatedNode::describeState).collect(Collectors.joining("\n"));
    }

    Outcome runCommand(Command command) {
        return Operators.runCommand(script.simulation, command, TIMEOUT_MS);
    }

    void requireOk(Command command) {
        Outcome outcome = runCommand(command);
        assertThat(outcome.getStatus()).as("%s", outcome).isEqualTo(OUTCOME_STATUS_OK);
    }

    /** Leaves the cluster stopped, with the move closed. */
    void moveRange(String job, String range, int shard) {
        requireOk(Commands.createReshard(job, range, shard));
        requireOk(Commands.createStart("start-" + job));
        script.simulation.waitUntil(
                "the job " + job + " has committed",
                () -> script.simulation.readJob(job).getState() == JobState.JOB_STATE_COMMITTED);
        requireOk(Commands.createStop("stop-" + job, "default", true));
    }

    /** Continues the shards without {@code lostNodes}. With {@code losesCoordinators}, those start empty and are recovered too. */
    void recoverFromSurvivors(List<SimulatedNode> survivors, List<SimulatedNode> lostNodes, boolean losesCoordinators) {
        NodeFaults.powerOff(lostNodes);
        if (losesCoordinators) {
            getNodes(1, 2, 3).forEach(node -> node.replaceDisk(new FakeDisk(cluster.getScheduler())));
            script.restartNodes(getNodes(1, 2, 3));
        }
        script.restartNodes(survivors);
        if (losesCoordinators) {
            script.simulation.<Message>awaitResult(callback -> script.sendRequest(lostNodes, false, callback));
            recoverCoordinators(false);
        }
        script.recoverNodes(lostNodes);
    }

    /** Repeats the request once, because the first client ends if it has met the parent history. */
    AdminReply recoverCoordinators(boolean acceptsDataLoss) {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setRecoverCoordinators(RecoverCoordinatorsRequest.newBuilder().setAcceptDataLoss(acceptsDataLoss));
        AdminReply firstReply = script.runRequest(request);
        return firstReply.hasError() ? script.runRequest(request) : firstReply;
    }

    List<SimulatedNode> getNodes(Integer... ids) {
        return List.of(ids).stream().map(cluster::getNode).toList();
    }

    List<SimulatedNode> listReplicas(int shard) {
        return cluster.getTopology().getShards(shard).getReplicasList().stream()
                .map(cluster::getNode)
                .toList();
    }

    List<SimulatedNode> listServersWithoutReplica(int shard) {
        return script.listServers().stream()
                .filter(server -> !listReplicas(shard).contains(server))
                .toList();
    }
}
