package io.shardfence.storage.rocks;

import java.nio.file.Path;

/** The file system of a store. */
interface StoreDisk {
    long getCapacityBytes();

    long getFreeBytes();

    /** Direct I/O costs less CPU time, and leaves no dirty pages in front of the log's fsync. */
    boolean supportsDirectIo();

    /** {@code directory} must exist before the first call. */
    static StoreDisk forDirectory(Path directory) {
        return new StoreDisk() {
            @Override
            public long getCapacityBytes() {
                return directory.toFile().getTotalSpace();
            }

            @Override
            public long getFreeBytes() {
                return directory.toFile().getUsableSpace();
            }

            @Override
            public boolean supportsDirectIo() {
                return true;
            }
        };
    }
}
