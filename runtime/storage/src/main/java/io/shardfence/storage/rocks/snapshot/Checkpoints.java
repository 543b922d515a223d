package io.shardfence.storage.rocks.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.storage.rocks.database.StoreThreads;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RocksDB checkpoints that keep hard links only to the table files of one range. The process that creates one reads only its {@link CheckpointFiles},
 * and deletes it if the files that compaction has replaced take too much space. No error here stops the store. See
 * journal/decisions/resumed-rebuilds.md.
 */
public final class Checkpoints {
    /** In units of {@code Reclaimer.ROUND_INTERVAL_MS}. */
    public static final int INTERVAL_MULTIPLIER = 2;

    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

    /** Written last and deleted first. See runtime/storage/README.md. */
    private static final String DESCRIPTION_FILE = "DESCRIPTION";

    private static final String FORMAT_VERSION = "1";
    private static final HexFormat HEX = HexFormat.of();

    private final RocksSnapshot.Context context;
    private final Path root;
    private final Map<Path, CheckpointRowSource> recoveredSources = new ConcurrentHashMap<>();

    /** Only the checkpointer thread uses it. */
    private final Set<Path> directories = new HashSet<>();

    public Checkpoints(RocksSnapshot.Context context) {
        this.context = context;
        root = context.database().directory.resolve("checkpoints");
    }

    public Path chooseDirectory() {
        return root.resolve(UUID.randomUUID().toString());
    }

    /** Runs on the writer thread, with empty memtables. */
    public void createCheckpoint(Path directory, KeyRange range, ByteString label) {
        linkCheckpoint(directory, range);
        runAfterLinking(() -> completeCheckpoint(directory, range, label));
    }

    /** As {@link #createCheckpoint}, but beside the store, which never deletes it. It returns once the files are durable. */
    public void createArchive(KeyRange range, Path relativePath) {
        Path directory = context.database().directory.resolveSibling(relativePath);
        if (!Files.exists(directory)) {
            runOrLog("create", directory, () -> {
                new CheckpointBuilder(context.database()).writeCheckpoint(directory, range);
                LOG.info("the discarded rows stay in {}", directory);
            });
        }
    }

    /** Must follow the submission of {@link #createCheckpoint}, whose end it awaits. */
    public CheckpointFiles openFiles(Path directory, KeyRange range) {
        CheckpointFiles files = new CheckpointFiles(context, directory, range);
        context.threads().writer.submit(() -> runAfterLinking(files::loadLayout));
        return files;
    }

    /** Any thread may call it. It passes through the threads of the creation, so that it follows that. */
    public void scheduleDeletion(Path directory) {
        context.threads().writer.submit(() -> runAfterLinking(() -> deleteCheckpoint(directory)));
    }

    /** The checkpointer thread may wait for free space, which the store cannot make until the links exist. */
    void linkCheckpoint(Path directory, KeyRange range) {
        runOrLog("create", directory, () -> {
            CheckpointBuilder builder = new CheckpointBuilder(context.database());
            context.threads()
                    .linker
                    .submit(() -> runOrLog("create", directory, () -> builder.writeCheckpoint(directory, range)));
        });
    }

    /** Completes a checkpoint that {@link #linkCheckpoint} has begun, after {@code edit} has changed its database. {@code onEnd} always follows. */
    void completeEditedCheckpoint(
            Path directory, KeyRange range, ByteString label, StoreThreads.Task edit, Runnable onEnd) {
        runAfterLinking(() -> {
            runOrLog("edit", directory, () -> {
                edit.run();
                completeCheckpoint(directory, range, label);
            });
            if (!directories.contains(directory)) {
                deleteCheckpoint(directory);
            }
            onEnd.run();
        });
    }

    private void runAfterLinking(StoreThreads.Task task) {
        context.threads().linker.submit(() -> context.threads().checkpointer.submit(task));
    }

