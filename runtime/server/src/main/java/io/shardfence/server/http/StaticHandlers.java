package io.shardfence.server.http;

import io.shardfence.httpapi.HttpApi;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.OpenApi;
import io.shardfence.httpapi.PathTemplate;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves the web page and the OpenAPI description. They hold no cluster data, so they need no token. */
final class StaticHandlers {
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; frame-ancestors 'none'; form-action 'none'";
    private static final List<String> SCRIPT_NAMES = List.of(
            "page.js",
            "backups.js",
            "charts.js",
            "dom.js",
            "format.js",
            "latency.js",
            "problems.js",
            "tables.js",
            "verdicts.js");

    private StaticHandlers() {}

    static List<Route> createRoutes(QueryGate gate) {
        Stream<Route> scripts = SCRIPT_NAMES.stream()
                .map(name ->
                        createRoute(new PathTemplate("/" + name), "text/javascript", () -> readResource(name), gate));
        Stream<Route> documents = Stream.of(
                createRoute(new PathTemplate("/"), "text/html", () -> readResource("index.html"), gate),
                createRoute(new PathTemplate("/page.css"), "text/css", () -> readResource("page.css"), gate),
                createRoute(
                        HttpApi.OPENAPI_PATH, "application/json", () -> Json.formatBytes(OpenApi.describeApi()), gate));
        return Stream.concat(documents, scripts).toList();
    }

    private static Route createRoute(PathTemplate path, String contentType, Supplier<byte[]> content, QueryGate gate) {
        Supplier<Response> response = () -> Response.create(200, contentType + "; charset=utf-8", content.get())
                .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        return new Route(
                "GET",
                path,
                Route.Access.PUBLIC,
                request -> gate.submitQuery(
                        RequestTimeouts.getTimeoutMs(0, false),
                        (timeoutMs, encoder) -> CompletableFuture.supplyAsync(response, encoder)));
    }

    private static byte[] readResource(String name) {
        try (InputStream input = StaticHandlers.class.getResourceAsStream("page/" + name)) {
            return Objects.requireNonNull(input, name).readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
