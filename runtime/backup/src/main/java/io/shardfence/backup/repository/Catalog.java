package io.shardfence.backup.repository;

import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PendingBackup;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backups of a repository, finished and pending. See journal/backup-repository.md for the order of the steps. */
public final class Catalog {
    static final String MANIFEST_DIRECTORY = "backups";

    private static final String PENDING_DIRECTORY = "pending";
    private static final String DATA_DIRECTORY = "data";
    /** The sequence number orders backups, because a clock may be wrong. */
    private static final Pattern ID = Pattern.compile("\\d{8}-\\d{8}T\\d{6}Z-[0-9a-f]{8}");

    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final Repository repository;

    public Catalog(Repository repository) {
        this.repository = repository;
    }

    static String getDataDirectory(String backupId) {
        return DATA_DIRECTORY + "/" + checkId(backupId);
    }

    static String getShardDirectory(String backupId, int shard) {
        return getDataDirectory(backupId) + "/shard-" + shard;
    }

    static String getSummaryFile(String backupId, int shard) {
        return getShardDirectory(backupId, shard) + "/summary";
    }

    /** Returns the id of the backup that wrote {@code layer}. */
    static String getBackupId(BlobReference layer) {
        return checkId(layer.getFile().split("/", -1)[1]);
    }

    /** Returns the finished backups, oldest first. */
    public List<String> listBackupIds() throws IOException {
        return listIds(MANIFEST_DIRECTORY);
    }

    /** Reads the newest backup's manifest if {@code backupId} is null. */
    public BackupManifest readManifest(@Nullable String backupId) throws IOException {
        Optional<String> id = backupId != null
                ? Optional.of(backupId)
                : listBackupIds().stream().max(String::compareTo);
        return (id.isPresent() ? findManifest(id.get()) : Optional.<BackupManifest>empty())
                .orElseThrow(
                        () -> Failures.createRejected(repository.getAccess().getLocation() + " has no backup"
                                + (backupId == null ? "" : " " + backupId)));
    }

    public Optional<BackupManifest> findManifest(String backupId) throws IOException {
        String file = MANIFEST_DIRECTORY + "/" + checkId(backupId);
        Optional<BackupManifest> manifest = repository.findRecord(file, BackupManifest.parser());
        if (manifest.isPresent()
                && !manifest.get()
                        .getRepositoryId()
                        .equals(repository.getAccess().getRepositoryId())) {
            throw Repository.createDamage(file, "is from another repository");
        }
        return manifest;
    }

    public String createBackupId(long timeUs) throws IOException {
        int lastSequence = Stream.concat(listIds(PENDING_DIRECTORY).stream(), listBackupIds().stream())
                .mapToInt(id -> Integer.parseInt(id.substring(0, id.indexOf('-'))))
                .max()
                .orElse(0);
        return String.format(
                Locale.ROOT,
                "%08d-%s-%08x",
                lastSequence + 1,
                TIME_FORMAT.format(Instant.ofEpochMilli(timeUs / 1000)),
                ThreadLocalRandom.current().nextInt());
    }

    public List<PendingBackup> listPending() throws IOException {
        List<PendingBackup> pending = new ArrayList<>();
        for (String id : listIds(PENDING_DIRECTORY)) {
            repository
                    .findRecord(PENDING_DIRECTORY + "/" + id, PendingBackup.parser())
                    .ifPresent(pending::add);
        }
        return pending;
    }

    /** Protects the backup's layers from a prune, provided that the manifest of its base still exists afterwards. */
    public void writePending(PendingBackup pending) throws IOException {
        repository.writeRecord(PENDING_DIRECTORY + "/" + pending.getManifest().getBackupId(), pending);
    }

    /** Returns what {@code shard} has uploaded, once that is complete. */
    public Optional<PartSummary> findPart(String backupId, int shard) throws IOException {
        return repository.findRecord(getSummaryFile(backupId, shard), PartSummary.parser());
    }

