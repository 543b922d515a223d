package io.shardfence.api.backup;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.routing.SnapshotSink;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Downloads every shard's cut into one directory. */
public final class Backup implements Closeable {
    /** A small shard's time is round trips and handshakes, which only concurrency hides. */
    private static final int MAX_STREAM_COUNT = 64;
    /** Covers a stream's full window of pages with the largest rows. */
    private static final long HEAP_BYTES_PER_STREAM = 24 << 20;

    private final Path directory;
    private final DirectoryLock lock;

    private Backup(Path directory, DirectoryLock lock) {
        this.directory = directory;
        this.lock = lock;
    }

    /**
     * Creates {@code directory} if needed, and locks it until {@link #close}. Refuses one that another backup has locked,
     * or that holds snapshots, which may be the only good backup.
     */
    public static Backup prepareDirectory(Path directory) throws IOException {
        if (Files.exists(directory) && !Files.isDirectory(directory)) {
            throw new IllegalArgumentException(directory + " is not a directory");
        }
        DurableFiles.createDirectories(directory.toAbsolutePath());
        DirectoryLock lock = DirectoryLock.lockDirectory(directory);
        try {
            if (!BackupSet.listSnapshotFiles(directory).isEmpty()) {
                throw new IllegalArgumentException(
                        directory + " already holds snapshots; choose another directory, or delete them first");
            }
            return new Backup(directory, lock);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /**
     * Writes {@code shard-N.snapshot} for each shard, several at a time, and verifies the files. A failure deletes them,
     * so that the backup can be repeated in the same directory.
     *
     * @param clients share the shards, because one client's thread receives at most about 1 GB/s
     * @param status was read under the stop {@code stopId}, which lasted throughout the cut
     * @throws AdminException if a snapshot or the verification fails
     */
    public BackupSet writeSnapshots(List<ShardfenceClient> clients, BackupCut cut, StatusReply status, String stopId)
            throws IOException, InterruptedException {
        int streamCount = (int)
                Math.max(1, Math.min(MAX_STREAM_COUNT, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STREAM));
        Queue<Path> writtenFiles = new ConcurrentLinkedQueue<>();
        try {
            ParallelTasks.runTasks(cut.getShards(), streamCount, shard -> {
                ShardfenceClient client = clients.get(shard.getShard() % clients.size());
                Path path = directory.resolve("shard-" + shard.getShard() + SnapshotFormat.FILE_SUFFIX);
                SnapshotSink.Header header = BackupCut.createHeader(shard, status, stopId);
                // An interrupt can fail the download after its rename.
                writtenFiles.add(path);
                AtomicInteger node = new AtomicInteger();
                SnapshotDownload.downloadIntoExistingDirectory(
                        (sink, attempt) -> {
                            node.set(shard.getNodes((attempt - 1) % shard.getNodesCount()));
                            client.streamCut(node.get(), cut.createQuery(shard).build(), header, sink);
                        },
                        shard.getNodesCount(),
                        path,
                        () -> {});
                Path marker = BackupSet.getUnconfirmedMarker(directory, shard.getShard());
                if (cut.checkConfirmation(shard, node.get())) {
                    Files.deleteIfExists(marker);
                } else {
                    writtenFiles.add(marker);
                    Files.write(marker, new byte[0]);
                    DurableFiles.syncDirectory(directory);
                }
                cut.releaseShard(shard.getShard());
                return path;
            });
            return BackupSet.verifyDirectory(directory);
        } catch (IOException | InterruptedException | RuntimeException e) {
            for (Path path : writtenFiles) {
                Files.deleteIfExists(path);
            }
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
