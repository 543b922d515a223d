package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The store of one open repository. Without its mount, a directory lacks every file and accepts every write. So a name is
 * absent only if its parent's listing lacks it, and listings and changes count only while the location has this
 * repository's header. See journal/decisions/repository-evidence.md.
 */
final class CheckedStore {
    /** Another process may create a name between the failure to open it and the listing of its parent. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final ObjectStore store;
    private final String location;
    private final byte[] headerBlob;

    CheckedStore(ObjectStore store, String location, byte[] headerBlob) {
        this.store = store;
        this.location = location;
        this.headerBlob = headerBlob;
    }

    /** Returns null only if the repository has no such file. */
    byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            byte[] bytes = store.readRange(name, offset, maxBytes);
            if (bytes != null || isAbsent(name)) {
                return bytes;
            }
        }
        throw new IOException(location + "/" + name + " is listed, but cannot be read");
    }

    /** Null proves nothing. For a file whose absence only causes work to be repeated. */
    byte @Nullable [] readIfAvailable(String name, int maxBytes) throws IOException {
        return store.readRange(name, 0, maxBytes);
    }

    /** The absence of a file from the result proves nothing. */
    NavigableMap<String, Long> listAvailableFiles(String directory) throws IOException {
        return store.listFiles(directory);
    }

    /** As {@link #listAvailableFiles}, for {@link ObjectStore#listFilesWithPrefix}. */
    NavigableMap<String, Long> listAvailableFilesWithPrefix(String namePrefix) throws IOException {
        return store.listFilesWithPrefix(namePrefix);
    }

    /** Returns the complete listings of {@code directories}, taken in that order. */
    List<List<String>> listDirectories(List<String> directories) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            List<List<String>> listings = new ArrayList<>();
            List<String> unopenedDirectories = new ArrayList<>();
            for (String directory : directories) {
                List<String> children = store.listChildren(directory);
                listings.add(children == null ? List.of() : children);
                if (children == null) {
                    unopenedDirectories.add(directory);
                }
            }
            checkHeader();
            boolean complete = true;
            for (String directory : unopenedDirectories) {
                complete &= isAbsent(directory);
            }
            if (complete) {
                return listings;
            }
        }
        throw new IOException("cannot open every one of the directories " + directories + " in " + location);
    }

    /** Proves nothing, so a later step must find the file. The check only keeps a missing mount from filling the disk below it. */
    void writeFile(String name, ByteString contents) throws IOException {
        if (!location.startsWith(ObjectStore.S3_SCHEME)) {
            checkHeader();
        }
        store.writeFile(name, contents);
    }

    /** Also fails if the location was another directory only during the write. */
    void writeAndReadBack(String name, ByteString contents) throws IOException {
        checkHeader();
        store.writeFile(name, contents);
        requireWritten(name);
    }

    /** As {@link #writeAndReadBack}, but an existing file stays. */
    void createAndReadBack(String name, ByteString contents) throws IOException {
        checkHeader();
        store.createFileIfAbsent(name, contents);
        requireWritten(name);
    }

    private void requireWritten(String name) throws IOException {
        checkHeader();
        if (readRange(name, 0, 1) == null) {
            throw new IOException(location + "/" + name + " is missing just after it was written");
        }
    }

    void deleteFile(String name) throws IOException {
        store.deleteFile(name);
        checkHeader();
    }

    void deleteDirectory(String directory) throws IOException {
        store.deleteDirectory(directory);
        checkHeader();
    }

    void close() {
        store.close();
    }

    private boolean isAbsent(String name) throws IOException {
        int separatorIndex = name.lastIndexOf('/');
        if (separatorIndex >= 0) {
            return !listDirectories(List.of(name.substring(0, separatorIndex)))
                    .get(0)
                    .contains(name.substring(separatorIndex + 1));
        }
        List<String> children = store.listChildren("");
        if (children == null || !children.contains(Repository.HEADER_FILE)) {
            throw createUnavailable();
        }
        return !children.contains(name);
    }

    private void checkHeader() throws IOException {
        if (!Arrays.equals(headerBlob, store.readRange(Repository.HEADER_FILE, 0, headerBlob.length + 1))) {
            throw createUnavailable();
        }
    }

    private IOException createUnavailable() {
        return new IOException(location + " is no longer the repository that was opened: its file '"
                + Repository.HEADER_FILE + "' is missing or has changed; is it still mounted?");
    }
}
