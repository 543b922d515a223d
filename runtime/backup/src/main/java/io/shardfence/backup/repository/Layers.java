package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupLayerOrBuilder;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.MergedLayer;
import io.shardfence.protocol.wire.PartSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Changes a manifest's list of layers without changing its rows. The layers from that of backup X on always have exactly the rows of X,
 * and all layers of a manifest have its chunk count.
 */
final class Layers {
    private static final String MERGE_PREFIX = "/merge";
    private static final long EMPTY_HASH = FileBuffer.computeHash(new byte[0]);

    private Layers() {}

    /** A prune keeps or deletes the files of a merge together with the newest layer that they replace. */
    static String createMergeDirectory(String backupId) {
        return FileBuffer.createUniqueName(Catalog.getDataDirectory(backupId) + MERGE_PREFIX);
    }

    static boolean isMergeDirectory(String backupId, String directory) {
        return directory.matches(Pattern.quote(Catalog.getDataDirectory(backupId) + MERGE_PREFIX) + "-[0-9a-f]+");
    }

    static String getMergedLayerFile(String backupId) {
        return Catalog.getDataDirectory(backupId) + "/merged";
    }

    static boolean isMerged(BlobReference layer) {
        return layer.getFile().contains(MERGE_PREFIX);
    }

    static boolean isEmpty(BlobReference layer) {
        return layer.getHash() == EMPTY_HASH;
    }

    /** Throws an {@link AdminException} that names {@code file}, unless {@code parts} have each of {@code chunkCount} chunks exactly once. */
    static void requireCoverage(String file, List<PartSummary> parts, int chunkCount) {
        BitSet chunks = new BitSet();
        long claimCount = 0;
        for (PartSummary part : parts) {
            for (ChunkRange range : part.getChunksList()) {
                chunks.set(range.getStart(), range.getEnd());
                claimCount += range.getEnd() - range.getStart();
            }
        }
        if (chunks.isEmpty()) {
            throw Repository.createDamage(file, "names no rows of any shard");
        } else if (chunks.nextClearBit(0) != chunkCount || claimCount != chunkCount) {
            throw Repository.createDamage(file, "does not have each of " + chunkCount + " chunks exactly once");
        }
    }

    /** Reads a layer, and requires that it has each chunk up to its highest one. */
    static BackupLayer readLayer(Repository repository, BlobReference reference) throws IOException {
        BackupLayer layer = repository.readBlob(reference, BackupLayer.parser());
        requireCoverage(reference.getFile(), layer.getPartsList(), countChunks(layer));
        return layer;
    }

    private static int countChunks(BackupLayerOrBuilder layer) {
        return layer.getPartsList().stream()
                .flatMap(part -> part.getChunksList().stream())
                .mapToInt(ChunkRange::getEnd)
                .max()
                .orElse(0);
    }

    static boolean hasByteCounts(BackupManifest manifest) {
        return manifest.getLayerByteCountsCount() == manifest.getLayersCount();
    }

    /** Returns the bytes of the layer at {@code reference}, with those of its parts. */
    static long sumBytes(BlobReference reference, List<PartSummary> parts) {
        return reference.getLength()
                + parts.stream().mapToLong(PartSummary::getStoredByteCount).sum();
    }

    /** Returns {@code manifest} with the size of each layer, and with the result of each finished merge in place of its inputs. */
    static BackupManifest applyMerges(Repository repository, BackupManifest manifest) throws IOException {
        List<BlobReference> layers = new ArrayList<>(manifest.getLayersList());
        List<Long> byteCounts = new ArrayList<>(manifest.getLayerByteCountsList());
        if (!hasByteCounts(manifest)) {
            byteCounts.clear();
            for (BlobReference layer : layers) {
                byteCounts.add(sumBytes(layer, FileCheck.listParts(repository, List.of(layer))));
            }
        }
        for (int index = 0; index < layers.size() - 1; index++) {
            try {
                Optional<MergedLayer> merged = repository.findAvailableRecord(
                        getMergedLayerFile(Catalog.getBackupId(layers.get(index))), MergedLayer.parser());
                int endIndex = merged.map(found -> findLayer(layers, found.getBaseId()))
                        .orElse(-1);
                if (endIndex > index + 1) {
                    layers.set(
                            index, refineLayer(repository, merged.orElseThrow().getLayer(), manifest.getChunkCount()));
                    byteCounts.set(index, merged.orElseThrow().getByteCount());
                    layers.subList(index + 1, endIndex).clear();
                    byteCounts.subList(index + 1, endIndex).clear();
                }
            } catch (AdminException e) {
                // The inputs of a merge with a damaged record or layer file stay, and a later job merges them again.
            }
        }
        return manifest.toBuilder()
                .clearLayers()
                .addAllLayers(layers)
                .clearLayerByteCounts()
                .addAllLayerByteCounts(byteCounts)
                .setTotalByteCount(
                        byteCounts.stream().mapToLong(Long::longValue).sum())
                .build();
    }

    /** Returns the layers that {@code manifest} has from its base. After a split they are copies, which name the same parts. */
    static List<BlobReference> refineLayers(Repository repository, BackupManifest manifest) throws IOException {
        List<BlobReference> refined = new ArrayList<>();
        for (BlobReference layer : manifest.getLayersList()) {
            refined.add(refineLayer(repository, layer, manifest.getChunkCount()));
            if (refined.get(0).equals(manifest.getLayers(0))) {
                return manifest.getLayersList();
            }
        }
        return refined;
    }

    /** Returns the index of the layer of {@code backupId}, or -1. That of the empty id is the end of {@code layers}. */
    private static int findLayer(List<BlobReference> layers, String backupId) {
        return backupId.isEmpty()
                ? layers.size()
                : layers.stream().map(Catalog::getBackupId).toList().indexOf(backupId);
    }

    private static BlobReference refineLayer(Repository repository, BlobReference reference, int chunkCount)
            throws IOException {
        BackupLayer.Builder layer = readLayer(repository, reference).toBuilder();
        int layerChunkCount = countChunks(layer);
        if (layerChunkCount == chunkCount) {
            return reference;
        }
        ChunkSpace space = new ChunkSpace(chunkCount);
        for (PartSummary.Builder part : layer.getPartsBuilderList()) {
            List<ChunkRange> chunks = space.refineRanges(part.getChunksList(), layerChunkCount);
            part.clearChunks().addAllChunks(chunks);
        }
        // A prune tells layers apart by their directories.
        return repository.writeAndReadBackRecord(
                FileBuffer.createUniqueName(FileCheck.getDirectory(reference) + "/layer"), layer.build());
    }
}
