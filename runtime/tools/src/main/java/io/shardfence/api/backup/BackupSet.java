package io.shardfence.api.backup;

import io.shardfence.routing.SnapshotSink.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The verified snapshots of every shard from one stop, in order of shard. */
public final class BackupSet {
    private static final int MAX_REPORTED_PROBLEMS = 20;

    private final List<SnapshotInfo> snapshots;

    private BackupSet(List<SnapshotInfo> snapshots) {
        this.snapshots = snapshots;
    }

    public static BackupSet verifyDirectory(Path directory) throws IOException, InterruptedException {
        return verifyDirectory(directory, null);
    }

    /**
     * Reads every snapshot in {@code directory}, whatever its name. Other files are ignored.
     *
     * @param stopId the stop under which every snapshot must have been taken, or null to infer it
     * @throws io.shardfence.api.admin.AdminException {@code rejected}, naming each shard that is missing, truncated,
     *     corrupt or from another backup
     */
    public static BackupSet verifyDirectory(Path directory, @Nullable String stopId)
            throws IOException, InterruptedException {
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException(directory + " is not a directory");
        }
        Queue<String> corruptions = new ConcurrentLinkedQueue<>();
        List<SnapshotInfo> snapshots =
                ParallelTasks.runTasks(listSnapshotFiles(directory), path -> readSnapshot(path, corruptions)).stream()
                        .flatMap(Optional::stream)
                        .sorted(Comparator.comparingInt((SnapshotInfo snapshot) ->
                                        snapshot.header().shard())
                                .thenComparing(SnapshotInfo::path))
                        .toList();
        List<String> problems = new ArrayList<>(corruptions.stream().sorted().toList());
        problems.addAll(BackupChecks.findProblems(snapshots, stopId));
        if (!problems.isEmpty()) {
            int omittedCount = Math.max(0, problems.size() - MAX_REPORTED_PROBLEMS);
            throw Failures.createRejected(directory + " is not a valid backup: "
                    + String.join("; ", problems.subList(0, problems.size() - omittedCount))
                    + (omittedCount > 0 ? "; and " + omittedCount + " more problems" : ""));
        }
        return new BackupSet(snapshots);
    }

    public List<SnapshotInfo> getSnapshots() {
        return snapshots;
    }

    /** Returns the earliest header, whose time is the backup's. All snapshots share its cluster id, map version and chunk count. */
    public Header getFirstHeader() {
        return snapshots.stream()
                .map(SnapshotInfo::header)
                .min(Comparator.comparingLong(Header::timeUs))
                .orElseThrow();
    }

    /** Returns the shards whose rows {@link Backup} has downloaded without the confirmation of a second replica, ascending. */
    public List<Integer> listUnconfirmedShards() {
        return snapshots.stream()
                .map(snapshot -> snapshot.header().shard())
                .filter(shard -> Files.exists(getUnconfirmedMarker(Path.of(getLocation()), shard)))
                .toList();
    }

    public long getRowCount() {
        return snapshots.stream().mapToLong(SnapshotInfo::rowCount).sum();
    }

    public long getByteCount() {
        return snapshots.stream().mapToLong(SnapshotInfo::byteCount).sum();
    }

    public String getLocation() {
        return String.valueOf(snapshots.get(0).path().toAbsolutePath().getParent());
    }

    /** Returns a name for the contents, which a copy of the files shares. */
    public String getDigest() {
        byte[] clusterId = getFirstHeader().clusterId().getBytes(StandardCharsets.UTF_8);
        ByteBuffer bytes = ByteBuffer.allocate(clusterId.length + snapshots.size() * (Long.BYTES + Integer.BYTES));
        bytes.put(clusterId);
        snapshots.forEach(snapshot -> bytes.putLong(snapshot.header().timeUs()).putInt(snapshot.checksum()));
        return UUID.nameUUIDFromBytes(bytes.array()).toString();
    }

    /** It is an empty file of its own, because the confirmation is known only once the snapshot is complete. */
    static Path getUnconfirmedMarker(Path directory, int shard) {
        return directory.resolve("shard-" + shard + ".unconfirmed");
    }

    static List<Path> listSnapshotFiles(Path directory) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, SnapshotReader::isSnapshot)) {
            entries.forEach(paths::add);
        }
        return paths;
    }

    private static Optional<SnapshotInfo> readSnapshot(Path path, Queue<String> corruptions)
            throws IOException, InterruptedException {
        try {
            return Optional.of(SnapshotReader.readSnapshot(path, (key, value) -> {}));
        } catch (CorruptSnapshotException e) {
            corruptions.add(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }
}
