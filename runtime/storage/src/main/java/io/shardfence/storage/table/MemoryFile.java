package io.shardfence.storage.table;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Path;

/** An anonymous file in memory, for a library that writes only to paths. The kernel frees it when the process ends. */
public final class MemoryFile implements AutoCloseable {
    private static final int MFD_CLOEXEC = 1;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private final int descriptor;

    public MemoryFile() throws IOException {
        try {
            descriptor = memfd_create("shardfence-export", MFD_CLOEXEC);
        } catch (LastErrorException e) {
            throw new IOException("memfd_create failed: " + e.getMessage(), e);
        }
    }

    /** The path is valid until {@link #close}. */
    public Path getPath() {
        return Path.of("/proc/self/fd/" + descriptor);
    }

    /** The file lives on while a channel has it open. */
    @Override
    public void close() {
        close(descriptor);
    }

    private static native int memfd_create(String name, int flags) throws LastErrorException;

    private static native int close(int descriptor);
}
