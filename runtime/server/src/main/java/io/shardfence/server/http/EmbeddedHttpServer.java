package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.routing.ClusterClient;
import io.shardfence.transport.MemoryBudget;
import java.util.List;

/** One connection to the operator's routes, with the real pipeline but without a socket or an event loop. */
public final class EmbeddedHttpServer {
    private final EmbeddedChannel channel = new EmbeddedChannel();

    public EmbeddedHttpServer(ClusterClient client) {
        channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
        HttpConnections limits =
                new HttpConnections(new MemoryBudget(channel.eventLoop(), Integer.MAX_VALUE, warning -> {}), () -> 0);
        QueryGates gates = QueryGates.create(channel.eventLoop(), () -> Runnable::run, limits);
        Router router = new Router(
                new RequestGuard("", "localhost", null),
                new AdminHandlers(client, List::of, gates, List::of, hash -> false, channel.eventLoop())
                        .createRoutes());
        HttpServer.addHandlers(channel, router, new HttpConnection(channel, limits));
    }

    public void sendRequest(String method, String path, String body) {
        String request = method + " " + path + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                + ByteBufUtil.utf8Bytes(body) + "\r\n\r\n" + body;
        channel.writeInbound(ByteBufUtil.writeUtf8(channel.alloc(), request));
    }

    public boolean hasResponse() {
        channel.runPendingTasks();
        return !channel.outboundMessages().isEmpty();
    }

    /** Returns the status line, the headers and the body. */
    public String readResponse() {
        StringBuilder response = new StringBuilder();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            response.append(part.toString(UTF_8));
            part.release();
        }
        return response.toString();
    }
}
