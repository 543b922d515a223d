package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.HOST;
import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.HelloFields.Kind;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The address hash is that of the original for a cloned machine, and another one for a copied directory. */
    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void processWithSoleReplicasNeverReplacesASilentOriginal(int addressHash) throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startReceiverWithUnreachablePeer(file);
        try (Socket original = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            exchangeHellos(original, file, new ProcessId(1, 7, false));
        }
        takeEvent(receiver.disconnects);

        try (Socket copy = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            assertThat(exchangeHellos(copy, file, new ProcessId(2, addressHash, true)))
                    .isEqualTo(Kind.KIND_RETRY);
        }
    }

    @Test
    void restartReplacesAHalfOpenConnectionIfTheListedAddressIsUnreachable() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startReceiverWithUnreachablePeer(file);
        try (Socket previous = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            assertThat(exchangeHellos(previous, file, new ProcessId(1, 7, false)))
                    .isEqualTo(Kind.KIND_NORMAL);

            connectUntilAccepted(receiver, file, new ProcessId(2, 7, false));

            assertThat(previous.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void processAtAnotherUnlistedAddressWaitsUntilThePreviousOneIsGone() throws Exception {
        ClusterFile file = createCluster("cluster", false);
        TestPeer receiver = startReceiverWithUnreachablePeer(file);
        try (Socket previous = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            exchangeHellos(previous, file, new ProcessId(1, 7, false));
            for (int attempt = 0; attempt < 20; attempt++) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
                    assertThat(exchangeHellos(socket, file, new ProcessId(2, 8, false)))
                            .isEqualTo(Kind.KIND_RETRY);
                }
            }
        }

        connectUntilAccepted(receiver, file, new ProcessId(2, 8, false));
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
