package io.shardfence.server.migration;

import com.google.protobuf.ByteString;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;

/**
 * Copies a RocksDB log store into a segmented one. Its key was the group and the index, and its value the term and the
 * payload. Index 0 held the group's first index and metadata instead.
 */
final class LogConversion {
    private static final long HEADER_INDEX = 0;
    private static final int MAX_UNSYNCED_BYTES = 16 << 20;

    private LogConversion() {}

    /** The name of the old directory is the progress: while it is {@code source}, the new log is incomplete. */
    static void convertLog(DataDirectory directory, CallbackQueue callbacks) throws IOException {
        Path log = directory.getLogDirectory();
        Path source = log.resolveSibling("log-rocksdb");
        Path obsolete = log.resolveSibling("log-obsolete");
        if (Files.exists(log.resolve("CURRENT"))) {
            renameDirectory(log, source);
        }
        if (Files.exists(source)) {
            DurableFiles.deleteDirectory(log);
            try (SegmentedLogStore target = directory.openLogStore(callbacks);
                    Options options = new Options().setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
                    RocksDB database = RocksDB.openReadOnly(options, source.toString());
                    RocksIterator iterator = database.newIterator()) {
                copyEntries(iterator, target, callbacks);
            } catch (RocksDBException e) {
                throw new StorageException("cannot read " + source, e);
            }
            renameDirectory(source, obsolete);
        }
        DurableFiles.deleteDirectory(obsolete);
    }

    private static void copyEntries(RocksIterator iterator, LogStore target, CallbackQueue callbacks)
            throws RocksDBException {
        int previousGroup = -1;
        long nextIndex = 1;
        long unsyncedBytes = 0;
        for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
            ByteBuffer key = ByteBuffer.wrap(iterator.key());
            ByteBuffer value = ByteBuffer.wrap(iterator.value());
            int group = key.getInt();
            long index = key.getLong();
            long number = value.getLong();
            ByteString payload = ByteString.copyFrom(value);
            nextIndex = group == previousGroup ? nextIndex : 1;
            previousGroup = group;
            if (index == HEADER_INDEX) {
                nextIndex = number;
                target.reset(group, nextIndex);
                target.saveMetadata(group, payload);
            } else if (index == nextIndex++) {
                target.append(group, index, number, payload);
            } else {
                throw StorageException.forCorruption("the log of group " + group + " has a gap before index " + index);
            }
            unsyncedBytes += value.capacity();
            if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
                unsyncedBytes = 0;
                callbacks.waitForCallback(target::sync);
            }
        }
        iterator.status();
        callbacks.waitForCallback(target::sync);
    }

    private static void renameDirectory(Path directory, Path newName) throws IOException {
        Files.move(directory, newName);
        DurableFiles.syncDirectory(newName.resolve(".."));
    }
}
