package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.BackupWorkers.CutPage;
import io.shardfence.protocol.env.BackupWorkers.CutSource;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardCut;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartWriterTest {
    @Test
    void rowAtAWrongPositionFailsTheUpload(@TempDir Path directory) throws IOException {
        List<Row> descending = Stream.of("a", "b")
                .map(ByteString::copyFromUtf8)
                .sorted(Comparator.comparing((ByteString key) -> Positions.hashKey(key), Long::compareUnsigned)
                        .reversed())
                .map(key -> Row.newBuilder().setKey(key).build())
                .toList();
        try (Repository repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster")) {
            Catalog catalog = new Catalog(repository);
            String id = catalog.createBackupId(0);
            for (List<Row> rows : List.of(descending, List.of(descending.get(0), descending.get(0)))) {
                CutSource source = new CutSource(
                        ShardCut.getDefaultInstance(),
                        false,
                        List.of(),
                        (version, from, onPage) -> onPage.accept(new CutPage(() -> rows, 0, null)));

                assertThatThrownBy(() ->
                                new PartWriter(repository, id, source, Integer.MAX_VALUE).writePart(progress -> {}))
                        .isInstanceOf(IOException.class)
                        .hasMessageContaining("stored at another position");
                assertThat(catalog.findPart(id, 0)).isEmpty();
            }
        }
    }
}
