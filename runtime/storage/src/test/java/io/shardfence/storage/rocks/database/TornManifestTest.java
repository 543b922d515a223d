package io.shardfence.storage.rocks.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardfence.fakes.KnownBugs;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A power failure interrupts an append to the manifest, and destroys the page that the append shares with synced records. */
class TornManifestTest {
    private static final int PAGE_BYTES = 4 << 10;
    private static final int APPEND_BYTES = 200;
    private static final int ROW_COUNT = 200;

    @TempDir
    private Path directory;

    enum Tear {
        ZEROED_PAGE,
        RANDOM_PAGE,
        /** Only the bytes of the append are wrong. */
        RANDOM_APPEND
    }

    @ParameterizedTest
    @EnumSource
    void flushedRowsSurvive(Tear tear) throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, ROW_COUNT);
        }

        tearLastPage(tear);

        expectRows(0, ROW_COUNT);
    }

    @Test
    void firstAppendAfterAStartLosesNoRow() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, ROW_COUNT);
        }
        openStore().close();

        tearLastPage(Tear.ZEROED_PAGE);

        expectRows(0, ROW_COUNT);
    }

    /** A return to the manifest of the last flush would name deleted files. */
    @Test
    void compactedRowsSurvive() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, ROW_COUNT);
            driver.loadRows(0, ROW_COUNT);
            List<File> inputs = StoreDriver.listTableFiles(directory);
            driver.compactAllLevels();
            driver.pollUntil(() -> inputs.stream().noneMatch(File::exists));
        }

        tearLastPage(Tear.ZEROED_PAGE);

        expectRows(0, ROW_COUNT);
    }

    @Test
    void unlinkedFileIsNotNamedAgain() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, ROW_COUNT);
            List<File> otherFiles = StoreDriver.listTableFiles(directory);
            driver.copyRows(StoreDriver.createRange(0, 0, ROW_COUNT), 1);
            driver.flush();
            assertThat(StoreDriver.listTableFiles(directory)).isNotEqualTo(otherFiles);
            driver.deleteRange(StoreDriver.createRange(1, 0, ROW_COUNT));
            driver.flush();
            File ingested = StoreDriver.listTableFiles(directory).stream()
                    .filter(file -> !otherFiles.contains(file))
                    .findFirst()
                    .orElseThrow();
            driver.pollUntil(() -> !ingested.exists());
        }

        tearLastPage(Tear.ZEROED_PAGE);

        expectRows(0, ROW_COUNT);
        expectRows(1, 0);
    }

    /** The power failure also interrupts the marker's write for the last flush, which the log therefore still has. */
    @Test
    void tornSlotLeavesThePreviousEnd() throws IOException {
        Path marker = directory.resolve("state/manifest.tail");
        byte[] previousBytes;
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, ROW_COUNT);
            previousBytes = Files.readAllBytes(marker);
            driver.loadRows(1, ROW_COUNT);
        }
        byte[] bytes = Files.readAllBytes(marker);
        int pageOffset = Arrays.mismatch(previousBytes, bytes) / PAGE_BYTES * PAGE_BYTES;
        Arrays.fill(bytes, pageOffset, pageOffset + PAGE_BYTES, (byte) 0);
        Files.write(marker, bytes);

        tearLastPage(Tear.ZEROED_PAGE);

        expectRows(0, ROW_COUNT);
        expectRows(1, 0);
    }

    @Test
    void onlyTheLastPageOfALongManifestIsRestored() throws IOException {
        int rowCount = 0;
        try (StoreDriver driver = openStore()) {
            while (Files.size(findManifest()) < 2 * PAGE_BYTES) {
                driver.loadRows(0, ++rowCount);
            }
        }
        Path manifest = findManifest();
        byte[] bytes = Files.readAllBytes(manifest);

        Files.write(manifest, Arrays.copyOf(bytes, PAGE_BYTES));
        assertThatThrownBy(() -> openStore().close())
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("has lost synced records");

        Files.write(manifest, bytes);
        tearLastPage(Tear.ZEROED_PAGE);
        expectRows(0, rowCount);
    }

    /** A reopening stands for the new manifest that RocksDB begins when the old one has grown. The marker still names the old one. */
    @Test
    void appendToANewManifestBeforeItsMarkerLosesNoRow() throws IOException {
        try (StoreDriver driver = openStore()) {
            driver.loadRows(0, ROW_COUNT);
        }
        Path marker = directory.resolve("state/manifest.tail");
        byte[] previousBytes = Files.readAllBytes(marker);
        openStore().close();
        Files.write(marker, previousBytes);

        tearLastPage(Tear.ZEROED_PAGE);

        Throwable failure = catchThrowable(() -> expectRows(0, ROW_COUNT));
        if (failure != null) {
            assertThat(failure)
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            e -> assertThat(e.isCorruption()).isTrue());
        }
        KnownBugs.expectFailure("torn-2", () -> assertThat(failure).isNull());
    }

    private void tearLastPage(Tear tear) throws IOException {
        Path manifest = findManifest();
        byte[] synced = Files.readAllBytes(manifest);
        byte[] torn = new byte[synced.length + APPEND_BYTES];
        if (tear != Tear.ZEROED_PAGE) {
            new Random(1).nextBytes(torn);
            // A short length keeps the append from looking like an incomplete record, which RocksDB ignores.
            torn[synced.length + 4] = 20;
            torn[synced.length + 5] = 0;
        }
        int intactBytes = tear == Tear.RANDOM_APPEND ? synced.length : synced.length / PAGE_BYTES * PAGE_BYTES;
        System.arraycopy(synced, 0, torn, 0, intactBytes);
        Files.write(manifest, torn);
    }

    private void expectRows(int storageId, int expectedCount) {
        try (StoreDriver driver = openStore()) {
            assertThat(driver.countRows(StoreDriver.createRange(storageId, 0, ROW_COUNT)))
                    .isEqualTo(expectedCount);
        }
    }

    private Path findManifest() throws IOException {
        return directory.resolve(
                "state/" + Files.readString(directory.resolve("state/CURRENT")).strip());
    }

    private StoreDriver openStore() {
        return new StoreDriver(directory, SmallStores::open);
    }
}
