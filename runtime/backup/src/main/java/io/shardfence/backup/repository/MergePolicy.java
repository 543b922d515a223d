package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.BackupManifest;
import java.time.Duration;
import java.time.Instant;

/**
 * Selects the newest layers of a backup for a merge. Afterwards each layer from the eighth on is larger than all newer ones together, so
 * the layer count grows with the logarithm of the size. See journal/decisions/layer-merges.md.
 */
final class MergePolicy {
    static final int MIN_LAYER_COUNT = 8;

    /** Deletes are small, so without this limit a deleted row would stay in the oldest layer of every later backup. */
    static final Duration MAX_BASE_AGE = Duration.ofDays(30);

    private MergePolicy() {}

    /** Returns how many of the newest layers to merge, at most {@code maxCount}, or 0. {@code manifest} must have its layers' sizes. */
    static int selectLayerCount(BackupManifest manifest, int maxCount) {
        int layerCount = manifest.getLayersCount();
        if (maxCount == layerCount
                && layerCount > 1
                && !getTime(manifest, layerCount - 1).plus(MAX_BASE_AGE).isAfter(getTime(manifest, 0))) {
            return layerCount;
        }
        int selectedCount = 0;
        long newerByteCount = 0;
        for (int index = 0; index < maxCount; index++) {
            if (index + 1 >= MIN_LAYER_COUNT && manifest.getLayerByteCounts(index) <= newerByteCount) {
                selectedCount = index + 1;
            }
            newerByteCount += manifest.getLayerByteCounts(index);
        }
        return selectedCount;
    }

    static boolean needsMerge(BackupManifest manifest) {
        return Layers.hasByteCounts(manifest) && selectLayerCount(manifest, manifest.getLayersCount()) > 0;
    }

    private static Instant getTime(BackupManifest manifest, int layerIndex) {
        return Catalog.getBeginTime(Catalog.getBackupId(manifest.getLayers(layerIndex)));
    }
}
