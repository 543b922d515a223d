package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.httpapi.PathTemplate;
import io.shardfence.server.TestAuthenticators;
import io.shardfence.server.node.Listener;
import io.shardfence.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The real pipeline of a listener with credentials. Its allocator measures the buffers that are really retained. */
class HttpInputTest {
    private static final String TOKEN = "Authorization: Bearer operator\r\n";
    private static final String CHUNKED_HEAD = "POST /echo HTTP/1.1\r\n" + TOKEN + "Transfer-Encoding: chunked\r\n\r\n";
    private static final String PADDED_CHUNK = "1;name=" + "a".repeat(8_000) + "\r\nx\r\n";
    private static final int READ_BYTES = 16 << 10;
    /** The pipeline's limits allow 128 requests, but the generated bodies and targets are far smaller than theirs. */
    private static final int MAX_CONNECTION_BYTES = 2 << 20;

    private static final List<String> HEADERS = List.of(
            TOKEN,
            TOKEN,
            "Expect: x\r\n",
            "Expect: 100-continue\r\n",
            "Connection: close\r\n",
            "Origin: other\r\n",
            "Content-Length: 3\r\n",
            "Content-Length: 99999999999999999999\r\n",
            "Transfer-Encoding: chunked\r\n",
            "a:\r\n".repeat(3_000),
            " folded\r\n");
    private static final List<String> BODIES =
            List.of("", "", "abc", "0\r\n\r\n", "3\r\nabc\r\n0\r\nA: b\r\n\r\n", PADDED_CHUNK.repeat(20), "fffff\r\n");
    private static final String SYNTAX_BYTES = "\r\n :;%0f-\0\u00ff";

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    private final MemoryBudget budget = new MemoryBudget(new EmbeddedChannel().eventLoop(), 512 << 20, warning -> {});
    private final HttpConnections limits = new HttpConnections(budget, () -> 0);
    private final CompletableFuture<Response> slowResponse = new CompletableFuture<>();
    private final Router router = new Router(
            new RequestGuard("", "localhost", TestAuthenticators.createForFiles("")),
            List.of(
                    new Route(
                            "POST",
                            new PathTemplate("/echo"),
                            Route.Access.OPERATOR,
                            request -> completedFuture(Response.create(200, "text/plain", request.body()))),
                    new Route("GET", new PathTemplate("/slow"), Route.Access.PUBLIC, request -> slowResponse)));

    @Test
    void chunkedBodyRetainsNoReadBuffer() {
        EmbeddedChannel channel = openConnection();

        sendBytes(channel, CHUNKED_HEAD + PADDED_CHUNK.repeat(1_000));

        assertThat(getBufferBytes()).isLessThanOrEqualTo(budget.getUsedBytes());
        assertThat(budget.getUsedBytes()).isLessThan(4 * READ_BYTES);
        sendBytes(channel, "0\r\n\r\n");
        assertThat(readOutput(channel)).startsWith("HTTP/1.1 200").endsWith("\r\n" + "x".repeat(1_000));
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void requestWithoutATokenIsRefusedBeforeItsBodyWhichIsDiscarded() {
        EmbeddedChannel channel = openConnection();

        sendBytes(channel, "POST /echo HTTP/1.1\r\nContent-Length: 200000\r\n\r\n");
        assertThat(readOutput(channel)).startsWith("HTTP/1.1 401");
        sendBytes(channel, "x".repeat(199_999));
        assertThat(budget.getUsedBytes()).isZero();

        sendBytes(channel, "xPOST /echo HTTP/1.1\r\n" + TOKEN + "Content-Length: 2\r\n\r\nok");
        assertThat(readOutput(channel)).startsWith("HTTP/1.1 200").endsWith("\r\nok");
    }

    @Test
    void incompleteHeadsCountAndTheOldestAreClosed() {
        List<EmbeddedChannel> channels = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            channels.add(openConnection());
            sendBytes(channels.get(index), "GET /slow HTTP/1.1\r\n" + "a:\r\n".repeat(8_000));
        }

        assertThat(channels.get(0).isOpen()).isFalse();
        assertThat(channels.get(199).isOpen()).isTrue();
    }

    @Test
    void heldInputStaysWithinTheBudgetOfASmallHeap() {
        MemoryBudget smallBudget = new MemoryBudget(new EmbeddedChannel().eventLoop(), 8 << 20, warning -> {});
        HttpConnections smallLimits = new HttpConnections(smallBudget, () -> 0);
        for (int index = 0; index < 20; index++) {
            HttpConnection connection = new HttpConnection(new EmbeddedChannel(), smallLimits);
            assertThat(smallLimits.add(connection)).isTrue();
            connection.addHeldBytes(1 << 20, true);
        }

        assertThat(smallBudget.getUsedBytes()).isEqualTo(smallBudget.getLimitBytes());
    }

