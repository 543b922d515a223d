package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.Histories;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupSummary;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PendingBackup;
import io.shardfence.protocol.wire.PruneSpec;
import io.shardfence.protocol.wire.PruneSummary;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The backups of a repository, finished and pending. See journal/decisions/backup-repository.md for the order of the steps. */
public final class Catalog {
    static final String MANIFEST_DIRECTORY = "backups";

    private static final String PENDING_DIRECTORY = "pending";
    private static final String DATA_DIRECTORY = "data";
    private static final String CUT_FILE = "/cut";
    private static final String ASSEMBLED_FILE = "/assembled";
    /** The sequence number orders backups, because a clock may be wrong. */
    private static final Pattern ID = Pattern.compile("\\d{8}-\\d{8}T\\d{6}Z-[0-9a-f]{8}");

    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    final Repository repository;
    /** The owner of a discarded backup can write its record again, so a new id must be above these too. */
    private final Set<String> discardedIds = ConcurrentHashMap.newKeySet();

    /** The contents of {@code data}, {@code pending}, {@code backups}, {@code histories} and {@code restores}, ascending. */
    record Listing(
            List<String> dataIds,
            List<String> pendingIds,
            List<String> backupIds,
            List<String> historyStartIds,
            List<RestorePin> pins) {
        /** Returns this listing without the finished backups above {@code maxBackupId}, as if they had not been published yet. */
        Listing excludeBackupsAfter(String maxBackupId) {
            return new Listing(
                    dataIds,
                    pendingIds,
                    backupIds.stream()
                            .filter(id -> id.compareTo(maxBackupId) <= 0)
                            .toList(),
                    historyStartIds,
                    pins);
        }
    }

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
    public static String getBackupId(BlobReference layer) {
        return checkId(layer.getFile().split("/", -1)[1]);
    }

    public static BackupSummary summarizeBackup(BackupManifest manifest) {
        BackupSummary.Builder summary = BackupSummary.newBuilder()
                .setBackup(manifest.getBackupId())
                .setTimeUs(manifest.getTimeUs())
                .setMapVersion(manifest.getMapVersion())
                .setIncremental(manifest.getLayersCount() > 1)
                .setLayerCount(manifest.getLayersCount())
                .setNeedsMerge(MergePolicy.needsMerge(manifest))
                .setUploadedRowCount(manifest.getUploadedRowCount())
                .setAddedByteCount(manifest.getAddedByteCount())
                .setTotalByteCount(manifest.getTotalByteCount())
                .setHasEmptyLayer(manifest.getLayersList().stream().anyMatch(Layers::isEmpty))
                .addAllUnconfirmedShards(manifest.getUnconfirmedShardsList());
        return (manifest.getHistoryId() == 0
                        ? summary
                        : summary.setHistoryId(Histories.formatId(manifest.getHistoryId())))
                .build();
    }

    /** See {@link Repositories#findDefect}. */
    public static Optional<String> findDefect(BackupManifest manifest) {
        return Repositories.findDefect(summarizeBackup(manifest));
    }

