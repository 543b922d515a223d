package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A copy of a repository, such as a stale mirror at the same path, has the original's header. So a command writes a file with a new name
 * before it submits its job, and a server works only where it finds that file.
 */
public final class JobMarkers {
    private static final String DIRECTORY = "jobs";
    private static final Pattern NAME = Pattern.compile("[0-9a-f-]{36}");

    private JobMarkers() {}

    /** Returns the new marker's name. */
    public static String writeMarker(Repository repository) throws IOException {
        String name = UUID.randomUUID().toString();
        repository.store.writeAndReadBack(getFileName(name), ByteString.copyFromUtf8(name));
        return name;
    }

    public static boolean hasMarker(Repository repository, String name) throws IOException {
        return repository.store.readRange(getFileName(name), 0, 1) != null;
    }

    public static void deleteMarker(Repository repository, String name) throws IOException {
        repository.store.deleteFile(getFileName(name));
    }

    private static String getFileName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("'" + name + "' is not the name of a job's marker");
        }
        return DIRECTORY + "/" + name;
    }
}
