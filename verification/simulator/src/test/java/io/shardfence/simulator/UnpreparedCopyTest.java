package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Row;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 moves the upper half of the positions to shard 1. All servers then start on disks from between the scan and the freeze. */
class UnpreparedCopyTest {
    private final LostNodesScript script = new LostNodesScript(1, ClusterShape.createStopped(3, 2, 8, 1, 4));
    private final SimulatedNode server = script.listServers().get(0);

    @Test
    void stagedRowsAreSavedAndNotServed() {
        FakeNetwork.MessageFilter dropFreezes =
                (sender, receiver, lane, message) -> message.getDirective().getCopiesList().stream()
                        .noneMatch(listed -> listed.getPhase() == MovePhase.MOVE_PHASE_FREEZE);
        script.cluster.getNetwork().addFilter(dropFreezes);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createReshard("reshard", "50%..100%", 1)));
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStart("start")));
        script.simulation.getScheduler().runFor(3_000);
        assertThat(server.findShardState(1).getCopies().getAll())
                .isNotEmpty()
                .allMatch(copy -> copy.getState() == CopyState.COPY_STATE_COPYING);
        List<FakeDisk> oldDisks = script.copyServerDisks();
        script.cluster.getNetwork().removeFilter(dropFreezes);
        script.simulation.getScheduler().runFor(10_000);
        script.runRequest(AdminRequest.newBuilder().setCommand(Commands.createStop("stop")));
        script.writeAllKeys();

        script.startServersOnDisks(oldDisks);

        List<ByteString> movedKeys = IntStream.range(0, LostNodesScript.KEY_COUNT)
                .mapToObj(LostNodesScript::createKey)
                .filter(key -> Positions.hashKey(key) < 0)
                .toList();
        assertThat(script.listMissingPositions())
                .isEqualTo(movedKeys.stream().map(Positions::hashKey).toList());
        assertThat(script.countKeysNotFound()).isZero();
        assertThat(listSavedRows("staged-"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(listSavedRows("moved-"))
                .extracting(Row::getKey)
                .containsExactlyInAnyOrderElementsOf(movedKeys);
    }

    private List<Row> listSavedRows(String filePrefix) {
        return server.getDisk().getSavedRows().entrySet().stream()
                .filter(file -> file.getKey().startsWith(filePrefix))
                .flatMap(file -> file.getValue().stream())
                .toList();
    }
}
