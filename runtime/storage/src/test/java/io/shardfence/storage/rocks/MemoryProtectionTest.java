package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/** Flips real bits of a running store. Every flip must stop the store, and none may hide a row or reach the disk. */
class MemoryProtectionTest {
    @TempDir
    private Path directory;

    private final byte[] userKey = new byte[24];

    MemoryProtectionTest() {
        new SecureRandom().nextBytes(userKey);
        // The flip raises the key. RocksDB checks only the entry at which a lookup ends, and skips lower ones.
        userKey[userKey.length - 1] &= ~1;
    }

    @Test
    void keyThatChangesBeforeItsBatchIsWrittenStopsTheStore() {
        try (StoreDriver driver = openStore()) {
            byte[] key = StoreDriver.createKey(1, 1);
            driver.store.put(key, new byte[1]);
            key[key.length - 1] ^= 1;

            assertThatThrownBy(driver::flush).hasStackTraceContaining("changed in memory");
        }
        try (StoreDriver driver = openStore()) {
            assertThat(driver.countRows(StoreDriver.createRange(1, 0, 2))).isZero();
        }
    }

    @Test
    void keyThatChangesInTheMemtableIsNotFlushed() throws IOException, RocksDBException {
        try (StoreDriver driver = openStore()) {
            driver.store.getDatabase().rocks.put(driver.store.getDatabase().writeOptions, createKey(), new byte[1]);
            flipNativeCopiesOfKey();

            assertThatThrownBy(driver::flush).hasStackTraceContaining("Corrupted memtable entry");
            assertThat(driver.store.getDatabase().listTables()).isEmpty();
        }
    }

    @Test
    void keyThatChangesInACachedBlockIsNotReportedAsMissing() throws IOException {
        try (StoreDriver driver = openStore()) {
            // The key is neither the first nor the last of its file, whose bounds are in memory too.
            driver.putRow(StoreDriver.createPrefix(1), new byte[1]);
            driver.putRow(createKey(), new byte[1]);
            driver.putRow(StoreDriver.createPrefix(2), new byte[1]);
            driver.flush();
            driver.store.setCorruptionListener(range -> fail("the file is intact, but " + range + " is reported"));
            assertThat(driver.readValue(createKey())).hasSize(1);
            flipNativeCopiesOfKey();

            assertThatThrownBy(() -> driver.readValue(createKey())).hasStackTraceContaining("Corrupted block entry");
        }
        try (StoreDriver driver = openStore()) {
            assertThat(driver.readValue(createKey())).hasSize(1);
        }
    }

    /** No test can flip a bit while RocksDB builds a file or its filter. */
    @Test
    void newFilesAndTheirFiltersAreVerified() throws IOException {
        openStore().close();
        try (Stream<Path> files = Files.list(directory.resolve("state"))) {
            Path options = files.filter(file -> file.getFileName().toString().startsWith("OPTIONS-"))
                    .findFirst()
                    .orElseThrow();

            assertThat(Files.readString(options))
                    .contains("paranoid_file_checks=true", "detect_filter_construct_corruption=true");
        }
    }

    private StoreDriver openStore() {
        return new StoreDriver(directory, SmallStores::openWithoutReclamation);
    }

    private byte[] createKey() {
        byte[] prefix = StoreDriver.createPrefix(1);
        return ByteBuffer.allocate(prefix.length + userKey.length)
                .put(prefix)
                .put(userKey)
                .array();
    }

    /** Searches this process's own malloc arenas. The Java heap is left out, because its objects move. */
    private void flipNativeCopiesOfKey() throws IOException {
        String pattern = new String(userKey, StandardCharsets.ISO_8859_1);
        int flipCount = 0;
        try (RandomAccessFile memory = new RandomAccessFile("/proc/self/mem", "rw")) {
            for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
                String[] fields = mapping.split("[- ]", 3);
                long start = Long.parseUnsignedLong(fields[0], 16);
                long length = Long.parseUnsignedLong(fields[1], 16) - start;
                if (fields[2].startsWith("rw-p") && start >= 1L << 40 && length <= 64 << 20) {
                    String bytes = readMemory(memory, start, (int) length);
                    for (int index = bytes.indexOf(pattern); index >= 0; index = bytes.indexOf(pattern, index + 1)) {
                        long address = start + index + userKey.length - 1;
                        if (readMemory(memory, start + index, userKey.length).equals(pattern)) {
                            memory.seek(address);
                            memory.write(userKey[userKey.length - 1] ^ 1);
                            flipCount++;
                        }
                    }
                }
            }
        }
        assertThat(flipCount).isPositive();
    }

    /** Returns nothing if the range has been unmapped since it was listed. */
    private static String readMemory(RandomAccessFile memory, long start, int length) {
        byte[] bytes = new byte[length];
        try {
            memory.seek(start);
            memory.readFully(bytes);
        } catch (IOException e) {
            return "";
        }
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
