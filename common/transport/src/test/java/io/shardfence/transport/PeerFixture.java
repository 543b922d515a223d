package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Creates clusters of three nodes, and peers that close after each test. A test sets the addresses that it uses. */
abstract class PeerFixture {
    private final List<TestPeer> peers = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closePeers() {
        peers.forEach(TestPeer::close);
        assertThat(peers).allSatisfy(peer -> assertThat(peer.failures).isEmpty());
    }

    ClusterFile createCluster(String name, boolean tls) {
        ClusterFile file = new ClusterFileBuilder(directory.resolve(name).resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, TestPeer.HOST, "", 1, 2, 0)
                .addNode(NodeEntry.Role.SERVER, TestPeer.HOST, "", 3, 4, 5)
                .addNode(NodeEntry.Role.SERVER, TestPeer.HOST, "", 6, 7, 8)
                .setReplicaCount(1)
                .setCredentialsDirectory(tls ? "credentials" : null)
                .build();
        if (tls) {
            CredentialsGenerator.createCredentials(file);
        }
        return file;
    }

    TestPeer startPeer(ClusterFile file, int nodeId) {
        TestPeer peer = new TestPeer(file, nodeId);
        peers.add(peer);
        return peer;
    }

    /** Starts a peer that takes {@code receiver} for node 1. */
    TestPeer startSender(ClusterFile file, int nodeId, TestPeer receiver) {
        TestPeer sender = startPeer(file, nodeId);
        sender.setAddress(1, TestPeer.HOST, receiver.getPort());
        return sender;
    }

    static Envelope createRequest(int sequence, int valueBytes) {
        byte[] value = new byte[valueBytes];
        new Random(sequence).nextBytes(value);
        Operation.Builder operation =
                Operation.newBuilder().setSequence(sequence).setValue(ByteString.copyFrom(value));
        return Envelope.newBuilder()
                .setDataRequest(DataRequest.newBuilder().addOperations(operation))
                .build();
    }
}