    /** Returns when the backup began, to the second. It needs no intact manifest. */
    static Instant getBeginTime(String backupId) {
        return TIME_FORMAT.parse(checkId(backupId).split("-", -1)[1], Instant::from);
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

    /**
     * Returns the newest backup, for a restore or an export that names none. Throws {@code rejected}, with the choices, if the
     * repository has several histories, because the newest backup may then lack the rows of another. Empty if there is no backup.
     */
    public Optional<String> selectDefaultBackupId() throws IOException {
        List<String> newestIds = BackupHistories.groupBackups(listContents()).stream()
                .map(ids -> ids.get(ids.size() - 1))
                .toList();
        if (newestIds.size() <= 1) {
            for (String id : newestIds) {
                requireNoDefect(readManifest(id));
            }
            return newestIds.stream().findFirst();
        }
        List<String> choices = new ArrayList<>();
        for (String id : newestIds) {
            choices.add("--backup " + id + " (" + describeBackup(id) + ")");
        }
        throw Failures.createRejected(
                "the newest backup may lack rows of earlier ones, because the cluster was recreated, restored or rolled back in between; choose the last backup of one history: "
                        + String.join(", or ", choices));
    }

    /** For a backup that the user has not named. Throws {@code rejected} if it may lack rows. */
    static void requireNoDefect(BackupManifest manifest) {
        findDefect(manifest).ifPresent(defect -> {
            throw Failures.createRejected(
                    defect + ". Choose this backup or another with --backup; `shardfence backup list` shows them");
        });
    }

    private String describeBackup(String backupId) throws IOException {
        try {
            BackupManifest manifest = readManifest(backupId);
            return "taken " + Instant.ofEpochSecond(manifest.getTimeUs() / 1_000_000) + ", "
                    + manifest.getTotalByteCount() + " bytes of files";
        } catch (AdminException e) {
            return e.getOutcome().getReason();
        }
    }

    /** As {@link #readManifest}, but it also finds the copy in a {@link RestorePin}. */
    public BackupManifest readManifestForRestore(@Nullable String backupId) throws IOException {
        try {
            return readManifest(backupId);
        } catch (AdminException e) {
            for (RestorePin pin : listPins()) {
                Optional<BackupManifest> copy =
                        pin.backupId().equals(backupId) ? pin.findManifest(repository) : Optional.empty();
                if (copy.isPresent()) {
                    return copy.get();
                }
            }
            throw e;
        }
    }

    public Optional<BackupManifest> findManifest(String backupId) throws IOException {
        return findManifestFile(MANIFEST_DIRECTORY + "/" + checkId(backupId));
    }

    /** Returns why the manifest of {@code backupId} cannot be decoded. Empty if it can, or does not exist. */
    Optional<String> findManifestDamage(String backupId) throws IOException {
        try {
            findManifest(backupId);
            return Optional.empty();
        } catch (AdminException e) {
            return Optional.of(e.getOutcome().getReason());
        }
    }

    Optional<BackupManifest> findManifestFile(String file) throws IOException {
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
        int lastSequence = Stream.concat(listPendingAndFinishedIds(), discardedIds.stream())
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

    /**
     * Fails if any backup has a higher id. Called after the cut of {@code backupId}, it proves that every backup with a higher
     * id cuts later, which a prune and the choice of the newest backup assume.
     */
    public void requireHighestId(String backupId) throws IOException {
        Optional<String> higherId = listPendingAndFinishedIds()
                .filter(id -> id.compareTo(backupId) > 0)
                .findFirst();
        if (higherId.isPresent()) {
            throw Failures.createRetryable("another `shardfence backup` began backup " + higherId.get()
                    + " before the cut of backup " + backupId + " was recorded");
        }
    }

    private Stream<String> listPendingAndFinishedIds() throws IOException {
        return Stream.concat(listPendingIds().stream(), listBackupIds().stream());
    }

    public List<RestorePin> listPins() throws IOException {
        return RestorePin.parseNames(
                repository.store.listDirectories(List.of(RestorePin.DIRECTORY)).get(0));
    }

    public List<String> listPendingIds() throws IOException {
        return listIds(PENDING_DIRECTORY);
    }

    /** Returns the record with which the backup began, or below cluster version 9 any later one. All of them name the layers of its base. */
    public Optional<PendingBackup> findPending(String backupId) throws IOException {
        return repository.findRecord(PENDING_DIRECTORY + "/" + checkId(backupId), PendingBackup.parser());
    }

    /** Protects the backup's layers from a prune, provided that the manifest of its base still exists afterwards. */
    public void writePending(PendingBackup pending) throws IOException {
        repository.writeAndReadBackRecord(
                PENDING_DIRECTORY + "/" + pending.getManifest().getBackupId(), pending);
    }

    /** Adds the record of a backup that has its cuts, or also its manifest. Each has a name of its own, and the first writer's stays. */
    void advancePending(PendingBackup pending) throws IOException {
        repository.createRecordIfAbsent(
                getDataDirectory(pending.getManifest().getBackupId())
                        + (pending.hasAssembled() ? ASSEMBLED_FILE : CUT_FILE),
                pending);
    }

    /** As {@link #findPending}, but returns the most advanced record. */
    Optional<PendingBackup> findLatestPending(String backupId) throws IOException {
        Optional<PendingBackup> pending = findPending(backupId);
        if (pending.isEmpty()) {
            return pending;
        }
        Optional<PendingBackup> assembled =
                repository.findRecord(getDataDirectory(backupId) + ASSEMBLED_FILE, PendingBackup.parser());
        if (assembled.isPresent() || pending.get().hasAssembled()) {
            return assembled.or(() -> pending);
        }
        return repository
                .findRecord(getDataDirectory(backupId) + CUT_FILE, PendingBackup.parser())
                .or(() -> pending);
    }

    /** Returns what {@code shard} has uploaded, once that is complete. An empty result proves nothing. */
    public Optional<PartSummary> findPart(String backupId, int shard) throws IOException {
        return repository.findAvailableRecord(getSummaryFile(backupId, shard), PartSummary.parser());
    }

    /** Returns the summaries of the uploads of one group of shards, all of which must be complete, after checking their files. */
    List<PartSummary> readGroup(String backupId, int group, int shardCount) throws IOException, InterruptedException {
        int firstShard = group * Repositories.GROUP_SHARD_COUNT;
        PartSummary[] parts = new PartSummary[Math.min(Repositories.GROUP_SHARD_COUNT, shardCount - firstShard)];
        ParallelTasks.runTasks(IntStream.range(0, parts.length).boxed().toList(), index -> {
            String file = getSummaryFile(backupId, firstShard + index);
            parts[index] = repository
                    .findRecord(file, PartSummary.parser())
                    .orElseThrow(() -> Repository.createDamage(file, "is missing"));
            return index;
        });
        FileCheck.checkParts(repository, List.of(parts));
        return List.of(parts);
    }

    /** Writes the backup's layer, and checks all the files that it needs. Every shard must have uploaded its part. */
    public BackupManifest createManifest(PendingBackup pending) throws IOException, InterruptedException {
        List<PartSummary> parts = new ArrayList<>();
        for (int group = 0; group < Repositories.countGroups(pending.getCutsCount()); group++) {
            parts.addAll(readGroup(pending.getManifest().getBackupId(), group, pending.getCutsCount()));
        }
        BackupManifest manifest = createManifest(pending, parts);
        FileCheck.checkLayers(repository, manifest.getLayersList().subList(1, manifest.getLayersCount()));
        return manifest;
    }

    /** As {@link #createManifest(PendingBackup)}, but checks no file. */
    BackupManifest createManifest(PendingBackup pending, List<PartSummary> uploadedParts) throws IOException {
        String id = pending.getManifest().getBackupId();
        PartSummary[] parts = pending.getCutsList().stream()
                // The shard's own indexes may predate a split.
                .map(cut -> uploadedParts.get(cut.getShard()).toBuilder()
                        .clearCut()
                        .clearChunks()
                        .addAllChunks(cut.getChunksList())
                        .build())
                .toArray(PartSummary[]::new);
        Layers.requireCoverage(
                getDataDirectory(id) + "/layer",
                List.of(parts),
                pending.getManifest().getChunkCount());
        BlobReference layer = repository.writeAndReadBackRecord(
                FileBuffer.createUniqueName(getDataDirectory(id) + "/layer"),
                BackupLayer.newBuilder().addAllParts(List.of(parts)).build());
        long byteCount = Layers.sumBytes(layer, List.of(parts));
        BackupManifest.Builder manifest = pending.getManifest().toBuilder()
                .clearLayers()
                .addLayers(layer)
                .clearLayerByteCounts()
                .addLayerByteCounts(byteCount)
                .setAddedByteCount(byteCount)
                .setUploadedRowCount(
                        Stream.of(parts).mapToLong(PartSummary::getRowCount).sum());
        if (Stream.of(parts).anyMatch(PartSummary::getIncremental)) {
            manifest.addAllLayers(Layers.refineLayers(repository, pending.getManifest()))
                    .addAllLayerByteCounts(pending.getManifest().getLayerByteCountsList())
                    .setTotalByteCount(manifest.getTotalByteCount() + byteCount);
        } else {
            manifest.setTotalByteCount(byteCount);
        }
        UnconfirmedRows.recordRows(manifest, List.of(parts));
        return manifest.build();
    }

    /** Makes the backup visible. It can be repeated. */
    public void publishBackup(BackupManifest manifest) throws IOException, InterruptedException {
        String id = manifest.getBackupId();
        repository.writeAndReadBackRecord(MANIFEST_DIRECTORY + "/" + id, manifest);
        if (!listPendingIds().contains(id)) {
            // Another process has finished or discarded the backup, so a prune may have deleted its files.
            try {
                FileCheck.checkLayers(repository, manifest.getLayersList());
            } catch (AdminException e) {
                deleteManifest(id);
                throw e;
            }
        }
    }

    /** Returns the record of a pending backup that has its cuts and no manifest. A damaged record or manifest counts as none. */
    Optional<PendingBackup> findUnpublished(String backupId) throws IOException {
        try {
            Optional<PendingBackup> pending = findLatestPending(backupId).filter(found -> found.getCutsCount() > 0);
            return pending.isPresent() && findManifest(backupId).isEmpty() ? pending : Optional.empty();
        } catch (AdminException e) {
            return Optional.empty();
        }
    }

    /** Deletes the record of a backup that is not to be published, and leaves its files to a prune. */
    void retirePending(String backupId) throws IOException {
        discardedIds.add(checkId(backupId));
        deletePending(backupId);
    }

    public void deletePending(String backupId) throws IOException {
        repository.store.deleteFile(PENDING_DIRECTORY + "/" + checkId(backupId));
    }

    /** Deletes a pending backup that no process will publish, and those of its files that no other backup needs. */
    public void discardPending(String backupId) throws IOException {
        discardedIds.add(checkId(backupId));
        new Pruner(repository, this).deleteDataIfUnneeded(backupId);
        deletePending(backupId);
    }

    /** Plans and executes a prune that keeps the newest {@code keepCount} backups of each history. See {@link Pruner#planPrune}. */
    PruneSummary pruneBackups(int keepCount, List<String> forcedIds) throws IOException, InterruptedException {
        Pruner pruner = new Pruner(repository, this);
        return pruner.executePlan(pruner.planPrune(PruneSpec.newBuilder()
                .setKeep(keepCount)
                .addAllDelete(forcedIds)
                .build()));
    }

    void deleteManifest(String backupId) throws IOException {
        repository.store.deleteFile(MANIFEST_DIRECTORY + "/" + checkId(backupId));
    }

    void deleteData(String backupId) throws IOException {
        repository.store.deleteDirectory(getDataDirectory(backupId));
    }

    Listing listContents() throws IOException {
        // A backup is pending before it has data, and has a manifest before it ceases to be pending. Hence this order.
        // The start of a history precedes its manifests, and a pin counts only if it precedes its manifest's deletion.
        List<List<String>> listings = repository.store.listDirectories(List.of(
                DATA_DIRECTORY,
                PENDING_DIRECTORY,
                MANIFEST_DIRECTORY,
                BackupHistories.DIRECTORY,
                RestorePin.DIRECTORY));
        return new Listing(
                selectIds(listings.get(0)),
                selectIds(listings.get(1)),
                selectIds(listings.get(2)),
                selectIds(listings.get(3)),
                RestorePin.parseNames(listings.get(4)));
    }

    private List<String> listIds(String directory) throws IOException {
        return selectIds(repository.store.listDirectories(List.of(directory)).get(0));
    }

    private static List<String> selectIds(List<String> names) {
        return names.stream().filter(Catalog::isId).toList();
    }

    static boolean isId(String name) {
        return ID.matcher(name).matches();
    }

    static String checkId(String backupId) {
        if (!isId(backupId)) {
            throw new IllegalArgumentException(
                    "'" + backupId + "' is not a backup id; `shardfence backup list` shows them");
        }
        return backupId;
    }
}
