package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.JsonValues;
import io.shardfence.cli.fixture.Tools;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A real Prometheus with the manual's scrape configuration and rules. Only their addresses and durations differ. */
final class PrometheusServer implements AutoCloseable {
    static final Path MANUAL_DIRECTORY = Path.of(System.getProperty("shardfence.checkout"), "docs", "operating");

    private static final HttpClient HTTP =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    private final String address = Ports.LOOPBACK_HOST + ":" + Ports.findFreeRange(1);
    private final Process process;

    /** The credentials of {@code file} must be in {@code credentials/} beside it. */
    PrometheusServer(ClusterFile file) throws IOException {
        Path directory = file.path().getParent();
        String configuration =
                Files.readString(MANUAL_DIRECTORY.resolve("prometheus.yaml")).replace("15s", "1s");
        List<NodeEntry> coordinators = file.getNodes(NodeEntry.Role.COORDINATOR);
        for (int index = 0; index < coordinators.size(); index++) {
            configuration = configuration.replace(
                    "db" + (index + 1) + ":7401",
                    Ports.LOOPBACK_HOST + ":" + coordinators.get(index).httpPort());
        }
        // A coordinator without a leader answers after 2 s, and a scrape's timeout cannot exceed its interval.
        Files.writeString(
                directory.resolve("prometheus.yaml"),
                configuration.replace("scrape_interval: 1s", "scrape_interval: 4s"));
        Files.writeString(
                directory.resolve("alerts.yaml"),
                Files.readString(MANUAL_DIRECTORY.resolve("alerts.yaml")).replaceAll("for: \\w+", "for: 1s"));
        process = new ProcessBuilder(
                        Tools.findProgram("prometheus"),
                        "--config.file=" + directory.resolve("prometheus.yaml"),
                        "--storage.tsdb.path=" + directory.resolve("logs/tsdb"),
                        "--web.listen-address=" + address)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("logs/prometheus.log").toFile())
                .start();
    }

    /** Returns the series of an instant query, or none while Prometheus starts. */
    List<JsonNode> runQuery(String expression) throws InterruptedException {
        URI uri = URI.create(
                "http://" + address + "/api/v1/query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8));
        HttpResponse<String> response;
        try {
            response = HTTP.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            assertThat(process.isAlive()).as("Prometheus runs").isTrue();
            return List.of();
        }
        if (response.statusCode() == 503) {
            return List.of();
        }
        assertThat(response.statusCode())
                .as(expression + ": " + response.body())
                .isEqualTo(200);
        List<JsonNode> series = new ArrayList<>();
        JsonValues.parseValue(response.body()).at("/data/result").forEach(series::add);
        return series;
    }

    /** Returns the names without their prefix. The machine's own disk may be filling. */
    Set<String> listFiringAlerts() throws InterruptedException {
        return runQuery("ALERTS{alertstate='firing', alertname!='ShardfenceDiskFilling'}").stream()
                .map(series -> series.at("/metric/alertname").asText().replace("Shardfence", ""))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    List<String> listRuleErrors() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/api/v1/rules"))
                .build();
        return JsonValues.parseValue(
                        HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .findValuesAsText("lastError");
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
