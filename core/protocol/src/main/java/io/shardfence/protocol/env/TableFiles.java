package io.shardfence.protocol.env;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.TableFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The table files of a process that are outside its state store: exported or received. All but the
 * inherited ones are temporary, and are deleted at the next start.
 *
 * <p>This class keeps the index, and a subclass does the I/O. Methods and callbacks run on the logic thread. No method
 * waits for the disk, and every callback runs exactly once, after the call has returned.
 */
public abstract class TableFiles {
    private final Map<Long, Entry> entries = new LinkedHashMap<>();
    private final Map<Long, InheritedTable> inheritedTables = new LinkedHashMap<>();
    private long reservedByteCount;

    /** Returns the verified files of data directory 3 that are not deleted yet. */
    public final List<InheritedTable> listInherited() {
        return List.copyOf(inheritedTables.values());
    }

    /** Returns whether the file may be ingested. */
    public final boolean has(long id) {
        Entry entry = entries.get(id);
        return entry != null && entry.verified;
    }

    /** Returns whether all bytes of the file are here, verified or not. */
    public final boolean isStored(long id) {
        Entry entry = entries.get(id);
        return entry != null && entry.writtenByteCount == entry.table.getByteCount();
    }

    /** Returns how many bytes of the file can be read, or -1 if it is neither stored nor arriving. */
    public final long getReadableByteCount(long id) {
        Entry entry = entries.get(id);
        return entry == null ? -1 : entry.writtenByteCount;
    }

    /** Returns the final size of all files, including those that are arriving. */
    public final long getTotalByteCount() {
        return entries.values().stream()
                .mapToLong(entry -> entry.table.getByteCount())
                .sum();
    }

    /** Returns the most that one append or read may cover. */
    public int getMaxPieceBytes() {
        return Limits.MAX_PIECE_BYTES;
    }

    /** Returns the bytes that arriving files have yet to write. */
    public final long getReservedByteCount() {
        return reservedByteCount;
    }

    /** Returns whether a new file of {@code byteCount} fits beside the reservations. */
    public final boolean hasSpace(long byteCount) {
        return reservedByteCount + byteCount <= getAvailableByteCount();
    }

    /**
     * As {@link #hasSpace}, for an export or a part of a snapshot. These may use more of the disk, because a full node must
     * still move rows away, and a rebuilt replica must become as large as its peers.
     */
    public final boolean hasTemporarySpace(long byteCount) {
        return hasSpace(byteCount - getTemporaryMarginByteCount());
    }

    /** Deletes the file if it exists. */
    public final void delete(long id) {
        inheritedTables.remove(id);
        Entry entry = entries.remove(id);
        if (entry != null) {
            reservedByteCount -= entry.table.getByteCount() - entry.writtenByteCount;
            deleteFile(id);
        }
    }

    /** Deletes the file unless it is retained, as an export is whose recipient has a replica on this node. */
    public final void deleteTemporary(long id) {
        Entry entry = entries.get(id);
        if (entry != null && !entry.retained) {
            delete(id);
        }
    }

    /** Protects a fetched file from {@link #deleteTemporary}, because it may also be an export of this node. */
    public final void retain(long id) {
        getEntry(id).retained = true;
    }

    /** Reserves space for an arriving file, which must not exist. Returns false if it does not fit. */
    public final boolean create(TableFile table, boolean temporary) {
        if (!(temporary ? hasTemporarySpace(table.getByteCount()) : hasSpace(table.getByteCount()))) {
            return false;
        }
        addEntry(new Entry(table, 0));
        reservedByteCount += table.getByteCount();
        return true;
    }

    /**
     * Appends to an arriving file, and takes ownership of {@code piece}. The result is false if the disk was full, which
     * deletes the file, or if the file was deleted.
     */
    public final void append(long id, ByteString piece, Consumer<Boolean> onResult) {
        Entry entry = getEntry(id);
        appendBytes(id, piece, written -> {
            boolean succeeded = finishOperation(entry, written);
            if (succeeded) {
                entry.writtenByteCount += piece.size();
                reservedByteCount -= piece.size();
            }
            onResult.accept(succeeded);
        });
    }

    /** Reads below {@link #getReadableByteCount}. The result is null if the file was deleted, or is too short and is deleted now. */
    public final void read(long id, long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
        Entry entry = getEntry(id);
        readBytes(id, offset, byteCount, piece -> onPiece.accept(finishOperation(entry, piece != null) ? piece : null));
    }

    /** Checks a stored file's size and checksum, and deletes it if they differ. The result is that of {@link #has}. */
    public final void verify(long id, Consumer<Boolean> onResult) {
        Entry entry = getEntry(id);
        computeChecksum(id, actual -> {
            entry.verified = finishOperation(entry, entry.table.equals(actual));
            onResult.accept(entry.verified);
        });
    }

    /** Adds a temporary file that the state store has written. */
    public final void register(TableFile table) {
        Entry entry = new Entry(table, table.getByteCount());
        entry.verified = true;
        addEntry(entry);
    }

    /** Adds a file that the subclass found and verified at start. */
    protected final void addInheritedFile(InheritedTable file) {
        register(file.table());
        inheritedTables.put(file.table().getId(), file);
    }

    /** Returns the free space that table files may use. */
    protected abstract long getAvailableByteCount();

    /** Returns the space beyond {@link #getAvailableByteCount} that temporary files may use. */
    protected long getTemporaryMarginByteCount() {
        return 0;
    }

    /** Creates the file if needed. All operations on one id but reads take effect in the order of the calls. */
    protected abstract void appendBytes(long id, ByteString piece, Consumer<Boolean> onResult);

    protected abstract void readBytes(long id, long offset, int byteCount, Consumer<@Nullable ByteString> onPiece);

    /** The result is null if the file does not exist. */
    protected abstract void computeChecksum(long id, Consumer<@Nullable TableFile> onResult);

    protected abstract void deleteFile(long id);

    /** Returns whether the operation succeeded on a file that still exists. A failure deletes the file. */
    private boolean finishOperation(Entry entry, boolean succeeded) {
        if (!succeeded && isCurrent(entry)) {
            delete(entry.table.getId());
        }
        return isCurrent(entry);
    }

    private boolean isCurrent(Entry entry) {
        return entry.equals(entries.get(entry.table.getId()));
    }

    private void addEntry(Entry entry) {
        if (entries.putIfAbsent(entry.table.getId(), entry) != null) {
            throw new IllegalStateException("table file " + Long.toHexString(entry.table.getId()) + " already exists");
        }
    }

    private Entry getEntry(long id) {
        Entry entry = entries.get(id);
        if (entry == null) {
            throw new IllegalStateException("table file " + Long.toHexString(id) + " does not exist");
        }
        return entry;
    }

    private static final class Entry {
        final TableFile table;
        long writtenByteCount;
        boolean verified;
        boolean retained;

        Entry(TableFile table, long writtenByteCount) {
            this.table = table;
            this.writtenByteCount = writtenByteCount;
        }
    }
}
