package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.transport.TestPeer.Delivery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest extends PeerFixture {
    private static final Envelope REQUEST = createRequest(1, 10);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesExchangeMessagesOfAnySizeOverOneConnection(boolean tls) throws Exception {
        ClusterFile file = createCluster("a", tls);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        List<Envelope> messages = IntStream.of(0, 100, 65_500, 65_600, 5 << 20, 1)
                .mapToObj(size -> createRequest(size, size))
                .toList();
        messages.forEach(message -> sender.send(1, Lane.BULK, message));
        for (Envelope message : messages) {
            assertThat(takeEvent(receiver.deliveries)).isEqualTo(new Delivery(2, message));
        }
        receiver.send(2, Lane.BULK, REQUEST);
        assertThat(takeEvent(sender.deliveries)).isEqualTo(new Delivery(1, REQUEST));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientGetsRepliesOnAnyLaneAndItsCloseIsReported(boolean tls) throws Exception {
        ClusterFile file = createCluster("a", tls);
        TestPeer node = startPeer(file, 1);
        TestPeer client = startPeer(file, 0);
        client.setAddress(1, "localhost", node.getPort());
        client.send(1, Lane.DATA, REQUEST);
        int clientId = takeEvent(node.deliveries).peer();
        assertThat(clientId).isNegative();
        node.send(clientId, Lane.CONTROL, REQUEST);
        assertThat(takeEvent(client.deliveries)).isEqualTo(new Delivery(1, REQUEST));
        client.close();
        assertThat(takeEvent(node.disconnects)).isEqualTo(clientId);
    }

    @Test
    void addressInTheClusterFileOverridesTheStoredOne() throws Exception {
        ClusterFile original = createCluster("a", false).save();
        TestPeer receiver = startPeer(original, 1);
        Path path = original.path();
        Files.writeString(
                path, Files.readString(path).replace("peer_port: 1,", "peer_port: " + receiver.getPort() + ","));
        TestPeer sender = startPeer(ClusterFile.load(path), 2);

        sender.setNode(original.nodes().get(0).toNodeInfo());
        sender.send(1, Lane.CONTROL, REQUEST);

        assertThat(takeEvent(receiver.deliveries)).isEqualTo(new Delivery(2, REQUEST));
    }

    @Test
    void simultaneousOpenLosesNothing() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer first = startPeer(file, 1);
        TestPeer second = startSender(file, 2, first);
        first.setAddress(2, TestPeer.HOST, second.getPort());
        for (int round = 0; round < 30; round++) {
            Lane lane = List.of(Lane.values()).get(round % Lane.values().length);
            first.send(2, lane, REQUEST);
            second.send(1, lane, REQUEST);
            assertThat(takeEvent(first.deliveries).peer()).isEqualTo(2);
            assertThat(takeEvent(second.deliveries).peer()).isEqualTo(1);
        }
        assertThat(first.disconnects).isEmpty();
        assertThat(second.disconnects).isEmpty();
    }

    @Test
    void everyRefusedConnectIsReportedAndDeliveryResumes() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        receiver.stopListening();
        for (int attempt = 0; attempt < 8; attempt++) {
            sender.send(1, Lane.CONTROL, createRequest(attempt, 0));
            assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
        }
        receiver.startListening();
        sender.send(1, Lane.CONTROL, REQUEST);
        assertThat(takeEvent(receiver.deliveries).message()).isEqualTo(REQUEST);
        receiver.close();
        assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
    }

    @Test
    void newConnectionFromANodeReplacesItsOldOne() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer oldProcess = startSender(file, 2, receiver);
        TestPeer newProcess = startSender(file, 2, receiver);
        for (TestPeer sender : List.of(oldProcess, newProcess)) {
            sender.send(1, Lane.CONTROL, REQUEST);
            takeEvent(receiver.deliveries);
        }
        receiver.send(2, Lane.CONTROL, REQUEST);
        assertThat(takeEvent(newProcess.deliveries).peer()).isEqualTo(1);
        assertThat(takeEvent(oldProcess.disconnects)).isEqualTo(1);
    }

    @Test
    void fullQueueDropsMessagesOfItsLaneOnlyAndRecovers() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        Envelope large = createRequest(2, 8 << 20);
        long acceptedCount = PeerNetwork.MAX_LINK_QUEUE_BYTES / (8 << 20);
        sender.runtime.execute(() -> {
            for (int i = 0; i < 2 * acceptedCount; i++) {
                sender.runtime.getEnvironment().network().send(1, Lane.BULK, large);
            }
            sender.runtime.getEnvironment().network().send(1, Lane.CONTROL, large);
        });
        for (int i = 0; i < acceptedCount + 1; i++) {
            assertThat(takeEvent(receiver.deliveries).message()).isEqualTo(large);
        }
        sender.send(1, Lane.BULK, REQUEST);
        assertThat(takeEvent(receiver.deliveries).message()).isEqualTo(REQUEST);
    }

    @Test
    void localMessageIsNotDeliveredWithinTheCall() throws Exception {
        TestPeer node = startPeer(createCluster("a", false), 1);
        int deliveredWithinCall = node.runtime.callOnEventLoop(() -> {
            node.runtime.getEnvironment().network().send(1, Lane.DATA, REQUEST);
            return node.deliveries.size();
        });
        assertThat(deliveredWithinCall).isZero();
        assertThat(takeEvent(node.deliveries)).isEqualTo(new Delivery(1, REQUEST));
    }

    @Test
    void taskThatKeepsDeferringItselfDoesNotStarveTheNetwork() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        receiver.runtime.execute(
                () -> deferForever(receiver.runtime.getEnvironment().scheduler()));
        sender.send(1, Lane.DATA, REQUEST);
        takeEvent(receiver.deliveries);
        receiver.send(2, Lane.DATA, REQUEST);
        assertThat(takeEvent(sender.deliveries).peer()).isEqualTo(1);
    }

    @Test
    void exceptionFromLogicIsReportedAndEndsAllLogic() throws Exception {
        TestPeer node = startPeer(createCluster("a", false), 1);
        node.runtime.execute(() -> {
            node.runtime.getEnvironment().network().send(1, Lane.DATA, REQUEST);
            throw new IllegalStateException("invariant violated");
        });
        assertThat(takeEvent(node.failures)).hasMessage("invariant violated");
        assertThat(node.runtime.callOnEventLoop(node.deliveries::size)).isZero();
    }

    private static void deferForever(Scheduler scheduler) {
        scheduler.defer(() -> deferForever(scheduler));
    }
}
