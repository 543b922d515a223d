package io.shardfence.backup.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One bucket on a loopback port, with one entry for each page of a listing. It can alter the bytes of one response. */
final class S3Stub implements AutoCloseable {
    final NavigableMap<String, String> objects = new ConcurrentSkipListMap<>();
    final AtomicInteger requestCount = new AtomicInteger();

    /** Each answers one request, which has no effect. The empty string lets a request pass. */
    final Queue<String> refusals = new ConcurrentLinkedQueue<>();

    /** Whether a refusal closes the connection without reading the request's body. */
    volatile boolean refusesBeforeBody;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final int faultIndex;
    private final UnaryOperator<String> fault;

    S3Stub(int faultIndex, UnaryOperator<String> fault) throws IOException {
        this.faultIndex = faultIndex;
        this.fault = fault;
        new Thread(this::serveRequests, "s3-stub").start();
    }

    static String formatResponse(int status, String body) {
        return "HTTP/1.1 " + status + " Status\r\nConnection: close\r\nContent-Length: " + body.length() + "\r\n\r\n"
                + body;
    }

    static String formatError(int status, String code) {
        return formatResponse(status, "<Error><Code>" + code + "</Code></Error>");
    }

    String getEndpoint() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveRequests() {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                String response = readAndApplyRequest(socket);
                socket.getOutputStream()
                        .write((requestCount.getAndIncrement() == faultIndex ? fault.apply(response) : response)
                                .getBytes(ISO_8859_1));
            } catch (IOException e) {
                // The client or the test has closed a socket.
            }
        }
    }

    private String readAndApplyRequest(Socket socket) throws IOException {
        BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        String[] request = readLine(reader).split(" ", -1);
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = readLine(reader); !line.isEmpty(); line = readLine(reader)) {
            headers.put(line.split(": ", 2)[0], line.split(": ", 2)[1]);
        }
        String refusal = refusals.poll();
        if (refusal != null && (refusesBeforeBody || headers.containsKey("Expect"))) {
            return refusal;
        } else if (headers.containsKey("Expect")) {
            socket.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
        }
        StringBuilder body = new StringBuilder();
        while (body.length() < Integer.parseInt(headers.getOrDefault("Content-Length", "0"))) {
            body.append((char) reader.read());
        }
        return refusal != null && !refusal.isEmpty()
                ? refusal
                : applyRequest(request[0], URI.create(request[1]), headers, body.toString());
    }

    private static String readLine(BufferedReader reader) throws IOException {
        String line = reader.readLine();
        if (line == null) {
            throw new IOException("the request is incomplete");
        }
        return line;
    }

    private String applyRequest(String method, URI uri, Map<String, String> headers, String body) {
        String key = uri.getPath().replaceFirst("^/bucket/?", "");
        switch (method) {
            case "PUT" -> {
                if (headers.containsKey("If-None-Match") && objects.containsKey(key)) {
                    return formatError(412, "PreconditionFailed");
                }
                // A chunked body is one signed chunk.
                objects.put(
                        key, headers.containsKey("x-amz-decoded-content-length") ? body.split("\r\n", -1)[1] : body);
                return formatResponse(200, "");
            }
            case "DELETE" -> {
                objects.remove(key);
                return formatResponse(204, "");
            }
            case "POST" -> {
                Pattern.compile("<Key>(.*?)</Key>")
                        .matcher(body)
                        .results()
                        .forEach(match -> objects.remove(match.group(1)));
                return formatResponse(200, "<DeleteResult></DeleteResult>");
            }
            default -> {
                if (key.isEmpty()) {
                    return formatResponse(200, formatListing(uri));
                }
                return objects.containsKey(key) ? formatResponse(206, objects.get(key)) : formatError(404, "NoSuchKey");
            }
        }
    }

    private String formatListing(URI uri) {
        Map<String, String> query = new HashMap<>();
        for (String parameter : uri.getRawQuery().split("&", -1)) {
            query.put(parameter.split("=", 2)[0], URLDecoder.decode(parameter.split("=", 2)[1], ISO_8859_1));
        }
        String prefix = query.get("prefix");
        NavigableMap<String, String> entries = new TreeMap<>();
        objects.forEach((key, value) -> {
            int end = query.containsKey("delimiter") ? key.indexOf('/', prefix.length()) + 1 : 0;
            if (key.startsWith(prefix) && end > 0) {
                entries.put(
                        key.substring(0, end),
                        "<CommonPrefixes><Prefix>" + key.substring(0, end) + "</Prefix></CommonPrefixes>");
            } else if (key.startsWith(prefix)) {
                entries.put(key, "<Contents><Key>" + key + "</Key><Size>" + value.length() + "</Size></Contents>");
            }
        });
        NavigableMap<String, String> remaining = entries.tailMap(query.getOrDefault("continuation-token", ""), false);
        return "<ListBucketResult>"
                + (remaining.size() > 1
                        ? "<IsTruncated>true</IsTruncated><NextContinuationToken>" + remaining.firstKey()
                                + "</NextContinuationToken>"
                        : "<IsTruncated>false</IsTruncated>")
                + remaining.values().stream().limit(1).collect(Collectors.joining())
                + "</ListBucketResult>";
    }
}
