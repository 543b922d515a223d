package io.shardfence.bench.machine;

import com.fasterxml.jackson.core.type.TypeReference;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Reads the {@link SamplerServer} on each of the servers' hosts. */
public final class SamplerClient implements SampleSource {
    /** Each probe takes about a second. */
    private static final int MAX_PROBED_DISK_COUNT = 12;

    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);
    private static final int UPLOAD_COUNT = 6;
    private static final int UPLOAD_BLOCK_BYTES = 1 << 20;
    private static final int UPLOAD_BLOCK_COUNT = 128;

    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final List<String> addresses;
    private final double serversPerHost;

    public SamplerClient(List<NodeEntry> servers, int port) {
        addresses = servers.stream()
                .map(server -> server.formatAddress(port))
                .distinct()
                .toList();
        serversPerHost = (double) servers.size() / addresses.size();
    }

    @Override
    public Map<String, ServerSample> readSamples() {
        List<CompletableFuture<Map<String, ServerSample>>> replies = addresses.stream()
                .map(address -> readSamples(address).exceptionally(error -> Map.of()))
                .toList();
        Map<String, ServerSample> samples = new TreeMap<>();
        replies.forEach(reply -> samples.putAll(reply.join()));
        return samples;
    }

    /** Fails unless every host can be sampled. The link is one TCP connection from this machine to a server's. */
    @Override
    public Limits measureLimits() {
        DoubleStream.Builder diskRates = DoubleStream.builder();
        for (String address : addresses.subList(0, Math.min(addresses.size(), MAX_PROBED_DISK_COUNT))) {
            awaitReply(address, readSamples(address));
            diskRates.add(awaitReply(
                    address, sendRequest(address, SamplerServer.DISK_RATE_PATH, new TypeReference<Double>() {})));
        }
        // The best upload, because one retransmission timeout or a server's start lowers a single one by half.
        double linkRate = IntStream.range(0, UPLOAD_COUNT)
                .mapToDouble(index -> measureLink(addresses.get(addresses.size() - 1 - index % addresses.size())))
                .max()
                .orElseThrow();
        return new Limits(getMedian(diskRates.build()), linkRate / serversPerHost);
    }

    /** Uses a blocking connection, because HttpClient's 16 KiB buffers would be the bottleneck. */
    private static double measureLink(String address) {
        byte[] block = new byte[UPLOAD_BLOCK_BYTES];
        new SplittableRandom().nextBytes(block);
        long byteCount = (long) UPLOAD_BLOCK_BYTES * UPLOAD_BLOCK_COUNT;
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    createUri(address, SamplerServer.DISK_RATE_PATH).toURL().openConnection(Proxy.NO_PROXY);
            connection.setReadTimeout((int) UPLOAD_TIMEOUT.toMillis());
            connection.setDoOutput(true);
            connection.setFixedLengthStreamingMode(byteCount);
            long startNs = System.nanoTime();
            try (OutputStream output = connection.getOutputStream()) {
                for (int count = 0; count < UPLOAD_BLOCK_COUNT; count++) {
                    output.write(block);
                }
            }
            connection.getInputStream().close();
            return byteCount * 1e9 / (System.nanoTime() - startNs);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot measure the link to " + address + ": " + e, e);
        }
    }

    private CompletableFuture<Map<String, ServerSample>> readSamples(String address) {
        return sendRequest(address, SamplerServer.SAMPLES_PATH, new TypeReference<>() {});
    }

    private <T> CompletableFuture<T> sendRequest(String address, String path, TypeReference<T> type) {
        HttpRequest request = HttpRequest.newBuilder(createUri(address, path))
                .timeout(SAMPLE_TIMEOUT)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(response -> {
            try {
                if (response.statusCode() != 200) {
                    throw new IOException("HTTP " + response.statusCode() + ": " + response.body());
                }
                return SamplerServer.JSON.readValue(response.body(), type);
            } catch (IOException e) {
                throw new CompletionException(e);
            }
        });
    }

    private static URI createUri(String address, String path) {
        return URI.create("http://" + address + path);
    }

    private static <T> T awaitReply(String address, CompletableFuture<T> reply) {
        try {
            return reply.join();
        } catch (CompletionException e) {
            throw new UncheckedIOException(
                    "no samples from " + address + ", where `bench sample` must run: " + e.getCause(),
                    new IOException(e));
        }
    }

    private static double getMedian(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
