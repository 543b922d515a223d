package io.shardfence.storage.rocks;

import java.nio.file.Path;

/** The size and the free space of a store's disk. */
interface DiskSpace {
    long getCapacityBytes();

    long getFreeBytes();

    /** {@code directory} must exist before the first call. */
    static DiskSpace forDirectory(Path directory) {
        return new DiskSpace() {
            @Override
            public long getCapacityBytes() {
                return directory.toFile().getTotalSpace();
            }

            @Override
            public long getFreeBytes() {
                return directory.toFile().getUsableSpace();
            }
        };
    }
}
