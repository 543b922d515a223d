package io.shardfence.api.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.ClusterClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportTest {
    private static final String LINE = "{\"key\":\"a\",\"value\":\"1\"}\n";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeThatMayHaveAppliedIsNotRepeated(boolean overwrite) {
        Queue<Status> results = new ArrayDeque<>(List.of(Status.OVERLOADED, Status.UNKNOWN, Status.OK));

        assertThatThrownBy(() -> RowImporter.importRows(
                        (kind, key, value) ->
                                CompletableFuture.completedFuture(new DataResult(results.remove(), value, "no reply")),
                        consumer -> consumer.acceptRow(ByteString.EMPTY, ByteString.EMPTY),
                        overwrite,
                        () -> {}))
                .isInstanceOf(AdminException.class);

        assertThat(results).containsExactly(Status.OK);
    }

    @Test
    void differingRowIsReportedOnlyAfterTheFinalCheckHasPassed() {
        AdminException rollback = Failures.createRetryable("a shard has lost an entry");

        assertThatThrownBy(() -> importDifferingRow(() -> {})).hasMessageContaining("every missing row was imported");
        assertThatThrownBy(() -> importDifferingRow(() -> {
                    throw rollback;
                }))
                .isSameAs(rollback);
    }

    @Test
    void replacedFileIsReadAsItWasOpened() throws Exception {
        Path path = Files.writeString(directory.resolve("rows"), LINE.repeat(3));
        RowCounter counter = new RowCounter();
        try (RowFile file = new RowFile(path)) {
            file.readRows(new RowCounter());
            Files.move(Files.writeString(directory.resolve("new"), LINE), path, StandardCopyOption.ATOMIC_MOVE);

            file.readRows(counter);
        }

        assertThat(counter.getRowCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", LINE + LINE, LINE + "{"})
    void changedFileIsNeitherASuccessNorAUsageError(String content) throws Exception {
        Path path = Files.writeString(directory.resolve("rows"), LINE);
        try (RowFile file = new RowFile(path)) {
            file.readRows(new RowCounter());
            Files.writeString(path, content);

            assertThatThrownBy(() -> file.readRows(new RowCounter()))
                    .isInstanceOf(AdminException.class)
                    .hasMessageContaining("changed after it was checked");
        }
    }

    private static void importDifferingRow(FinalCheck finalCheck) throws Exception {
        RowImporter.importRows(
                (kind, key, value) -> CompletableFuture.completedFuture(
                        kind == OperationKind.OPERATION_KIND_GET
                                ? new DataResult(Status.OK, ByteString.copyFromUtf8("newer"), "")
                                : ClusterClient.NO_MATCH_IN_INCOMPLETE_RANGE),
                consumer -> consumer.acceptRow(ByteString.copyFromUtf8("key"), ByteString.copyFromUtf8("older")),
                /* overwrite= */ false,
                finalCheck);
    }
}
