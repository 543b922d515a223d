package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportIntegrityTest {
    private static final int ROW_COUNT = 20_000;
    private static final int DAMAGED_OFFSET = 500;

    @TempDir
    private Path directory;

    @Test
    void bitFlippedWhileAnExportIsWrittenIsNeverVerified() throws IOException {
        try (StoreDriver driver = new StoreDriver(directory, SmallStores::open)) {
            driver.loadRows(1, ROW_COUNT);
            KeyRange range = StoreDriver.createRange(1, 0, ROW_COUNT);
            File tableDirectory = directory.resolve("state/tables").toFile();
            List<TableExport> exports = new ArrayList<>();
            try (StoreSnapshot snapshot = driver.store.openSnapshot(range)) {
                snapshot.exportTable(List.of(range), 0, new byte[0], Integer.MAX_VALUE, exports::add);
                driver.pollUntil(() -> tableDirectory.listFiles(file -> file.length() > DAMAGED_OFFSET).length > 0);
                try (RandomAccessFile file = new RandomAccessFile(tableDirectory.listFiles()[0], "rw")) {
                    file.seek(DAMAGED_OFFSET);
                    int value = file.read();
                    file.seek(DAMAGED_OFFSET);
                    file.write(value ^ 1);
                }
                driver.pollUntil(() -> !exports.isEmpty());
            }
            boolean verified = !exports.get(0).failed()
                    && driver.<Boolean>waitForResult(onResult -> driver.store
                            .getTableFiles()
                            .verify(exports.get(0).table().getId(), onResult));
            assertThat(verified).isFalse();
        }
    }
}
