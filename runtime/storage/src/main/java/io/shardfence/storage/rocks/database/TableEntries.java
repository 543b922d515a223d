package io.shardfence.storage.rocks.database;

import io.shardfence.protocol.env.KeyRange;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Iterates over the puts and deletes of one table file: by key, and the latest version of a key first. It shows no range tombstone. */
public final class TableEntries implements AutoCloseable {
    /** An internal key ends in its sequence number times 256 plus its type, in little-endian order. */
    public static final int TRAILER_BYTES = Long.BYTES;

    private static final int DELETION_TYPE = 0;
    private static final int VALUE_TYPE = 1;
    /** Sorts before every version of a key. */
    private static final long SEEK_TRAILER = -1L << Byte.SIZE | VALUE_TYPE;

    public final SstFileReader reader;

    private final SstFileReaderIterator iterator;
    private byte[] key = {};
    private long trailer;

    public TableEntries(Path path, Options options) throws RocksDBException {
        reader = new SstFileReader(options);
        try {
            reader.open(path.toString());
        } catch (RocksDBException e) {
            reader.close();
            throw e;
        }
        iterator = RocksExtensions.openTableIterator(reader);
    }

    /** Moves to the first entry from {@code startKey}, and returns whether there is one. */
    public boolean seekEntry(byte[] startKey) throws RocksDBException {
        iterator.seek(ByteBuffer.allocate(startKey.length + TRAILER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(startKey)
                .putLong(SEEK_TRAILER)
                .array());
        return decodeEntry();
    }

    /** Returns whether there is a next entry. */
    public boolean advance() throws RocksDBException {
        iterator.next();
        return decodeEntry();
    }

    /** Returns the range from the first key to the last, or null if the file has no entry. */
    @Nullable
    KeyRange readRange() throws RocksDBException {
        if (!seekEntry(new byte[0])) {
            return null;
        }
        byte[] firstKey = key;
        iterator.seekToLast();
        decodeEntry();
        return KeyRange.createClosed(firstKey, key);
    }

    public byte[] getKey() {
        return key;
    }

    /** It is 0 in an ingested file, whose number only the database's manifest has. */
    public long getSequence() {
        return trailer >>> Byte.SIZE;
    }

    /** Returns null for a deletion. */
    public byte @Nullable [] getValue() {
        return (byte) trailer == DELETION_TYPE ? null : iterator.value();
    }

    @Override
    public void close() {
        iterator.close();
        reader.close();
    }

    private boolean decodeEntry() throws RocksDBException {
        if (!iterator.isValid()) {
            iterator.status();
            return false;
        }
        byte[] internalKey = iterator.key();
        key = Arrays.copyOf(internalKey, internalKey.length - TRAILER_BYTES);
        trailer = ByteBuffer.wrap(internalKey).order(ByteOrder.LITTLE_ENDIAN).getLong(key.length);
        if ((byte) trailer != DELETION_TYPE && (byte) trailer != VALUE_TYPE) {
            throw new RocksDBException(
                    "a table file has an entry of type " + (byte) trailer + ", which the store never writes");
        }
        return true;
    }
}
