package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.MergeItem;
import io.shardfence.protocol.wire.MergePlan;
import io.shardfence.protocol.wire.MergeSummary;
import io.shardfence.protocol.wire.MergedLayer;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.PlanMerge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps of a merge job, which writes one layer with the effect of a backup's newest ones. Any server may repeat each step.
 *
 * <p>A merge changes no backup and pins none. A later backup uses its result only if that backup's base has the newest input layer, and
 * so no prune has deleted that layer's directory, in which the result lies. See layers.pml.
 */
public final class MergeSteps {
    private final Repository repository;
    private final Catalog catalog;

    public MergeSteps(Repository repository) {
        this.repository = repository;
        catalog = new Catalog(repository);
    }

    /** Returns a plan without its item count, or empty if no merge is due. */
    public Optional<MergePlan> planMerge(PlanMerge request) throws IOException {
        BackupManifest manifest = Layers.applyMerges(repository, catalog.readManifest(null));
        int idleCount = (int) manifest.getLayersList().stream()
                .takeWhile(layer -> Catalog.getBackupId(layer).compareTo(request.getBusyBackupId()) > 0)
                .count();
        int layerCount = request.getSpec().getAll()
                ? manifest.getLayersCount()
                : MergePolicy.selectLayerCount(manifest, idleCount);
        if (layerCount < 2) {
            return Optional.empty();
        }
        return Optional.of(MergePlan.newBuilder()
                .addAllLayers(manifest.getLayersList().subList(0, layerCount))
                .setChunkCount(manifest.getChunkCount())
                .setBackupId(manifest.getBackupId())
                .setBaseId(
                        layerCount == manifest.getLayersCount()
                                ? ""
                                : Catalog.getBackupId(manifest.getLayers(layerCount)))
                .setDirectory(Layers.createMergeDirectory(manifest.getBackupId()))
                .setPartCount(
                        Layers.readLayer(repository, manifest.getLayers(0)).getPartsCount())
                .build());
    }

    /** Merges the chunks of a share of the newest layer's parts, except those that an earlier attempt has finished. */
    public RowCounter mergeItem(MergeItem item) throws IOException, InterruptedException {
        MergePlan plan = item.getPlan();
        RowCounter counter = new RowCounter();
        List<PartSummary> parts = new ArrayList<>();
        try {
            BackupReader reader = new BackupReader(
                    repository,
                    BackupManifest.newBuilder()
                            .setChunkCount(plan.getChunkCount())
                            .addAllLayers(plan.getLayersList())
                            .build());
            for (int index = item.getIndex(); index < plan.getPartCount(); index += plan.getItemCount()) {
                parts.addAll(mergePart(plan, reader, index, counter).getPartsList());
            }
        } catch (AdminException e) {
            throw explainDamage(plan, e);
        }
        try {
            FileCheck.checkParts(repository, parts);
        } catch (AdminException e) {
            throw createIncomplete(e);
        }
        repository.writeRecord(
                getItemFile(plan, item.getIndex()),
                BackupLayer.newBuilder().addAllParts(parts).build());
        return counter;
    }

    /** Offers the layer that the items have written to later backups. */
    public MergeSummary publishMerge(MergePlan plan) throws IOException, InterruptedException {
        List<PartSummary> parts;
        try {
            parts = readParts(plan);
            Layers.requireCoverage(plan.getDirectory() + "/layer", parts, plan.getChunkCount());
        } catch (AdminException e) {
            throw createIncomplete(e);
        }
        BlobReference layer = repository.writeAndReadBackRecord(
                FileBuffer.createUniqueName(plan.getDirectory() + "/layer"),
                BackupLayer.newBuilder().addAllParts(parts).build());
        long byteCount = Layers.sumBytes(layer, parts);
        if (!hasLargerMerge(plan)) {
            repository.writeAndReadBackRecord(
                    Layers.getMergedLayerFile(plan.getBackupId()),
                    MergedLayer.newBuilder()
                            .setLayer(layer)
                            .setBaseId(plan.getBaseId())
                            .setByteCount(byteCount)
                            .build());
        }
        return MergeSummary.newBuilder()
                .setMergedLayerCount(plan.getLayersCount())
                .setAddedByteCount(byteCount)
                .build();
    }

    /** Deletes the files of a merge that will never be published. They stay if it has been, in a history that the cluster has discarded. */
    public void discardMerge(MergePlan plan) throws IOException {
        if (!Layers.isMergeDirectory(plan.getBackupId(), plan.getDirectory())) {
            throw new IllegalArgumentException(
                    "'" + plan.getDirectory() + "' is not the directory of a merge of backup " + plan.getBackupId());
        }
        if (repository
                .store
                .listAvailableFilesWithPrefix(plan.getDirectory() + "/layer")
                .isEmpty()) {
            repository.store.deleteDirectory(plan.getDirectory());
        }
    }

    /** Every version of the record is valid, but a merge of fewer layers must not displace one that has finished first. */
    private boolean hasLargerMerge(MergePlan plan) throws IOException {
        try {
            Optional<MergedLayer> larger = repository
                    .findAvailableRecord(Layers.getMergedLayerFile(plan.getBackupId()), MergedLayer.parser())
                    .filter(merged -> merged.getBaseId().compareTo(plan.getBaseId()) < 0);
            if (larger.isPresent()) {
                Layers.readLayer(repository, larger.get().getLayer());
            }
            return larger.isPresent();
        } catch (AdminException e) {
            return false;
        }
    }

    private List<PartSummary> readParts(MergePlan plan) throws IOException, InterruptedException {
        BackupLayer[] summaries = new BackupLayer[plan.getItemCount()];
        ParallelTasks.runTasks(
                IntStream.range(0, summaries.length).boxed().toList(),
                index -> summaries[index] = repository
                        .findRecord(getItemFile(plan, index), BackupLayer.parser())
                        .orElseThrow(() -> Repository.createDamage(getItemFile(plan, index), "is missing")));
        return Stream.of(summaries)
                .flatMap(summary -> summary.getPartsList().stream())
                .toList();
    }

    /** A prune may delete the input layers once a later backup has replaced them. */
    private AdminException explainDamage(MergePlan plan, AdminException damage) throws IOException {
        BackupManifest newest = Layers.applyMerges(repository, catalog.readManifest(null));
        return FileCheck.listDirectories(newest.getLayersList())
                        .containsAll(FileCheck.listDirectories(plan.getLayersList()))
                ? damage
                : Failures.createRetryable("backup " + newest.getBackupId() + " no longer has the layers to merge, and "
                        + damage.getOutcome().getReason());
    }

    private BackupLayer mergePart(MergePlan plan, BackupReader reader, int partIndex, RowCounter counter)
            throws IOException, InterruptedException {
        String directory = plan.getDirectory() + "/part-" + partIndex;
        Optional<BackupLayer> finished = repository.findAvailableRecord(directory + "/summary", BackupLayer.parser());
        if (finished.isPresent()) {
            return finished.get();
        }
        BackupLayer merged = new PartMerger(repository, directory, counter)
                .mergeChunks(reader, new ChunkSpace(plan.getChunkCount()), reader.listChunks(partIndex));
        repository.writeRecord(directory + "/summary", merged);
        return merged;
    }

    /** No backup has the merged files yet, so their damage must not cause a full backup. */
    private static AdminException createIncomplete(AdminException damage) {
        return Failures.createRetryable(
                "the merged layer is incomplete: " + damage.getOutcome().getReason());
    }

    private static String getItemFile(MergePlan plan, int itemIndex) {
        return plan.getDirectory() + "/item-" + itemIndex;
    }
}
