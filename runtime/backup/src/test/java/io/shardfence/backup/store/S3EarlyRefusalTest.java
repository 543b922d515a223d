package io.shardfence.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkClientException;

class S3EarlyRefusalTest {
    /** Exceeds the buffers of both sockets, so the stub has closed its socket before the body is sent. */
    private static final int FILE_BYTES = 32 << 20;

    private static final ByteString CONTENTS = ByteString.copyFrom(new byte[FILE_BYTES]);

    @Test
    void refusalBeforeTheBodyNamesItsCodeAndIsNotRetried() throws IOException {
        try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                ObjectStore store = openStore(stub, Duration.ofHours(1))) {
            stub.refusesBeforeBody = true;
            stub.refusals.addAll(Collections.nCopies(20, S3Stub.formatError(403, "AccessDenied")));

            assertThatIOException()
                    .isThrownBy(() -> store.writeFile("rows", CONTENTS))
                    .withMessageContaining("AccessDenied");

            assertThat(stub.refusals).hasSize(18);
        }
    }

    @Test
    void probeThatIsRefusedForItsDigestOrStoredKeepsTheNetworkErrorAndLeavesNoObject() throws IOException {
        for (String probeRefusal : List.of(S3Stub.formatError(400, "BadDigest"), "")) {
            try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                    ObjectStore store = openStore(stub, Duration.ZERO)) {
                stub.refusesBeforeBody = true;
                stub.refusals.add("");
                if (!probeRefusal.isEmpty()) {
                    stub.refusals.add(probeRefusal);
                }

                assertThatIOException()
                        .isThrownBy(() -> store.createFileIfAbsent("rows", CONTENTS))
                        .withCauseInstanceOf(SdkClientException.class);

                assertThat(stub.refusals).isEmpty();
                assertThat(stub.objects).isEmpty();
            }
        }
    }

    private static ObjectStore openStore(S3Stub stub, Duration retryDuration) {
        return new S3Store(
                RepositoryAccess.newBuilder()
                        .setLocation("s3://bucket/prefix")
                        .setS3Endpoint(stub.getEndpoint())
                        .setS3Region("us-east-1")
                        .setS3AccessKeyId("access")
                        .setS3SecretAccessKey("secret")
                        .build(),
                retryDuration);
    }
}
