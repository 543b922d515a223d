package io.shardfence.storage.table;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.env.InheritedTable;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Incoming table files in a directory. A file's bytes are never overwritten, so the state store may link to it. */
public final class DiskTableFiles extends TableFiles implements AutoCloseable {
    private static final int MAX_EXPORT_COUNT = 10;

    private final Path directory;
    private final LongSupplier marginBytes;
    private final BulkIo io;
    private final BlockPool pool;
    private long fileCount;

    /**
     * Empties {@code directory}, except for intact inherited files.
     *
     * @param marginBytes the free space that an incoming file must leave
     * @param storeWriteCounter the total bytes of the state store's flushes and compactions
     */
    public DiskTableFiles(Path directory, LongSupplier marginBytes, LongSupplier storeWriteCounter) {
        this.directory = directory;
        this.marginBytes = marginBytes;
        try {
            DurableFiles.createDirectories(directory);
            io = new BulkIo(Files.getFileStore(directory).getBlockSize(), storeWriteCounter);
            pool = new BlockPool(io::allocateBlock);
            recoverFiles();
        } catch (IOException e) {
            throw new StorageException("cannot open the table files in " + directory, e);
        }
    }

    /** Returns the path of a file that {@link #has} reports. */
    public Path getPath(long id) {
        return ((DiskTable) getVerified(id)).path;
    }

    /** Takes ownership of {@code channel}, which reads a {@link MemoryFile}. */
    public void addExport(TableFile table, FileChannel channel) {
        addExport(new ExportedTable(table, channel, io));
    }

    @Override
    public void setDiskPacer(DiskPacer pacer) {
        io.pacer = pacer;
    }

    /** On a machine with few cores, more files only delay users. */
    @Override
    public int getMaxExportCount() {
        return Math.max(
                super.getMaxExportCount(),
                Math.min(MAX_EXPORT_COUNT, Runtime.getRuntime().availableProcessors()));
    }

    /** Copies one of the state store's files for an export, and blocks while the disk cannot spare the reads. */
    public TableChecksum copyFile(Path path, FileChannel output) throws IOException {
        TableChecksum checksum = new TableChecksum();
        try (FileChannel input = openStoreFile(path)) {
            long byteCount = input.size();
            for (long offset = 0; offset < byteCount; offset += BulkIo.BLOCK_BYTES) {
                ByteBuffer block = io.readBytes(input, offset, (int) Math.min(BulkIo.BLOCK_BYTES, byteCount - offset));
                checksum.update(block.duplicate());
                while (block.hasRemaining()) {
                    output.write(block);
                }
            }
        }
        return checksum;
    }

    /** Opens one of the state store's files for {@link #readFully}. */
    public FileChannel openStoreFile(Path path) throws IOException {
        return io.openFile(path, StandardOpenOption.READ);
    }

    /** Fills the remainder of {@code target} from one of the state store's files, under the limits on the rate and the queue depth. */
    public void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        io.readFully(channel, offset, target);
    }

    /** Records a read for an export, and blocks until the disk can spare the next. */
    public void paceRead(long byteCount, long durationNs) {
        io.paceRead(byteCount, durationNs);
    }

    @Override
    public void close() {
        io.close();
    }

    /** The kernel answers from memory. The last fifth of the margin is below the state store's reserve. */
    @Override
    protected long getAvailableByteCount(boolean restoresReplica) {
        return directory.toFile().getUsableSpace() - marginBytes.getAsLong() / (restoresReplica ? 5 : 1);
    }

    @Override
    protected IncomingTable createFile(TableFile table) {
        return new DiskTable(table, directory.resolve(++fileCount + ".sst"), null, io, pool);
    }

    private void recoverFiles() throws IOException {
        Set<Path> obsoletePaths;
        try (Stream<Path> paths = Files.list(directory)) {
            obsoletePaths = paths.collect(Collectors.toCollection(TreeSet::new));
        }
        for (Path labelPath : List.copyOf(obsoletePaths)) {
            InheritedTable inherited =
                    InheritedTables.parseLabel(labelPath.getFileName().toString());
            if (inherited == null) {
                continue;
            }
            Path path = directory.resolve(
                    HexFormat.of().toHexDigits(inherited.table().getId()) + ".sst");
            DiskTable file = new DiskTable(inherited.table(), path, labelPath, io, pool);
            if (obsoletePaths.contains(path) && file.verifyInherited()) {
                obsoletePaths.removeAll(Set.of(path, labelPath));
                addInheritedFile(inherited, file);
            }
        }
        for (Path path : obsoletePaths) {
            Files.delete(path);
        }
    }
}
