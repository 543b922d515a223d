package io.shardfence.storage.rocks.database;

import com.sun.jna.Function;
import com.sun.jna.Pointer;
import com.sun.jna.Structure;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * Two functions that the library of RocksJava 11.8.1 exports, but that have no Java method. They depend on that version's
 * layout of objects, so {@code StoreFilesTest} must pass with any other.
 */
public final class RocksExtensions {
    private static final Function SET_ALLOW_DB_GENERATED_FILES =
            NativeLibrary.findFunction("rocksdb_ingestexternalfileoptions_set_allow_db_generated_files");
    private static final Function NEW_TABLE_ITERATOR =
            NativeLibrary.findFunction("_ZN7rocksdb13SstFileReader16NewTableIteratorEv");

    private RocksExtensions() {}

    /** The C API's struct has the C++ options as its first member. */
    public static IngestExternalFileOptions allowStoreFiles(IngestExternalFileOptions options) {
        SET_ALLOW_DB_GENERATED_FILES.invokeVoid(new Object[] {new Pointer(options.getNativeHandle()), (byte) 1});
        return options;
    }

    /** Returns {@code SstFileReader::NewTableIterator()}, which has internal keys and also shows deletions and old versions. */
    static SstFileReaderIterator openTableIterator(SstFileReader reader) {
        UniquePointer iterator = (UniquePointer)
                NEW_TABLE_ITERATOR.invoke(UniquePointer.class, new Object[] {new Pointer(reader.getNativeHandle())});
        return new SstFileReaderIterator(reader, iterator.address) {};
    }

    /**
     * A {@code std::unique_ptr} is returned through a hidden pointer, whose register depends on the processor. So is a C struct of more
     * than 16 bytes, for which JNA chooses that register.
     */
    @Structure.FieldOrder({"address", "padding"})
    public static final class UniquePointer extends Structure implements Structure.ByValue {
        public long address;
        public long[] padding = new long[3];
    }
}
