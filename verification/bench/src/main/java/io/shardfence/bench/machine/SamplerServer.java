package io.shardfence.bench.machine;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;

/** Serves a machine's samples as JSON. It discards request bodies, which lets a client measure the link. */
public final class SamplerServer implements AutoCloseable {
    static final String SAMPLES_PATH = "/samples";
    static final String DISK_RATE_PATH = "/disk-rate";
    static final ObjectMapper JSON = new ObjectMapper();

    private static final byte[] DISCARD_BUFFER = new byte[1 << 20];

    private final HttpServer server;

    /** Measures the disk once, so that no request makes this process write. */
    public SamplerServer(InetSocketAddress address, SampleSource source) {
        double diskBytesPerSecond = source.measureLimits().diskBytesPerSecond();
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.createContext(SAMPLES_PATH, exchange -> sendReply(exchange, source::readSamples));
        server.createContext(DISK_RATE_PATH, exchange -> sendReply(exchange, () -> diskBytesPerSecond));
        server.start();
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static void sendReply(HttpExchange exchange, Supplier<Object> reply) throws IOException {
        try (exchange) {
            IOUtils.skip(exchange.getRequestBody(), Long.MAX_VALUE, () -> DISCARD_BUFFER);
            int status = 200;
            Object value;
            try {
                value = reply.get();
            } catch (UncheckedIOException e) {
                status = 500;
                value = e.getMessage();
            }
            byte[] body = JSON.writeValueAsBytes(value);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
