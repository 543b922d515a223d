package io.shardfence.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Alters the response to each request of each call in turn. The request has taken effect, so a retry repeats it. */
@Timeout(120)
class S3StoreTest {
    enum Fault {
        CLOSE_BEFORE_RESPONSE,
        CLOSE_INSIDE_PROTOCOL_NAME,
        CLOSE_INSIDE_STATUS_CODE,
        CLOSE_AFTER_STATUS_LINE,
        CLOSE_INSIDE_TRANSFER_ENCODING,
        CLOSE_AFTER_HEADERS,
        CLOSE_BEFORE_LAST_BYTE,
        CLOSE_INSIDE_BODY_WITHOUT_LENGTH,
        SERVICE_UNAVAILABLE;

        String alterResponse(String response) {
            return switch (this) {
                case CLOSE_BEFORE_RESPONSE -> "";
                case CLOSE_INSIDE_PROTOCOL_NAME -> "HTT";
                case CLOSE_INSIDE_STATUS_CODE -> response.substring(0, "HTTP/1.1 20".length());
                case CLOSE_INSIDE_BODY_WITHOUT_LENGTH ->
                    CLOSE_BEFORE_LAST_BYTE.alterResponse(response).replaceFirst("Content-Length: \\d+\r\n", "");
                case CLOSE_AFTER_STATUS_LINE -> response.substring(0, response.indexOf("\r\n") + 2);
                case CLOSE_INSIDE_TRANSFER_ENCODING ->
                    CLOSE_AFTER_STATUS_LINE.alterResponse(response) + "Transfer-Encoding: chu";
                case CLOSE_AFTER_HEADERS -> response.substring(0, response.indexOf("\r\n\r\n") + 4);
                case CLOSE_BEFORE_LAST_BYTE -> response.substring(0, response.length() - 1);
                case SERVICE_UNAVAILABLE -> S3Stub.formatError(503, "ServiceUnavailable");
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyCallHasItsUsualResult(Fault fault) throws Exception {
        int requestCount = runCalls(-1, fault::alterResponse);
        assertThat(requestCount).isGreaterThan(15);
        ParallelTasks.runTasks(
                IntStream.range(0, requestCount).boxed().toList(), index -> runCalls(index, fault::alterResponse));
    }

    @Test
    void conflictOfConditionalWritesIsRetried() throws IOException {
        runCalls(1, response -> S3Stub.formatError(409, "ConditionalRequestConflict"));
    }

    /** The SDK alone gave up after six attempts. */
    @Test
    void longOutageCostsOnlyTime() throws IOException {
        try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                ObjectStore store = ObjectStore.open(createAccess(stub))) {
            stub.refusals.addAll(Collections.nCopies(7, S3Stub.formatError(500, "InternalError")));
            store.writeFile("name", ByteString.copyFromUtf8("contents"));
            assertThat(stub.objects).containsEntry("prefix/name", "contents");
        }
    }

    @ParameterizedTest
    @CsvSource({"503, SlowDown", "403, AccessDenied", "400, ExpiredToken"})
    void refusalOfALargeFileNamesItsCodeAndIsSentOnce(int status, String code) throws IOException {
        try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                ObjectStore store =
                        new S3Store(createAccess(stub), status == 503 ? Duration.ZERO : Duration.ofDays(1))) {
            stub.refusals.addAll(Collections.nCopies(20, S3Stub.formatError(status, code)));
            assertThatIOException()
                    .isThrownBy(() -> store.writeFile("rows", ByteString.copyFrom(new byte[2 << 20])))
                    .withMessageContaining(code);
            assertThat(stub.refusals).hasSize(19);
        }
    }

    @Test
    void throttledKeysOfABatchAreDeletedAgain() throws IOException {
        try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                ObjectStore store = ObjectStore.open(createAccess(stub))) {
            stub.objects.put("prefix/data/a", "a");
            stub.refusals.add("");
            stub.refusals.add(S3Stub.formatResponse(
                    200, "<DeleteResult><Error><Key>prefix/data/a</Key><Code>SlowDown</Code></Error></DeleteResult>"));
            store.deleteDirectory("data");
            assertThat(stub.objects).isEmpty();
        }
    }

    @Test
    void listingContinuesAfterAPageOfOnlyDeleteMarkers() throws IOException {
        try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                ObjectStore store = ObjectStore.open(createAccess(stub))) {
            stub.objects.put("prefix/data/b", "b");
            stub.refusals.add(S3Stub.formatResponse(
                    200,
                    "<ListBucketResult><IsTruncated>true</IsTruncated>"
                            + "<NextContinuationToken>prefix/data/a</NextContinuationToken></ListBucketResult>"));
            assertThat(store.listFiles("data")).containsOnlyKeys("data/b");
        }
    }

    private static RepositoryAccess createAccess(S3Stub stub) {
        return RepositoryAccess.newBuilder()
                .setLocation("s3://bucket/prefix")
                .setS3Endpoint(stub.getEndpoint())
                .setS3Region("us-east-1")
                .setS3AccessKeyId("access")
                .setS3SecretAccessKey("secret")
                .build();
    }

    /** Returns the number of requests. */
    private static int runCalls(int faultIndex, UnaryOperator<String> fault) throws IOException {
        try (S3Stub stub = new S3Stub(faultIndex, fault);
                ObjectStore store = ObjectStore.open(createAccess(stub))) {
            store.createRoot();
            store.createFileIfAbsent("header", ByteString.copyFromUtf8("first"));
            store.createFileIfAbsent("header", ByteString.copyFromUtf8("second"));
            store.writeFile("data/a/1", ByteString.copyFromUtf8("one"));
            stub.objects.putAll(Map.of("prefix/data/a/2", "four", "prefix/data/b/1", "x", "prefix/data/c", "y"));

            assertThat(store.readRange("header", 0, 100)).isEqualTo("first".getBytes(UTF_8));
            assertThat(store.readRange("absent", 0, 100)).isNull();
            assertThat(store.listChildren("")).containsExactly("data", "header");
            assertThat(store.listChildren("data")).containsExactly("a", "b", "c");
            assertThat(store.listFiles("data/a")).isEqualTo(Map.of("data/a/1", 3L, "data/a/2", 4L));
            store.deleteFile("data/c");
            store.deleteDirectory("data/a");
            assertThat(stub.objects).containsOnlyKeys("prefix/header", "prefix/data/b/1");
            return stub.requestCount.get();
        }
    }
}
