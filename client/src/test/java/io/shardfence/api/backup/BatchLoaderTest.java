package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchLoaderTest {
    private static final List<String> KEYS = List.of("a", "b", "c");

    @Test
    void acceptedBatchIsNotSentAgain() throws InterruptedException {
        assertThat(loadRows(Status.OK)).isEmpty();
    }

    @Test
    void everyRowOfAnUnmatchedBatchGoesToTheFallback() throws InterruptedException {
        assertThat(loadRows(Status.NO_MATCH)).isEqualTo(KEYS);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"OK", "NO_MATCH"})
    void failureAfterAllRetriesFailsTheLoad(Status status) {
        assertThatThrownBy(() -> loadRows(status)).isInstanceOf(AdminException.class);
    }

    /** Sends one batch for each key, and returns the keys that reached the fallback. */
    private static List<String> loadRows(Status batchStatus) throws InterruptedException {
        List<String> fallbackKeys = new ArrayList<>();
        DataResult result = new DataResult(batchStatus, ByteString.EMPTY, "");
        BatchLoader loader = new BatchLoader(
                (key, rows) -> CompletableFuture.completedFuture(result),
                position -> position,
                1,
                (key, value) -> fallbackKeys.add(key.toStringUtf8()));
        ByteString value = ByteString.copyFrom(new byte[BatchLoader.MAX_BATCH_BYTES / 2]);
        for (String key : KEYS) {
            loader.acceptRow(ByteString.copyFromUtf8(key), value);
        }
        loader.flushRows();
        return fallbackKeys;
    }
}
