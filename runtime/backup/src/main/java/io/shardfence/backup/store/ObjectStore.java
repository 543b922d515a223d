package io.shardfence.backup.store;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Named files that appear whole and durable, or not at all. Names are relative, with slashes. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
    String S3_SCHEME = "s3://";

    static ObjectStore open(RepositoryAccess access) {
        String location = access.getLocation();
        return location.startsWith(S3_SCHEME)
                ? new TimeoutStore(new S3Store(access, S3Retries.DEFAULT_DURATION), location, TimeoutStore.S3_TIMEOUT)
                : new TimeoutStore(new DirectoryStore(Path.of(location)), location, TimeoutStore.DIRECTORY_TIMEOUT);
    }

    /** Creates the directory or the bucket, unless it exists. */
    void createRoot() throws IOException;

    /** Creates or replaces the file {@code name}. */
    void writeFile(String name, ByteString contents) throws IOException;

    /** Of several concurrent callers, exactly one creates the file {@code name}. */
    void createFileIfAbsent(String name, ByteString contents) throws IOException;

    /** Returns null if there is no such file, and fewer than {@code maxBytes} only at its end. */
    byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException;

    /** Returns the files at any depth below {@code directory}, with their sizes. */
    default NavigableMap<String, Long> listFiles(String directory) throws IOException {
        return listFilesWithPrefix(directory + "/");
    }

    /** Returns the files whose names begin with {@code namePrefix}, which has a slash, with their sizes. */
    NavigableMap<String, Long> listFilesWithPrefix(String namePrefix) throws IOException;

    /** Returns the last components of the names directly in {@code directory}, ascending, or null if there is no such directory. The root is "". */
    @Nullable
    List<String> listChildren(String directory) throws IOException;

    void deleteFile(String name) throws IOException;

    default void deleteDirectory(String directory) throws IOException {
        deleteDirectory(directory, () -> {});
    }

    /** {@code onProgress} runs after each listing and each deletion. */
    void deleteDirectory(String directory, Runnable onProgress) throws IOException;

    @Override
    void close();
}
