package io.shardfence.backup.repository;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.PartSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Keeps all layers of a manifest at its chunk count, so that a backup after a split can be incremental. */
final class SplitLayers {
    private SplitLayers() {}

    /** Returns the layers that {@code manifest} has from its base. After a split they are copies, which name the same parts. */
    static List<BlobReference> refineLayers(Repository repository, BackupManifest manifest) throws IOException {
        ChunkSpace space = new ChunkSpace(manifest.getChunkCount());
        List<BlobReference> refined = new ArrayList<>();
        for (BlobReference reference : manifest.getLayersList()) {
            BackupLayer.Builder layer = repository.readBlob(reference, BackupLayer.parser()).toBuilder();
            int layerChunkCount = layer.getPartsList().stream()
                    .flatMap(part -> part.getChunksList().stream())
                    .mapToInt(ChunkRange::getEnd)
                    .max()
                    .orElseThrow();
            if (layerChunkCount == space.chunkCount()) {
                return manifest.getLayersList();
            }
            for (PartSummary.Builder part : layer.getPartsBuilderList()) {
                List<ChunkRange> chunks = space.refineRanges(part.getChunksList(), layerChunkCount);
                part.clearChunks().addAllChunks(chunks);
            }
            // A prune keeps the directory of each layer that a manifest names.
            String directory = Catalog.getDataDirectory(Catalog.getBackupId(reference));
            refined.add(repository.writeRecord(FileBuffer.createUniqueName(directory + "/layer"), layer.build()));
        }
        return refined;
    }
}
