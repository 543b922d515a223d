package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.wire.MarkRepository;
import java.io.IOException;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A copy of a repository, such as a stale mirror at the same path, has the original's header. So a command writes a file with a new name
 * before it submits its job, and a server works only where it finds that file. For a scheduled job, a server writes it.
 */
public final class JobMarkers {
    private static final String DIRECTORY = "jobs";
    private static final Pattern NAME = Pattern.compile("[0-9a-f-]{36}");

    private JobMarkers() {}

    /** Returns the new marker's name. */
    public static String writeMarker(Repository repository) throws IOException {
        String name = UUID.randomUUID().toString();
        writeMarker(repository, name);
        return name;
    }

    /** Returns whether the repository has the marker of {@code request}, after writing it if that asks to. */
    public static boolean markRepository(Repository repository, MarkRepository request) throws IOException {
        String minId = request.getMinBackupId();
        if (!minId.isEmpty()
                && new Catalog(repository).listBackupIds().stream().allMatch(id -> id.compareTo(minId) < 0)) {
            throw new IOException(
                    repository.getAccess().getLocation() + " lacks backup " + minId
                            + ", which the schedule has published; does this server see a copy? If the backup is lost, run `shardfence backup schedule` again");
        } else if (request.getWrites()) {
            writeMarker(repository, request.getMarker());
        }
        return hasMarker(repository, request.getMarker());
    }

    public static boolean hasMarker(Repository repository, String name) throws IOException {
        return repository.store.readRange(getFileName(name), 0, 1) != null;
    }

    public static void deleteMarker(Repository repository, String name) throws IOException {
        repository.store.deleteFile(getFileName(name));
    }

    private static void writeMarker(Repository repository, String name) throws IOException {
        // Only the name counts. An empty file needs no data block, so a prune can begin in a full file system.
        boolean isDirectory = !repository.getAccess().getLocation().startsWith(ObjectStore.S3_SCHEME);
        repository.store.writeAndReadBack(
                getFileName(name), isDirectory ? ByteString.EMPTY : ByteString.copyFromUtf8(name));
    }

    private static String getFileName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("'" + name + "' is not the name of a job's marker");
        }
        return DIRECTORY + "/" + name;
    }
}
