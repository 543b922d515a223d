package io.shardfence.storage.rocks.database;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDB;

/** A process loads RocksDB once, so each case has its own JVM. */
final class NativeLibraryTest {
    private static final int STORAGE_ID = 1;
    private static final int ROW_COUNT = 2_000;

    enum LoadOrder {
        STORE_FIRST,
        ROCKSJAVA_FIRST,
        /** A cleaner of the cache directory deletes the loaded file, and another process extracts it again. */
        CACHE_FILE_REPLACED
    }

    @ParameterizedTest
    @EnumSource
    void storeUsesOneCopyOfTheLibraryAndFindsEveryRow(LoadOrder order, @TempDir Path directory) throws Exception {
        Path log = directory.resolve("output.log");
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReadRows.class.getName(),
                        order.name(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        // The JVM resolves symbolic links, so the dynamic linker knows the library by another name than this one.
        Path cacheLink = Files.createSymbolicLink(
                directory.resolve("cache-link"), Files.createDirectory(directory.resolve("user-cache")));
        builder.environment().put("XDG_CACHE_HOME", cacheLink.toString());
        Process process = builder.start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(log)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static final class ReadRows {
        private ReadRows() {}

        public static void main(String[] arguments) throws IOException {
            LoadOrder order = LoadOrder.valueOf(arguments[0]);
            Path directory = Path.of(arguments[1]);
            if (order == LoadOrder.ROCKSJAVA_FIRST) {
                RocksDB.loadLibrary();
            } else if (order == LoadOrder.CACHE_FILE_REPLACED) {
                NativeLibrary.load(directory);
                Path library = Path.of(listMappedLibraries().get(0));
                Path copy = Files.copy(library, directory.resolve("library-copy"));
                Files.delete(library);
                Files.move(copy, library);
            }
            try (StoreDriver driver = new StoreDriver(directory.resolve("store"), SmallStores::open)) {
                driver.loadRows(STORAGE_ID, ROW_COUNT);
                driver.compactAllLevels();
                driver.ingestRows(STORAGE_ID, ROW_COUNT, 2 * ROW_COUNT);
                driver.flush();
                KeyRange range = StoreDriver.createRange(STORAGE_ID, 0, 2 * ROW_COUNT);
                assertThat(driver.countRows(range)).isEqualTo(2 * ROW_COUNT);
                for (int row = 0; row < 2 * ROW_COUNT; row++) {
                    assertThat(driver.readValue(StoreDriver.createKey(STORAGE_ID, row)))
                            .as("row %d", row)
                            .isEqualTo(StoreDriver.createValue(row));
                }
            }
            assertThat(listMappedLibraries()).hasSize(1);
        }

        private static List<String> listMappedLibraries() throws IOException {
            try (Stream<String> mappings = Files.lines(Path.of("/proc/self/maps"))) {
                return mappings.filter(mapping -> mapping.contains("librocksdbjni"))
                        .map(mapping -> mapping.substring(mapping.indexOf('/')))
                        .distinct()
                        .toList();
            }
        }
    }
}
