package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.HOST;
import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.HelloFields.Kind;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two processes connect to node 1 as node 2. */
@Timeout(120)
class DuplicateNodeTest extends PeerFixture {
    @ParameterizedTest
    @CsvSource({"false, CONTROL", "true, DATA", "false, TABLE"})
    void copyOfAConnectedNodeFailsWithoutDisturbingIt(boolean tls, Lane lane) throws Exception {
        ClusterFile file = createCluster("cluster", tls);
        TestPeer receiver = startPeer(file, 1);
        TestPeer original = startSender(file, 2, receiver);
        receiver.setAddress(2, HOST, original.getPort());
        sendUntilEvent(original, lane, receiver.deliveries);
        TestPeer copy = startSender(file, 2, receiver);

        Throwable failure = null;
        while (failure == null) {
            copy.send(1, lane, createRequest(2, 0));
            failure = copy.failures.poll(20, TimeUnit.MILLISECONDS);
        }

        assertThat(failure).hasMessageContaining("another process runs as this node");
        receiver.send(2, lane, createRequest(3, 0));
        assertThat(takeEvent(original.deliveries).message()).isEqualTo(createRequest(3, 0));
        assertThat(receiver.deliveries).noneMatch(delivery -> delivery.message().equals(createRequest(2, 0)));
        assertThat(receiver.disconnects).isEmpty();
    }

    @Test
    void listedProcessReplacesACopyThatConnectedFirst() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer original = startSender(file, 2, receiver);
        receiver.setAddress(2, HOST, original.getPort());
        TestPeer copy = startSender(file, 2, receiver);
        copy.send(1, Lane.DATA, createRequest(2, 0));
        takeEvent(receiver.deliveries);

        sendUntilEvent(original, Lane.CONTROL, receiver.deliveries);

        assertThat(sendUntilEvent(copy, Lane.DATA, copy.failures)).hasMessageContaining("another process");
    }

    @Test
    void listedProcessThatAwaitsItsAdmissionReplacesACopy() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer original = startSender(file, 2, receiver);
        receiver.setAddress(2, HOST, original.getPort());
        TestPeer copy = startPeer(moveNodes(file), 2);
        copy.setAddress(1, HOST, receiver.getPort());
        copy.send(1, Lane.DATA, createRequest(2, 0));
        takeEvent(receiver.deliveries);

        CompletableFuture<Void> admission = listenAndAwaitAdmission(original);
        sendUntilEvent(original, Lane.CONTROL, receiver.deliveries);

        admission.get();
        assertThat(sendUntilEvent(copy, Lane.DATA, copy.failures)).hasMessageContaining("another process");
    }

    @Test
    void clientWaitsForTheAdmission() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer node = startSender(file, 2, receiver);
        CompletableFuture<Void> admission = listenAndAwaitAdmission(node);
        TestPeer client = startPeer(file, 0);
        client.setAddress(2, HOST, node.getPort());
        client.send(2, Lane.DATA, createRequest(5, 100_000));
        assertThat(node.deliveries.poll(300, TimeUnit.MILLISECONDS)).isNull();

        sendUntilEvent(node, Lane.CONTROL, receiver.deliveries);

        admission.get();
        assertThat(takeEvent(node.deliveries).message()).isEqualTo(createRequest(5, 100_000));
    }

    @Test
    void restartReplacesAHalfOpenConnectionIfTheListedAddressIsUnreachable() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startReceiverWithUnreachablePeer(file);
        try (Socket previous = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            assertThat(exchangeHellos(previous, file, new ProcessId(1, 7))).isEqualTo(Kind.KIND_NORMAL);

            connectUntilAccepted(receiver, file, new ProcessId(2, 7));

            assertThat(previous.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void processAtAnotherUnlistedAddressWaitsUntilThePreviousOneIsGone() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startReceiverWithUnreachablePeer(file);
        try (Socket previous = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            exchangeHellos(previous, file, new ProcessId(1, 7));
            for (int attempt = 0; attempt < 20; attempt++) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
                    assertThat(exchangeHellos(socket, file, new ProcessId(2, 8)))
                            .isEqualTo(Kind.KIND_RETRY);
                }
            }
        }

        connectUntilAccepted(receiver, file, new ProcessId(2, 8));
    }

    /** Returns once the port is open. The result completes with the admission. */
    private static CompletableFuture<Void> listenAndAwaitAdmission(TestPeer peer)
            throws IOException, InterruptedException {
        peer.stopListening();
        CompletableFuture<Void> admission = CompletableFuture.runAsync(
                () -> peer.runtime.listenAndAwaitAdmission(HOST, peer.getPort(), TimeUnit.HOURS.toMillis(1)),
                task -> new Thread(task).start());
        while (true) {
            try {
                new Socket(InetAddress.getLoopbackAddress(), peer.getPort()).close();
                return admission;
            } catch (ConnectException e) {
                assertThat(admission).isNotDone();
                assertThat(peer.failures.poll(10, TimeUnit.MILLISECONDS)).isNull();
            }
        }
    }

    /** Returns the file of the same cluster with other ports. */
    private static ClusterFile moveNodes(ClusterFile file) {
        ClusterFile moved = new ClusterFileBuilder(file.path())
                .addNode(NodeEntry.Role.COORDINATOR, HOST, "", 11, 12, 0)
                .addNode(NodeEntry.Role.SERVER, HOST, "", 13, 14, 15)
                .addNode(NodeEntry.Role.SERVER, HOST, "", 16, 17, 18)
                .setReplicaCount(1)
                .build();
        return new ClusterFile(
                file.path(),
                file.clusterId(),
                file.chunkCount(),
                file.maxConcurrentMoves(),
                file.stopped(),
                null,
                moved.nodes(),
                file.leavingNames(),
                file.shards(),
                null);
    }

    /** Another node listens at the address that the result has for node 2. */
    private TestPeer startReceiverWithUnreachablePeer(ClusterFile file) {
        TestPeer receiver = startPeer(file, 1);
        receiver.setAddress(2, HOST, startPeer(file, 3).getPort());
        return receiver;
    }

    private static void connectUntilAccepted(TestPeer receiver, ClusterFile file, ProcessId process)
            throws IOException {
        Kind kind;
        do {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
                kind = exchangeHellos(socket, file, process);
            }
        } while (kind == Kind.KIND_RETRY);
        assertThat(kind).isEqualTo(Kind.KIND_NORMAL);
    }

    private static Kind exchangeHellos(Socket socket, ClusterFile file, ProcessId process) throws IOException {
        byte[] hello = new Hello(file.clusterId(), Lane.CONTROL, 2, 1)
                .withProcess(process)
                .encode();
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(hello.length);
        output.write(hello);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return Hello.decode(input.readNBytes(input.readInt())).kind();
    }

    private static <T> T sendUntilEvent(TestPeer sender, Lane lane, BlockingQueue<T> events)
            throws InterruptedException {
        T event = null;
        while (event == null) {
            sender.send(1, lane, createRequest(1, 0));
            event = events.poll(20, TimeUnit.MILLISECONDS);
        }
        return event;
    }
}
