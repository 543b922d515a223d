package io.shardfence.transport;

import static io.shardfence.transport.TestPeer.takeEvent;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RefusalTest extends PeerFixture {
    private static final Envelope REQUEST = createRequest(1, 10);

    @Test
    void nodeOfAnotherClusterIsRefused() throws Exception {
        TestPeer receiver = startPeer(createCluster("a", false), 1);
        assertRefused(startSender(createCluster("b", false), 2, receiver), receiver, REQUEST);
    }

    @ParameterizedTest
    @EnumSource(names = {"CONTROL", "TABLE"})
    void nodeOfAnotherHistoryIsRefusedOnceBothKnowTheirIds(Lane lane) throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        sender.setHistory(7, false);
        sender.send(1, lane, REQUEST);
        takeEvent(receiver.deliveries);

        receiver.setHistory(8, false);

        assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
        assertRefused(sender, receiver, REQUEST);
    }

    @ParameterizedTest
    @EnumSource(names = {"CONTROL", "TABLE"})
    void nodeOfThePreviousReleaseIsRefusedOnceTheNextVersionIsActive(Lane lane) throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        receiver.setVersions(8, 9, 8);
        TestPeer sender = startSender(file, 2, receiver);
        sender.setVersions(8, 8, 8);
        sender.send(1, lane, REQUEST);
        takeEvent(receiver.deliveries);

        receiver.setVersions(8, 9, 9);

        assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
        assertRefused(sender, receiver, REQUEST);
    }

    @ParameterizedTest
    @CsvSource({"10, 11, 0", "9, 10, 0", "9, 10, 9"})
    void nodeThatLacksTheActiveVersionIsRefused(int minVersion, int maxVersion, int activeVersion) throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        receiver.setVersions(8, 9, 8);
        TestPeer sender = startSender(file, 2, receiver);
        sender.setVersions(minVersion, maxVersion, activeVersion);

        assertRefused(sender, receiver, REQUEST);
    }

    @Test
    void clientNeedsAnOverlappingRangeButNotTheActiveVersion() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        receiver.setVersions(8, 9, 9);
        TestPeer previousClient = startSender(file, 0, receiver);
        previousClient.setVersions(8, 8, 0);
        previousClient.send(1, Lane.CONTROL, REQUEST);
        takeEvent(receiver.deliveries);

        TestPeer laterClient = startSender(file, 0, receiver);
        laterClient.setVersions(10, 11, 0);
        assertRefused(laterClient, receiver, REQUEST);
    }

    @Test
    void messageForAnotherNodeIsRefused() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 3);
        assertRefused(startSender(file, 2, receiver), receiver, REQUEST);
    }

    @Test
    void onlyMessagesThatNeverLeftAreReportedAsUnsent() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 0, receiver);
        sender.send(1, Lane.DATA, REQUEST);
        takeEvent(receiver.deliveries);
        receiver.close();
        takeEvent(sender.disconnects);

        Envelope refused = createRequest(2, 10);
        sender.send(1, Lane.DATA, refused);
        assertThat(takeEvent(sender.unsentMessages)).isEqualTo(new TestPeer.Delivery(1, refused));
    }

    @Test
    void clientMayNotExceedTheLimitsOfABatch() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        Envelope.Builder longBatch = Envelope.newBuilder();
        for (int index = 0; index <= Limits.MAX_BATCH_OPERATIONS; index++) {
            longBatch.getDataRequestBuilder().addOperationsBuilder();
        }
        assertRefused(startSender(file, 0, receiver), receiver, longBatch.build());
        assertRefused(startSender(file, 0, receiver), receiver, createRequest(1, Limits.MAX_CLIENT_FRAME_BYTES));
    }

    @Test
    void clientMayNotSendNodeMessages() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        Envelope directive = Envelope.newBuilder()
                .setDirective(Directive.getDefaultInstance())
                .build();
        assertRefused(startSender(file, 0, receiver), receiver, directive);
    }

    @Test
    void plaintextAndCertificatesOfAnotherAuthorityAreRefused() throws Exception {
        ClusterFile file = createCluster("a", true);
        TestPeer receiver = startPeer(file, 1);
        assertRefused(startSender(withCredentials(file, null), 2, receiver), receiver, REQUEST);

        Path otherDirectory = createCluster("b", true).getCredentials().directory();
        copyFile(
                file.getCredentials().getFile(Credentials.CA_CERTIFICATE),
                otherDirectory.resolve(Credentials.CA_CERTIFICATE));
        assertRefused(startSender(withCredentials(file, otherDirectory.toString()), 2, receiver), receiver, REQUEST);
    }

    @Test
    void clientCertificateServesNeitherAsSendingNorAsReceivingNode() throws Exception {
        ClusterFile file = createCluster("a", true);
        TestPeer receiver = startPeer(file, 1);
        Credentials credentials = file.getCredentials();
        copyFile(
                credentials.getFile(Credentials.CLIENT_CERTIFICATE), credentials.getFile(Credentials.NODE_CERTIFICATE));
        copyFile(credentials.getFile(Credentials.CLIENT_KEY), credentials.getFile(Credentials.NODE_KEY));
        assertRefused(startSender(file, 2, receiver), receiver, REQUEST);

        TestPeer receiverWithClientCertificate = startPeer(file, 1);
        assertRefused(startSender(file, 0, receiverWithClientCertificate), receiverWithClientCertificate, REQUEST);
    }

    @Test
    void renewedCertificateIsAcceptedByARunningNode() throws Exception {
        ClusterFile file = createCluster("a", true);
        TestPeer receiver = startPeer(file, 1);
        CredentialsGenerator.renewCertificates(file);
        startSender(file, 2, receiver).send(1, Lane.CONTROL, REQUEST);
        assertThat(takeEvent(receiver.deliveries).peer()).isEqualTo(2);
    }

    @Test
    void otherVersionOrMalformedFrameClosesOnlyItsConnection() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        TestPeer sender = startSender(file, 2, receiver);
        sender.send(1, Lane.DATA, REQUEST);
        takeEvent(receiver.deliveries);
        byte[] hello = new Hello(file.clusterId(), Lane.DATA, 3, 1).encode();
        byte[] otherVersion =
                ByteBuffer.wrap(hello.clone()).putInt(4, Hello.VERSION + 1).array();
        for (byte[] stream : List.of(
                createStream(otherVersion, REQUEST.getSerializedSize(), REQUEST.toByteArray()),
                createStream(hello, Limits.MAX_MESSAGE_BYTES + 1, new byte[0]),
                createStream(hello, -1, new byte[0]),
                createStream(hello, 2, new byte[] {-1, -1}))) {
            sendStreamAndWaitForClose(receiver, stream, false);
        }
        sender.send(1, Lane.DATA, REQUEST);
        assertThat(takeEvent(receiver.deliveries).peer()).isEqualTo(2);
        assertThat(sender.disconnects).isEmpty();
    }

    @Test
    void clientOfAnotherVersionGetsADefiniteErrorForEachOperation() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        Hello hello = new Hello(file.clusterId(), Lane.DATA, 0, 1).withVersion(Hello.VERSION - 1);
        Envelope.Builder request = Envelope.newBuilder();
        request.getDataRequestBuilder()
                .addOperationsBuilder()
                .setSession(7)
                .setSequence(8)
                .setAttempt(1);
        byte[] requestBytes = request.build().toByteArray();

        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            socket.getOutputStream().write(createStream(hello.encode(), requestBytes.length, requestBytes));
            DataInputStream input = new DataInputStream(socket.getInputStream());

            assertThat(Hello.decode(input.readNBytes(input.readInt())).version())
                    .isEqualTo(hello.version());
            Result result = Envelope.parseFrom(input.readNBytes(input.readInt()))
                    .getDataReply()
                    .getResults(0);
            assertThat(List.of(result.getSession(), result.getSequence())).containsExactly(7L, 8L);
            assertThat(result.getAttempt()).isEqualTo(1);
            assertThat(result.getCode()).isEqualTo(ResultCode.RESULT_CODE_INVALID);
            assertThat(result.getReason()).contains("protocol version is " + hello.version());

            request.getShardQueryBuilder().setRequestId(9);
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(request.build().getSerializedSize());
            request.build().writeTo(output);
            ShardQueryReply reply =
                    Envelope.parseFrom(input.readNBytes(input.readInt())).getShardQueryReply();
            assertThat(reply.getRequestId()).isEqualTo(9);
            assertThat(reply.getCode()).isEqualTo(ResultCode.RESULT_CODE_INVALID);
        }
        assertThat(receiver.deliveries).isEmpty();
    }

    @Test
    void mutatedStreamsNeverStopTheNode() throws Exception {
        ClusterFile file = createCluster("a", false);
        TestPeer receiver = startPeer(file, 1);
        byte[] hello = new Hello(file.clusterId(), Lane.DATA, 0, 1).encode();
        Random random = new Random(1);
        for (int run = 0; run < 500; run++) {
            byte[] stream = createStream(hello, REQUEST.getSerializedSize(), REQUEST.toByteArray());
            stream[random.nextInt(stream.length)] = (byte) random.nextInt();
            sendStreamAndWaitForClose(receiver, stream, true);
        }
        receiver.runtime.callOnEventLoop(() -> receiver.deliveries.removeIf(delivery -> true));
        startSender(file, 2, receiver).send(1, Lane.DATA, REQUEST);
        assertThat(takeEvent(receiver.deliveries)).isEqualTo(new TestPeer.Delivery(2, REQUEST));
    }

    private static void assertRefused(TestPeer sender, TestPeer receiver, Envelope message)
            throws InterruptedException {
        sender.send(1, Lane.CONTROL, message);
        assertThat(takeEvent(sender.disconnects)).isEqualTo(1);
        assertThat(receiver.runtime.callOnEventLoop(receiver.deliveries::size)).isZero();
    }

    private static byte[] createStream(byte[] hello, int announcedLength, byte[] body) {
        return ByteBuffer.allocate(8 + hello.length + body.length)
                .putInt(hello.length)
                .put(hello)
                .putInt(announcedLength)
                .put(body)
                .array();
    }

    private static void sendStreamAndWaitForClose(TestPeer receiver, byte[] stream, boolean endStream)
            throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(stream);
            if (endStream) {
                socket.shutdownOutput();
            }
            socket.getInputStream().readAllBytes();
        } catch (SocketException reset) {
            assertThat(reset).hasMessageMatching(".*(reset|not connected).*");
        }
    }

    private static ClusterFile withCredentials(ClusterFile file, String credentialsDirectory) {
        return new ClusterFile(
                file.path(),
                file.clusterId(),
                file.chunkCount(),
                file.maxConcurrentMoves(),
                file.stopped(),
                credentialsDirectory,
                file.nodes(),
                file.leavingNames(),
                file.shards(),
                null);
    }

    private static void copyFile(Path source, Path target) throws IOException {
        Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
    }
}
