package io.shardfence.storage.rocks.monitor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file system of a store. */
public interface StoreDisk {
    long getCapacityBytes();

    long getFreeBytes();

    /** Returns the device number of the file system, or 0 if it is unknown. */
    default long getDeviceId() {
        return 0;
    }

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
            public long getDeviceId() {
                try {
                    return (Long) Files.getAttribute(directory, "unix:dev");
                } catch (IOException e) {
                    // The capacity is 0 then too.
                    return 0;
                }
            }

            @Override
            public boolean supportsDirectIo() {
                return true;
            }
        };
    }
}
