package io.shardfence.coordinator.state;

import java.util.Arrays;

/**
 * For each block of chunks, a map version since which none of them has changed its owner. It lets a router fetch only what it lacks. It is
 * not stored, so it differs between replicas, and no decision may depend on it.
 */
final class ChangeVersions {
    /** A change costs a router the runs of its block, and a search reads one version for each block. */
    private static final int BLOCK_CHUNK_COUNT = 64;

    private final int chunkCount;
    private final long[] versions;

    ChangeVersions(int chunkCount, long currentVersion) {
        this.chunkCount = chunkCount;
        versions = new long[(chunkCount + BLOCK_CHUNK_COUNT - 1) / BLOCK_CHUNK_COUNT];
        Arrays.fill(versions, currentVersion);
    }

    void recordChange(int start, int end, long version) {
        Arrays.fill(versions, start / BLOCK_CHUNK_COUNT, (end - 1) / BLOCK_CHUNK_COUNT + 1, version);
    }

    int findNextChange(int start, long afterVersion) {
        for (int block = start / BLOCK_CHUNK_COUNT; block < versions.length; block++) {
            if (versions[block] > afterVersion) {
                return Math.max(start, block * BLOCK_CHUNK_COUNT);
            }
        }
        return chunkCount;
    }

    /** Returns a copy for twice as many chunks. */
    ChangeVersions splitChunks() {
        ChangeVersions children = new ChangeVersions(2 * chunkCount, 0);
        Arrays.setAll(children.versions, block -> versions[block / 2]);
        return children;
    }
}
