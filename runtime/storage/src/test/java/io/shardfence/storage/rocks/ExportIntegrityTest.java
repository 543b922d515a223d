package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.IncomingTable.Verdict;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.storage.LocalTransfer;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportIntegrityTest {
    private static final int ROW_COUNT = 3_000;
    private static final KeyRange ROWS = StoreDriver.createRange(1, 0, ROW_COUNT);

    private StoreDriver driver;
    private List<File> earlierExports;

    @BeforeEach
    void loadRows(@TempDir Path directory) {
        driver = new StoreDriver(directory, SmallStores::open);
        driver.loadRows(1, ROW_COUNT);
        // Only reads from the disk are reported to the pacer, and the flush has filled the cache.
        driver.close();
        driver = new StoreDriver(directory, SmallStores::open);
        earlierExports = listExports();
    }

    @AfterEach
    void closeStore() {
        driver.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 100_000})
    void bitFlippedWhileAnExportIsWrittenFailsOnlyThatExport(int offset) {
        AtomicInteger readCount = new AtomicInteger();
        TokenBucket bucket = new TokenBucket(new FakeScheduler(1));
        // The exporting thread reports its reads, and has written over 1 MiB by the fourth.
        driver.store
                .getTableFiles()
                .setDiskPacer(new DiskPacer(
                        new DiskPacer.Rate(bucket, durationUs -> {
                            if (readCount.incrementAndGet() == 4) {
                                flipBit(offset);
                            }
                        }),
                        new DiskPacer.Rate(bucket, durationUs -> {}),
                        (isWrite, durationUs) -> 1));

        assertThat(driver.exportRows(ROWS, 2).failed()).isTrue();

        assertThat(listExports()).isSubsetOf(earlierExports);
        driver.store.ingestTable(
                LocalTransfer.receiveExport(driver.store, driver.exportRows(ROWS, 2)), null, succeeded -> {});
        assertThat(driver.countRows(StoreDriver.createRange(2, 0, ROW_COUNT))).isEqualTo(ROW_COUNT);
    }

    @Test
    void bitFlippedAfterAnExportFailsItsVerificationAtTheRecipient() {
        TableExport export = driver.exportRows(ROWS, 2);

        flipBit(500);

        assertThat(LocalTransfer.copyExport(driver.store.getTableFiles(), export.table()))
                .isEqualTo(Verdict.CORRUPT);
        driver.store.getTableFiles().deleteExport(export.table().getId());
        driver.pollUntil(() -> earlierExports.containsAll(listExports()));
    }

    private void flipBit(int offset) {
        File export = listExports().stream()
                .filter(file -> !earlierExports.contains(file))
                .findFirst()
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(export, "rw")) {
            assertThat(file.length()).isGreaterThan(offset);
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<File> listExports() {
        return List.of(new File("/proc/self/fd").listFiles(ExportIntegrityTest::isExport));
    }

    private static boolean isExport(File descriptor) {
        try {
            return Files.readSymbolicLink(descriptor.toPath()).toString().contains("shardfence-export");
        } catch (IOException e) {
            // The descriptor was closed after it was listed.
            return false;
        }
    }
}
