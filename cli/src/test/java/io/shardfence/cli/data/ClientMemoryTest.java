package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test asks the routers to hold several times their heap. */
@Timeout(300)
class ClientMemoryTest {
    private static final int KEY_COUNT = 32;
    private static final int PIPELINE_DEPTH = 256;
    private static final String VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);
    private static final String VALUE_REPLY = "$" + VALUE.length() + "\r\n" + VALUE + "\r\n";
    private static final String SET_HEADER = "*3\r\n$3\r\nSET\r\n$3\r\nnew\r\n$" + VALUE.length() + "\r\n";
    private static final String PIPELINE = IntStream.range(0, PIPELINE_DEPTH)
            .mapToObj(index -> "GET key" + index % KEY_COUNT + "\r\n")
            .collect(Collectors.joining());

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(1, 3, null, layout -> {}));

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void writeRows() {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            for (int index = 0; index < KEY_COUNT; index++) {
                client.set(("key" + index).getBytes(US_ASCII), VALUE.getBytes(US_ASCII))
                        .join();
            }
        }
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        assertThat(getServers())
                .allMatch(server ->
                        CLUSTER.getLocalCluster().getNode(server.name()).process() != null);
    }

    @Test
    void deepPipelinesOfLargeReadsAllSucceed() throws IOException {
        List<CompletableFuture<Void>> readers = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            Socket socket = sendText(0, PIPELINE);
            readers.add(CompletableFuture.runAsync(
                    () -> expectReplies(socket, VALUE_REPLY, PIPELINE_DEPTH), task -> new Thread(task).start()));
        }
        readers.forEach(CompletableFuture::join);
    }

    @Test
    void clientsThatNeverReadDoNotStarveOthers() throws IOException {
        for (int index = 0; index < 64; index++) {
            sendText(1, PIPELINE);
        }
        expectReplies(sendText(1, PIPELINE), VALUE_REPLY, PIPELINE_DEPTH);
    }

    @Test
    void clientsThatStallInsideALargeWriteDoNotStarveOthers() throws IOException {
        byte[] incompleteWrite = (SET_HEADER + VALUE).getBytes(US_ASCII);
        NodeEntry server = getServers().get(2);
        for (int index = 0; index < 2_500; index++) {
            SocketChannel channel = SocketChannel.open(new InetSocketAddress(server.host(), server.respPort()));
            sockets.add(channel.socket());
            try {
                channel.write(ByteBuffer.wrap(incompleteWrite));
            } catch (IOException e) {
                // The router may close a slow client. The writes below fail if it has died.
            }
        }
        expectReplies(sendText(2, "SET small 1\r\n"), "+OK\r\n", 1);
        expectReplies(sendText(2, SET_HEADER + VALUE + "\r\n"), "+OK\r\n", 1);
    }

    @Test
    void burstOfLargeReadsFromTheJavaClientSucceeds() {
        try (ShardfenceClient client = TestRows.connectClient(CLUSTER)) {
            List<CompletableFuture<Integer>> lengths = IntStream.range(0, 1_024)
                    .mapToObj(index -> client.get(("key" + index % KEY_COUNT).getBytes(US_ASCII))
                            .thenApply(value -> value.orElseThrow().length))
                    .toList();
            assertThat(lengths).allMatch(length -> length.join() == VALUE.length());
        }
    }

    private static List<NodeEntry> getServers() {
        return CLUSTER.getLocalCluster().getClusterFile().getNodes(NodeEntry.Role.SERVER);
    }

    private Socket sendText(int serverIndex, String text) throws IOException {
        NodeEntry server = getServers().get(serverIndex);
        Socket socket = new Socket(server.host(), server.respPort());
        sockets.add(socket);
        socket.getOutputStream().write(text.getBytes(US_ASCII));
        return socket;
    }

    private static void expectReplies(Socket socket, String reply, int replyCount) {
        byte[] expected = reply.getBytes(US_ASCII);
        byte[] actual = new byte[expected.length];
        try {
            for (int index = 0; index < replyCount; index++) {
                int length = socket.getInputStream().readNBytes(actual, 0, actual.length);
                assertThat(length == expected.length && Arrays.equals(actual, expected))
                        .as("reply %d begins with %s", index, new String(actual, 0, Math.min(length, 100), US_ASCII))
                        .isTrue();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
