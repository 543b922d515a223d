package io.shardfence.storage.rocks.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.rocks.DamagedStateReader;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestMarkerTest {
    private static final int ROW_COUNT = 500;
    private static final KeyRange INGESTED_RANGE = StoreDriver.createRange(1, 0, ROW_COUNT);

    @TempDir
    private Path directory;

    private Path manifest;
    private byte[] manifestBytes;
    private byte[] markerBeforeIngestion;
    private int ingestionOffset;
    private int flushOffset;

    /** The manifest ends with the records of an ingestion and of a flush. */
    @BeforeEach
    void writeStore() throws IOException {
        try (StoreDriver driver = openStore()) {
            manifest = directory.resolve("state/"
                    + Files.readString(directory.resolve("state/CURRENT")).strip());
            driver.loadRows(0, ROW_COUNT);
            driver.flush();
            ingestionOffset = (int) Files.size(manifest);
            markerBeforeIngestion = Files.readAllBytes(directory.resolve("state/manifest.tail"));
            driver.copyRows(StoreDriver.createRange(0, 0, ROW_COUNT), 1);
            assertThat(driver.countRows(INGESTED_RANGE)).isEqualTo(ROW_COUNT);
            flushOffset = (int) Files.size(manifest);
            driver.store.put(StoreDriver.createKey(2, 0), new byte[1]);
            driver.flush();
        }
        manifestBytes = Files.readAllBytes(manifest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostIngestionRecordIsRestored(boolean isZeroed) throws IOException {
        damageManifest(ingestionOffset, isZeroed);

        expectIngestedRowsAtTwoStarts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostIngestionRecordOfRelease070IsCorruptionAndDeletesNoTableFile(boolean isZeroed) throws IOException {
        writeMarkerOfRelease070();
        List<File> tables = StoreDriver.listTableFiles(directory);
        damageManifest(ingestionOffset, isZeroed);

        for (int startCount = 0; startCount < 2; startCount++) {
            assertThatThrownBy(() -> openStore().close())
                    .hasMessageContaining("has lost synced records")
                    .isInstanceOfSatisfying(
                            StorageException.class,
                            e -> assertThat(e.isCorruption()).isTrue());
        }

        assertThat(DamagedStateReader.isIntact(directory.resolve("state"))).isFalse();
        assertThat(StoreDriver.listTableFiles(directory)).containsExactlyInAnyOrderElementsOf(tables);
        Files.write(manifest, manifestBytes);
        assertThat(DamagedStateReader.isIntact(directory.resolve("state"))).isTrue();
        expectIngestedRowsAtTwoStarts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tornRecordAfterTheIngestionIsNoCorruption(boolean isZeroed) throws IOException {
        damageManifest(flushOffset, isZeroed);

        expectIngestedRowsAtTwoStarts();
    }

    @Test
    void damagedMarkerIsIgnored() throws IOException {
        Path marker = directory.resolve("state/manifest.tail");
        byte[] bytes = Files.readAllBytes(marker);
        // The indexes are in the synced length of each slot.
        bytes[Integer.BYTES + Long.BYTES + 6] ^= 1;
        bytes[bytes.length / 2 + Integer.BYTES + Long.BYTES + 6] ^= 1;
        Files.write(marker, bytes);

        expectIngestedRowsAtTwoStarts();
    }

    @Test
    void tornAppendAfterAFailedSaveUndoesNoRecord() throws IOException {
        Files.write(directory.resolve("state/manifest.tail"), markerBeforeIngestion);
        Path current = directory.resolve("state/CURRENT");
        byte[] currentBytes = Files.readAllBytes(current);
        // Any I/O error of the save will do.
        Files.delete(current);
        try (ManifestMarker marker = new ManifestMarker(directory.resolve("state"))) {
            marker.saveSyncedEnd();
        }
        Files.write(current, currentBytes);

        damageManifest(flushOffset, false);

        expectIngestedRowsAtTwoStarts();
    }

    private void writeMarkerOfRelease070() throws IOException {
        CRC32C tailChecksum = new CRC32C();
        tailChecksum.update(Arrays.copyOfRange(manifestBytes, Math.max(0, flushOffset - 4096), flushOffset));
        ByteBuffer marker = ByteBuffer.allocate(24)
                .putLong(Long.parseLong(manifest.toFile().getName().replace("MANIFEST-", "")))
                .putLong(flushOffset)
                .putInt((int) tailChecksum.getValue());
        CRC32C checksum = new CRC32C();
        checksum.update(marker.array(), 0, marker.position());
        Files.write(
                directory.resolve("state/manifest.synced"),
                marker.putInt((int) checksum.getValue()).array());
        Files.delete(directory.resolve("state/manifest.tail"));
    }

    /** Zeroes the manifest from the record at {@code recordOffset} on, or truncates it inside that record. */
    private void damageManifest(int recordOffset, boolean isZeroed) throws IOException {
        Files.write(
                manifest,
                isZeroed
                        ? Arrays.copyOf(Arrays.copyOf(manifestBytes, recordOffset), manifestBytes.length)
                        : Arrays.copyOf(manifestBytes, recordOffset + 20));
    }

    /** The second start has a new manifest beside the marker of the old one. */
    private void expectIngestedRowsAtTwoStarts() {
        for (int startCount = 0; startCount < 2; startCount++) {
            try (StoreDriver driver = openStore()) {
                assertThat(driver.countRows(INGESTED_RANGE)).isEqualTo(ROW_COUNT);
            }
        }
    }

    private StoreDriver openStore() {
        return new StoreDriver(directory, SmallStores::open);
    }
}
