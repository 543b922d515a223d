package io.shardfence.storage.rocks.database;

import com.sun.jna.Function;
import com.sun.jna.Library;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.rocksdb.Env;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB from a per-user cache. Its own loader extracts 17 MB to the temporary directory at every start, leaves
 * the file there after a kill, and keeps processes from sharing the pages.
 */
final class NativeLibrary {
    private static final int RTLD_LAZY = 1;
    private static final int RTLD_NOLOAD = 4;
    /** {@code Dl_info} has four pointers, of which the first is the file name. */
    private static final int DL_INFO_POINTER_COUNT = 4;

    private static boolean loaded;

    private NativeLibrary() {}

    /** {@code fallbackDirectory} holds the cache if the user's cache directory is unusable. */
    static synchronized void load(Path fallbackDirectory) {
        if (loaded) {
            return;
        }
        try {
            try {
                loadFromCache(getUserCacheDirectory().resolve("shardfence"));
            } catch (IOException | UnsatisfiedLinkError e) {
                loadFromCache(fallbackDirectory);
            }
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new StorageException("cannot load the RocksDB library from " + fallbackDirectory, e);
        }
    }

    /**
     * Returns a function of the copy of the library that RocksJava uses, whoever has loaded it. With a second copy in the process,
     * lookups miss rows. So the dynamic linker names the file, and {@code RTLD_NOLOAD} makes any other file an error. See
     * journal/bugs/two-copies-of-rocksdb.md.
     */
    static Function findFunction(String name) {
        // A C++ object begins with the address of its vtable, which lies in the library.
        Pointer vtable = new Pointer(Env.getDefault().getNativeHandle()).getPointer(0);
        try (Memory info = new Memory((long) DL_INFO_POINTER_COUNT * Native.POINTER_SIZE)) {
            if (com.sun.jna.NativeLibrary.getProcess().getFunction("dladdr").invokeInt(new Object[] {vtable, info})
                    == 0) {
                throw new IllegalStateException("dladdr finds no library for RocksDB's vtable at " + vtable);
            }
            return com.sun.jna.NativeLibrary.getInstance(
                            info.getPointer(0).getString(0), Map.of(Library.OPTION_OPEN_FLAGS, RTLD_LAZY | RTLD_NOLOAD))
                    .getFunction(name);
        }
    }

    private static Path getUserCacheDirectory() throws IOException {
        String configured = System.getenv("XDG_CACHE_HOME");
        Path directory = configured == null || configured.isEmpty()
                ? Path.of(System.getProperty("user.home"), ".cache")
                : Path.of(configured);
        if (!directory.isAbsolute()) {
            throw new IOException("cache directory " + directory + " is not absolute");
        }
        return directory;
    }

    private static void loadFromCache(Path cacheDirectory) throws IOException {
        String resourceName = Environment.getJniLibraryFileName("rocksdb");
        URL resource = RocksDB.class.getResource("/" + resourceName);
        if (resource == null) {
            throw new IOException("RocksDB has no " + resourceName + " for this platform");
        }
        long checksum =
                ((JarURLConnection) resource.openConnection()).getJarEntry().getCrc();
        Path directory = cacheDirectory.toAbsolutePath().resolve("rocksdb-" + Long.toHexString(checksum));
        // RocksDB.loadLibrary(paths) expects a different name than the resource has.
        Path library = directory.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
        if (!Files.exists(library)) {
            extractLibrary(resource, directory, library);
        }
        RocksDB.loadLibrary(List.of(directory.toString()));
        loaded = true;
    }

    /** The lock makes one of many starting nodes extract, and lets the next reuse a killed one's temporary file. */
    private static void extractLibrary(URL resource, Path directory, Path library) throws IOException {
        Files.createDirectories(directory);
        Path temporaryPath = directory.resolve("library.tmp");
        try (FileChannel lockChannel = FileChannel.open(
                        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                InputStream input = resource.openStream()) {
            lockChannel.lock();
            if (!Files.exists(library)) {
                Files.copy(input, temporaryPath, StandardCopyOption.REPLACE_EXISTING);
                try (FileChannel output = FileChannel.open(temporaryPath, StandardOpenOption.WRITE)) {
                    output.force(true);
                }
                Files.move(temporaryPath, library, StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }
}