    /** Must precede the first {@link #createCheckpoint}. */
    public Map<ByteString, StoreSnapshot> recoverCheckpoints() {
        Map<ByteString, StoreSnapshot> snapshots = new HashMap<>();
        for (File entry : listFiles(root)) {
            Path directory = entry.toPath();
            try {
                recoverCheckpoint(directory, snapshots);
            } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
                LOG.info("deleting the incomplete checkpoint {}: {}", directory, e.toString());
                scheduleDeletion(directory);
            }
        }
        return snapshots;
    }

    /** Runs on the checkpointer thread. The checkpoints may take a third of the space beyond the margin. */
    public void limitSpace(DiskUsage usage) {
        long[] remainingBytes = {(usage.freeBytes() - usage.getMarginBytes()) / 2};
        for (Path directory : List.copyOf(directories)) {
            runOrLog("measure", directory, () -> remainingBytes[0] -= sumExclusiveBytes(directory));
            if (remainingBytes[0] < 0) {
                LOG.info(
                        "deleting the checkpoint {}, because only {} MiB are free", directory, usage.freeBytes() >> 20);
                deleteCheckpoint(directory);
            }
        }
    }

    /** The store's threads must have ended. The checkpoints stay on the disk. */
    public void closeDatabases() {
        recoveredSources.values().forEach(CheckpointRowSource::closeDatabase);
    }

    private void completeCheckpoint(Path directory, KeyRange range, ByteString label) {
        directories.add(directory);
        runOrLog("complete", directory, () -> {
            DurableFiles.replaceFile(directory.resolve(DESCRIPTION_FILE), encodeDescription(directory, range, label));
        });
    }

    private void recoverCheckpoint(Path directory, Map<ByteString, StoreSnapshot> snapshots) throws IOException {
        String description = Files.readString(directory.resolve(DESCRIPTION_FILE));
        List<String> fields = description.lines().toList();
        KeyRange range = new KeyRange(HEX.parseHex(fields.get(1)), HEX.parseHex(fields.get(2)));
        ByteString label = ByteString.copyFrom(HEX.parseHex(fields.get(3)));
        if (!description.equals(encodeDescription(directory, range, label)) || snapshots.containsKey(label)) {
            throw new IOException("its version or checksum is wrong, or another checkpoint has its label");
        }
        CheckpointRowSource source =
                new CheckpointRowSource(directory, context.database().checkpointOptions, context.threads());
        recoveredSources.put(directory, source);
        snapshots.put(
                label,
                new RocksSnapshot(context, range, source, () -> scheduleDeletion(directory))
                        .addFiles(openFiles(directory, range)));
        context.threads().checkpointer.submit(() -> directories.add(directory));
    }

    private void deleteCheckpoint(Path directory) {
        directories.remove(directory);
        CheckpointRowSource source = recoveredSources.get(directory);
        if (source != null) {
            source.markUnreadable();
        }
        runOrLog("delete", directory, () -> {
            Files.deleteIfExists(directory.resolve(DESCRIPTION_FILE));
            for (File file : listFiles(directory)) {
                Files.delete(file.toPath());
            }
            Files.deleteIfExists(directory);
        });
    }

    /** The checksum covers the manifest, because RocksDB would open a truncated one as an older state. */
    private static String encodeDescription(Path directory, KeyRange range, ByteString label) throws IOException {
        String text = Stream.of(range.start(), range.end(), label.toByteArray())
                .map(HEX::formatHex)
                .collect(Collectors.joining("\n", FORMAT_VERSION + "\n", "\n"));
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.US_ASCII));
        checksum.update(Files.readAllBytes(
                directory.resolve(Files.readString(directory.resolve("CURRENT")).strip())));
        return text + checksum.getValue() + "\n";
    }

    private static long sumExclusiveBytes(Path directory) throws IOException {
        long byteCount = 0;
        for (File file : listFiles(directory)) {
            byteCount += Files.getAttribute(file.toPath(), "unix:nlink").equals(1) ? file.length() : 0;
        }
        return byteCount;
    }

    private static List<File> listFiles(Path directory) {
        File[] files = directory.toFile().listFiles();
        return files == null ? List.of() : List.of(files);
    }

    private static void runOrLog(String action, Path directory, StoreThreads.Task task) {
        try {
            task.run();
        } catch (RocksDBException | IOException | UncheckedIOException e) {
            LOG.warn("cannot {} the checkpoint {}: {}", action, directory, e.toString());
        }
    }
}
