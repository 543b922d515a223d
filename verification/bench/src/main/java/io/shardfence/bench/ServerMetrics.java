package io.shardfence.bench;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the servers' Prometheus metrics. */
final class ServerMetrics {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final @Nullable Credentials credentials;
    private final HttpClient client;

    ServerMetrics(ClusterFile file) {
        credentials = file.getCredentials();
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        client = (credentials == null ? builder : builder.sslContext(credentials.createClientSslContext())).build();
    }

    /** Returns the sum of a metric without labels, or NaN if a server does not report it. */
    double readSum(List<NodeEntry> servers, String metric) {
        List<CompletableFuture<Double>> values =
                servers.stream().map(server -> readValue(server, metric)).toList();
        return values.stream().mapToDouble(CompletableFuture::join).sum();
    }

    private CompletableFuture<Double> readValue(NodeEntry server, String metric) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create((credentials == null ? "http://" : "https://")
                        + server.formatAddress(server.httpPort()) + "/metrics"))
                .timeout(TIMEOUT);
        if (credentials != null) {
            request.header("Authorization", "Bearer " + credentials.readOperatorToken());
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> response.body()
                        .lines()
                        .filter(line -> line.startsWith(metric + " "))
                        .map(line -> Double.parseDouble(line.substring(metric.length())))
                        .findFirst()
                        .orElse(Double.NaN))
                .exceptionally(error -> Double.NaN);
    }
}
