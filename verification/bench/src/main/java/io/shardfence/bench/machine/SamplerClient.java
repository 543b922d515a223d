package io.shardfence.bench.machine;

import com.fasterxml.jackson.core.type.TypeReference;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.DoubleStream;

/** Reads the {@link SamplerServer} on each of the servers' hosts. */
public final class SamplerClient implements SampleSource {
    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_MEASURED_LINKS = 3;
    private static final int UPLOAD_BLOCK_BYTES = 1 << 20;
    private static final int UPLOAD_BLOCK_COUNT = 192;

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
        for (String address : addresses) {
            awaitReply(address, readSamples(address));
            diskRates.add(readDiskRate(address, HttpRequest.BodyPublishers.noBody()));
        }
        int linkCount = Math.min(MAX_MEASURED_LINKS, addresses.size());
        DoubleStream linkRates = addresses.subList(addresses.size() - linkCount, addresses.size()).stream()
                .mapToDouble(this::measureLink);
        return new Limits(getMedian(diskRates.build()), getMedian(linkRates) / serversPerHost);
    }

    private double measureLink(String address) {
        byte[] block = new byte[UPLOAD_BLOCK_BYTES];
        new SplittableRandom().nextBytes(block);
        long byteCount = (long) UPLOAD_BLOCK_BYTES * UPLOAD_BLOCK_COUNT;
        long startNs = System.nanoTime();
        readDiskRate(
                address,
                HttpRequest.BodyPublishers.fromPublisher(
                        HttpRequest.BodyPublishers.ofByteArrays(Collections.nCopies(UPLOAD_BLOCK_COUNT, block)),
                        byteCount));
        return byteCount * 1e9 / (System.nanoTime() - startNs);
    }

    private double readDiskRate(String address, HttpRequest.BodyPublisher body) {
        HttpRequest.Builder request = createRequest(address, SamplerServer.DISK_RATE_PATH, UPLOAD_TIMEOUT);
        return awaitReply(address, sendRequest(request.POST(body), new TypeReference<Double>() {}));
    }

    private CompletableFuture<Map<String, ServerSample>> readSamples(String address) {
        return sendRequest(
                createRequest(address, SamplerServer.SAMPLES_PATH, SAMPLE_TIMEOUT), new TypeReference<>() {});
    }

    private <T> CompletableFuture<T> sendRequest(HttpRequest.Builder request, TypeReference<T> type) {
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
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

    private static HttpRequest.Builder createRequest(String address, String path, Duration timeout) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).timeout(timeout);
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
