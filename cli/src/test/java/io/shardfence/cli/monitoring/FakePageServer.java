package io.shardfence.cli.monitoring;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shardfence.httpapi.Json;
import io.shardfence.protocol.wire.JobsReply;
import io.shardfence.protocol.wire.MovesReply;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.TimelineReply;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Function;

/** Serves the real page with fixed replies, for states that a local cluster cannot reach or hold. */
final class FakePageServer implements AutoCloseable {
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    FakePageServer() throws IOException {
        server.createContext("/", FakePageServer::sendResource);
        server.start();
    }

    /** Returns the URL of the page. */
    String serveReplies(StatusReply status, ShardsReply shards) {
        Map<String, Message> replies = Map.of(
                "status",
                status,
                "shards",
                shards,
                "jobs",
                JobsReply.getDefaultInstance(),
                "moves",
                MovesReply.getDefaultInstance(),
                "timeline",
                TimelineReply.getDefaultInstance());
        replies.forEach((resource, reply) -> server.createContext(
                "/v1/" + resource, exchange -> sendBody(exchange, "application/json", Json.formatBytes(reply))));
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    /** From now on answers {@code resource} with the result of {@code handler} for the request's query string. */
    void replaceReply(String resource, Function<String, Message> handler) {
        server.removeContext("/v1/" + resource);
        server.createContext(
                "/v1/" + resource,
                exchange -> sendBody(
                        exchange,
                        "application/json",
                        Json.formatBytes(handler.apply(exchange.getRequestURI().getQuery()))));
    }

    /** From now on answers {@code resource} with status 403. */
    void refuseRequests(String resource, Message error) {
        server.removeContext("/v1/" + resource);
        server.createContext(
                "/v1/" + resource, exchange -> sendBody(exchange, 403, "application/json", Json.formatBytes(error)));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static void sendResource(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath().replaceFirst("/$", "/index.html");
        try (exchange;
                InputStream input =
                        FakePageServer.class.getResourceAsStream("/io/shardfence/server/http/page" + path)) {
            if (input == null) {
                exchange.sendResponseHeaders(404, -1);
            } else {
                sendBody(exchange, CONTENT_TYPES.get(path.substring(path.lastIndexOf('.') + 1)), input.readAllBytes());
            }
        }
    }

    private static void sendBody(HttpExchange exchange, String contentType, byte[] body) throws IOException {
        sendBody(exchange, 200, contentType, body);
    }

    private static void sendBody(HttpExchange exchange, int status, String contentType, byte[] body)
            throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", contentType);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
