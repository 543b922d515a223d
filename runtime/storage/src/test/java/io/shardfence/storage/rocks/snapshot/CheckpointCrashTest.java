package io.shardfence.storage.rocks.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.rocks.StoreDriver;
import io.shardfence.storage.rocks.database.StartupLinks;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a process that ingests several files at once and takes checkpoints, while compactions replace their files. */
class CheckpointCrashTest {
    private static final int KILL_COUNT = Integer.getInteger("killCount", 4);
    private static final int FILE_COUNT = 4;
    private static final int FILE_ROW_COUNT = 50;
    private static final int ROW_COUNT = FILE_COUNT * FILE_ROW_COUNT;
    private static final int SOURCE_ID = 0;
    private static final int TARGET_ID = 1;
    private static final KeyRange RANGE = StoreDriver.createRange(TARGET_ID, 0, ROW_COUNT);
    private static final String PROGRESS_PREFIX = "ingested ";
    private static final int MAX_KILL_DELAY_NS = 60_000_000;

    @TempDir
    private Path directory;

    @Test
    void storeAndEachRecoveredCheckpointHoldOneWholeGeneration() throws Exception {
        Random random = new Random(1);
        for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
            int ingestedGeneration = runUntilKilled(1_000 * killIndex, random);

            try (StoreDriver driver = openStore(directory)) {
                Map<ByteString, StoreSnapshot> checkpoints = driver.store.recoverCheckpoints();
                driver.store.getDatabase().rocks.verifyChecksum();
                try (StoreSnapshot snapshot = driver.store.openSnapshot(RANGE)) {
                    assertThat(readGeneration(driver, snapshot)).isGreaterThanOrEqualTo(ingestedGeneration);
                }
                assertThat(checkpoints).isNotEmpty();
                checkpoints.forEach((label, checkpoint) -> {
                    assertThat(readGeneration(driver, checkpoint)).hasToString(label.toStringUtf8());
                    checkpoint.close();
                });
                driver.pollUntil(
                        () -> directory.resolve("state/checkpoints").toFile().list().length == 0);
            }
        }
    }

    /** Returns a generation whose ingestion the process has reported. */
    private int runUntilKilled(int firstGeneration, Random random) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Generations.class.getName(),
                        directory.toString(),
                        Integer.toString(firstGeneration))
                .redirectErrorStream(true)
                .start();
        int generation = firstGeneration + 2 + random.nextInt(10);
        try (BufferedReader output = process.inputReader(UTF_8)) {
            List<String> lines = new ArrayList<>();
            while (!lines.contains(PROGRESS_PREFIX + generation)) {
                String line = output.readLine();
                assertThat(line).as("the line after %s", lines).isNotNull();
                lines.add(line);
            }
            LockSupport.parkNanos(random.nextInt(MAX_KILL_DELAY_NS));
            return generation;
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Requires that {@code snapshot} has every row, and all of one generation. */
    private static int readGeneration(StoreDriver driver, StoreSnapshot snapshot) {
        StorePage page = driver.waitForResult(
                onPage -> snapshot.readPage(List.of(RANGE), Integer.MAX_VALUE, Integer.MAX_VALUE, onPage));
        assertThat(page.values()).hasSize(ROW_COUNT);
        int generation = ByteBuffer.wrap(page.values().get(0)).getInt();
        for (int row = 0; row < ROW_COUNT; row++) {
            assertThat(page.values().get(row)).isEqualTo(createValue(row, generation));
        }
        return generation;
    }

    private static byte[] createValue(int row, int generation) {
        return ByteBuffer.wrap(StoreDriver.createValue(row)).putInt(generation).array();
    }

    private static StoreDriver openStore(Path dataDirectory) {
        StartupLinks links = new StartupLinks(dataDirectory.resolve("state"));
        links.createLinks();
        StoreDriver driver = new StoreDriver(dataDirectory, SmallStores::open);
        links.deleteLinks();
        return driver;
    }

    /** Overwrites all rows with one generation after another, and keeps the last two checkpoints. */
    static final class Generations {
        private static final int MAX_GENERATION_COUNT = 999;

        private Generations() {}

        public static void main(String[] arguments) {
            int firstGeneration = Integer.parseInt(arguments[1]);
            try (StoreDriver driver = openStore(Path.of(arguments[0]))) {
                ArrayDeque<StoreSnapshot> checkpoints =
                        new ArrayDeque<>(driver.store.recoverCheckpoints().values());
                for (int index = 0; index < MAX_GENERATION_COUNT; index++) {
                    int generation = firstGeneration + index;
                    ingestGeneration(driver, generation);
                    System.out.println(PROGRESS_PREFIX + generation);
                    // The previous checkpoint is complete before an older one is deleted.
                    if (!checkpoints.isEmpty()) {
                        driver.waitForResult(checkpoints.getLast().getFiles()::listSplitKeys);
                    }
                    if (checkpoints.size() > 1) {
                        checkpoints.removeFirst().close();
                    }
                    checkpoints.add(driver.store.openCheckpoint(RANGE, ByteString.copyFromUtf8("" + generation)));
                    if (index % 2 == 0) {
                        driver.compactAllLevels();
                    }
                }
            }
        }

        private static void ingestGeneration(StoreDriver driver, int generation) {
            for (int row = 0; row < ROW_COUNT; row++) {
                driver.store.put(StoreDriver.createKey(SOURCE_ID, row), createValue(row, generation));
            }
            driver.store.commit();
            List<Long> tableIds = new ArrayList<>();
            for (int row = 0; row < ROW_COUNT; row += FILE_ROW_COUNT) {
                tableIds.add(
                        driver.transferRows(StoreDriver.createRange(SOURCE_ID, row, row + FILE_ROW_COUNT), TARGET_ID));
            }
            assertThat(driver.<Boolean>waitForResult(onEnd -> driver.store.ingestTables(tableIds, onEnd)))
                    .isTrue();
            tableIds.forEach(driver.store.getTableFiles()::delete);
            driver.store.commit();
        }
    }
}