    @Test
    void unsupportedExpectationGetsOneResponseHoweverManyFollow() {
        EmbeddedChannel channel = openConnection();

        sendBytes(channel, "GET /slow HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(1_000));

        assertThat(readOutput(channel)).containsOnlyOnce("HTTP/1.1 417").contains("Connection: close", "invalid");
    }

    @Test
    void requestThatOutlastsAShutdownIsAnsweredAsRetryable() {
        EmbeddedChannel channel = openConnection();
        sendBytes(channel, "GET /slow HTTP/1.1\r\n\r\n");

        channel.pipeline().get(HttpConnection.class).drain();
        channel.advanceTimeBy(Listener.DRAIN_REQUEST_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
        channel.runPendingTasks();

        assertThat(readOutput(channel)).startsWith("HTTP/1.1 503").contains("retryable");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void continueFollowsTheResponsesToEarlierRequests() {
        EmbeddedChannel channel = openConnection();
        sendBytes(
                channel,
                "HEAD /slow HTTP/1.1\r\n\r\nPOST /echo HTTP/1.1\r\n" + TOKEN
                        + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");
        assertThat(readOutput(channel)).isEmpty();

        slowResponse.complete(Response.create(200, "text/plain", "body".getBytes(ISO_8859_1)));

        assertThat(readOutput(channel))
                .startsWith("HTTP/1.1 200")
                .contains("Content-Length: 4")
                .endsWith("\r\n\r\nHTTP/1.1 100 Continue\r\n\r\n");
        sendBytes(channel, "ok");
        assertThat(readOutput(channel)).endsWith("\r\nok");
    }

    /** The input arrives even while reading is off, as it does after a client's close. */
    @Test
    void generatedInputStaysWithinItsAccountAndNeverFailsAHandler() {
        for (int seed = 0; seed < 1_000; seed++) {
            Random random = new Random(seed);
            EmbeddedChannel channel = openConnection();
            boolean readsOutput = random.nextBoolean();
            if (!readsOutput) {
                channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                    @Override
                    public void flush(ChannelHandlerContext context) {}
                });
            }
            for (int index = 0; index < 5; index++) {
                String request = createRequest(random);
                String input = request.repeat(random.nextInt(4) == 0 ? 1 + 50_000 / request.length() : 1);
                int splitIndex = random.nextInt(input.length());
                for (String part : List.of(input.substring(0, splitIndex), input.substring(splitIndex))) {
                    sendBytes(channel, part);
                    assertThat(readOutput(channel)).as("seed %d", seed).doesNotContain("HTTP/1.1 500");
                    assertThat(getBufferBytes()).as("seed %d", seed).isLessThanOrEqualTo(budget.getUsedBytes());
                    assertThat(budget.getUsedBytes()).as("seed %d", seed).isBetween(0L, (long) MAX_CONNECTION_BYTES);
                }
            }
            channel.finishAndReleaseAll();
            assertThat(List.of(getBufferBytes(), budget.getUsedBytes()))
                    .as("seed %d", seed)
                    .containsOnly(0L);
        }
    }

    private static String createRequest(Random random) {
        List<String> lines = List.of("POST /echo", "POST /echo", "GET /slow", "HEAD /echo", "GET /%zz?%");
        StringBuilder request = new StringBuilder(lines.get(random.nextInt(lines.size())) + " HTTP/1.1\r\n");
        random.ints(random.nextInt(4), 0, HEADERS.size()).forEach(index -> request.append(HEADERS.get(index)));
        if (random.nextInt(8) == 0) {
            request.replace(0, request.length(), CHUNKED_HEAD + PADDED_CHUNK);
        } else {
            request.append("\r\n");
        }
        request.append(BODIES.get(random.nextInt(BODIES.size())));
        if (random.nextInt(4) == 0) {
            request.setCharAt(
                    random.nextInt(request.length()), SYNTAX_BYTES.charAt(random.nextInt(SYNTAX_BYTES.length())));
        }
        return request.toString();
    }

    private EmbeddedChannel openConnection() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.config().setAllocator(allocator);
        HttpConnection connection = new HttpConnection(channel, limits);
        assertThat(limits.add(connection)).isTrue();
        var unused = channel.closeFuture().addListener(closed -> limits.remove(connection));
        HttpServer.addHandlers(channel, router, connection);
        return channel;
    }

    private void sendBytes(EmbeddedChannel channel, String input) {
        byte[] bytes = input.getBytes(ISO_8859_1);
        for (int start = 0; start < bytes.length && channel.isOpen(); start += READ_BYTES) {
            int length = Math.min(READ_BYTES, bytes.length - start);
            channel.writeInbound(allocator.heapBuffer(READ_BYTES).writeBytes(bytes, start, length));
        }
    }

    private static String readOutput(EmbeddedChannel channel) {
        channel.runPendingTasks();
        StringBuilder output = new StringBuilder();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            output.append(part.toString(ISO_8859_1));
            part.release();
        }
        return output.toString();
    }

    private long getBufferBytes() {
        return allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory();
    }
}
