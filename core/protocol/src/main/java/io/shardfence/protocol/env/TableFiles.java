package io.shardfence.protocol.env;

import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.TableFile;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The index of a process's table files outside its state store: exports, which are in memory, and incoming files, which
 * are on the disk. Only inherited ones survive a restart. No method waits for the disk, and all but {@link #findReadable} run on the
 * logic thread.
 */
public abstract class TableFiles {
    private final Map<Long, ReadableTable> exports = new LinkedHashMap<>();
    private final Map<Long, IncomingTable> incoming = new LinkedHashMap<>();
    private final Set<Long> verifiedIds = new LinkedHashSet<>();
    private final Map<Long, InheritedTable> inheritedTables = new LinkedHashMap<>();

    /** Returns the verified files of data directory 3 that are not deleted yet. */
    public final List<InheritedTable> listInherited() {
        return List.copyOf(inheritedTables.values());
    }

    /** Returns whether the incoming file is verified, so that it may be ingested. */
    public final boolean has(long id) {
        return verifiedIds.contains(id);
    }

    /**
     * Returns whether {@code table} fits beside the reservations. With {@code restoresReplica} it may use more of the disk,
     * because a rebuilt replica must become as large as its peers.
     */
    public final boolean hasSpace(TableFile table, boolean restoresReplica) {
        return getReservedByteCount() + table.getByteCount() <= getAvailableByteCount(restoresReplica);
    }

    /** Reserves space for an incoming file, which replaces any of its id. Returns null unless {@link #hasSpace} holds. */
    public final @Nullable IncomingTable create(TableFile table, boolean restoresReplica) {
        delete(table.getId());
        if (!hasSpace(table, restoresReplica)) {
            return null;
        }
        IncomingTable file = createFile(table);
        synchronized (this) {
            incoming.put(table.getId(), file);
        }
        return file;
    }

    /** Returns false if {@code file} has been deleted. */
    public final boolean markVerified(IncomingTable file) {
        long id = file.getTable().getId();
        return file.equals(incoming.get(id)) && verifiedIds.add(id);
    }

    /** Deletes the incoming file, if it exists. */
    public final void delete(long id) {
        verifiedIds.remove(id);
        inheritedTables.remove(id);
        deleteFrom(incoming, id);
    }

    public final synchronized void addExport(ReadableTable export) {
        exports.put(export.getTable().getId(), export);
    }

    /** Frees the export, if it exists. */
    public final void deleteExport(long id) {
        deleteFrom(exports, id);
    }

    public final synchronized @Nullable ReadableTable findReadable(long id) {
        return exports.containsKey(id) ? exports.get(id) : incoming.get(id);
    }

    /** Returns the final size of all files. */
    public final long getTotalByteCount() {
        return Stream.concat(exports.values().stream(), incoming.values().stream())
                .mapToLong(file -> file.getTable().getByteCount())
                .sum();
    }

    /** Returns the bytes that incoming files have yet to write. */
    public final long getReservedByteCount() {
        long byteCount = 0;
        for (IncomingTable file : incoming.values()) {
            byteCount += file.getTable().getByteCount() - file.getWrittenByteCount();
        }
        return byteCount;
    }

    /** Returns how many exports of copies may be in progress, from their start until their ingestion. */
    public int getMaxExportCount() {
        return 8;
    }

    /** Returns the most that one append or read may cover. */
    public int getMaxPieceBytes() {
        return Limits.MAX_PIECE_BYTES;
    }

    /** {@code pacer} governs the reads of exports and all I/O of incoming files. */
    public abstract void setDiskPacer(DiskPacer pacer);

    /** Returns the file that {@link #has} reports. */
    protected final IncomingTable getVerified(long id) {
        IncomingTable file = incoming.get(id);
        if (file == null || !has(id)) {
            throw new IllegalStateException("table file " + Long.toHexString(id) + " is absent or not verified");
        }
        return file;
    }

    /** Adds a file that the subclass found and verified at start. */
    protected final void addInheritedFile(InheritedTable inherited, IncomingTable file) {
        long id = inherited.table().getId();
        inheritedTables.put(id, inherited);
        incoming.put(id, file);
        verifiedIds.add(id);
    }

    /** Returns the free space that incoming files may use. */
    protected abstract long getAvailableByteCount(boolean restoresReplica);

    protected abstract IncomingTable createFile(TableFile table);

    private void deleteFrom(Map<Long, ? extends ReadableTable> files, long id) {
        ReadableTable file;
        synchronized (this) {
            file = files.remove(id);
        }
        if (file != null) {
            file.delete();
        }
    }
}