    /** Makes the backup visible. Every shard must have uploaded its part. It can be repeated. */
    public BackupManifest publishBackup(PendingBackup pending) throws IOException, InterruptedException {
        String id = pending.getManifest().getBackupId();
        PartSummary[] parts = new PartSummary[pending.getCutsCount()];
        ParallelTasks.runTasks(
                pending.getCutsList(),
                cut -> parts[cut.getShard()] = findPart(id, cut.getShard())
                        .orElseThrow(() -> Repository.createDamage(getSummaryFile(id, cut.getShard()), "is missing"))
                        .toBuilder()
                        // The shard's own indexes may predate a split.
                        .clearChunks()
                        .addAllChunks(cut.getChunksList())
                        .build());
        BlobReference layer = repository.writeRecord(
                FileBuffer.createUniqueName(getDataDirectory(id) + "/layer"),
                BackupLayer.newBuilder().addAllParts(List.of(parts)).build());
        long byteCount = layer.getLength()
                + Stream.of(parts).mapToLong(PartSummary::getStoredByteCount).sum();
        BackupManifest.Builder manifest = pending.getManifest().toBuilder()
                .clearLayers()
                .addLayers(layer)
                .setAddedByteCount(byteCount)
                .setUploadedRowCount(
                        Stream.of(parts).mapToLong(PartSummary::getRowCount).sum());
        if (Stream.of(parts).anyMatch(PartSummary::getIncremental)) {
            manifest.addAllLayers(SplitLayers.refineLayers(repository, pending.getManifest()))
                    .setTotalByteCount(manifest.getTotalByteCount() + byteCount);
        } else {
            manifest.setTotalByteCount(byteCount);
        }
        FileCheck.checkLayers(repository, List.of(layer));
        repository.writeRecord(MANIFEST_DIRECTORY + "/" + id, manifest.build());
        return manifest.build();
    }

    public void deletePending(String backupId) throws IOException {
        repository.store.deleteFile(PENDING_DIRECTORY + "/" + checkId(backupId));
    }

    public void deleteData(String backupId) throws IOException {
        repository.store.deleteDirectory(getDataDirectory(backupId));
    }

    /**
     * Deletes all but the newest {@code keepCount} backups, and the files that nothing needs. It deletes nothing if a backup
     * to keep lacks a file. Returns the ids that it deleted.
     */
    public List<String> pruneBackups(int keepCount) throws IOException, InterruptedException {
        List<String> ids = listBackupIds();
        List<String> prunedIds = ids.subList(0, Math.max(0, ids.size() - keepCount));
        FileCheck.checkLayers(repository, listLayers(ids.subList(prunedIds.size(), ids.size())));
        for (String id : prunedIds) {
            repository.store.deleteFile(MANIFEST_DIRECTORY + "/" + id);
        }
        // A backup is pending before it has data, and has a manifest before it ceases to be pending. Hence this order.
        Set<String> unusedIds = new TreeSet<>(listIds(DATA_DIRECTORY));
        for (PendingBackup pending : listPending()) {
            unusedIds.remove(pending.getManifest().getBackupId());
            pending.getManifest().getLayersList().forEach(layer -> unusedIds.remove(getBackupId(layer)));
        }
        listLayers(listBackupIds()).forEach(layer -> unusedIds.remove(getBackupId(layer)));
        for (String id : unusedIds) {
            deleteData(id);
        }
        return prunedIds;
    }

    /** Fails if another prune has deleted one of the backups, because its successor may be too new to be listed. */
    private List<BlobReference> listLayers(List<String> backupIds) throws IOException {
        Set<BlobReference> layers = new LinkedHashSet<>();
        for (String id : backupIds) {
            layers.addAll(readManifest(id).getLayersList());
        }
        return List.copyOf(layers);
    }

    private List<String> listIds(String directory) throws IOException {
        return repository.store.listChildren(directory).stream()
                .filter(ID.asMatchPredicate())
                .toList();
    }

    private static String checkId(String backupId) {
        if (!ID.matcher(backupId).matches()) {
            throw new IllegalArgumentException(
                    "'" + backupId + "' is not a backup id; `shardfence backup list` shows them");
        }
        return backupId;
    }
}
