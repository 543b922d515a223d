package io.shardfence.backup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class S3EarlyRefusalTest {
    /** Exceeds the buffers of both sockets, so the stub has closed its socket before the body is sent. */
    private static final int FILE_BYTES = 32 << 20;

    @Test
    void refusalBeforeTheBodyNamesItsCode() throws IOException {
        try (S3Stub stub = new S3Stub(-1, UnaryOperator.identity());
                ObjectStore store = new S3Store(
                        RepositoryAccess.newBuilder()
                                .setLocation("s3://bucket/prefix")
                                .setS3Endpoint(stub.getEndpoint())
                                .setS3Region("us-east-1")
                                .setS3AccessKeyId("access")
                                .setS3SecretAccessKey("secret")
                                .build(),
                        Duration.ZERO)) {
            stub.refusesBeforeBody = true;
            stub.refusals.addAll(Collections.nCopies(20, S3Stub.formatError(403, "AccessDenied")));

            IOException failure =
                    catchIOException(() -> store.writeFile("rows", ByteString.copyFrom(new byte[FILE_BYTES])));

            assertThat(failure).isNotNull();
            assertThat(stub.refusals).hasSizeBetween(1, 19);
            KnownBugs.expectFailure(
                    "assume-3", () -> assertThat(failure.getMessage()).contains("AccessDenied"));
        }
    }
}
