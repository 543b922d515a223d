package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.DiskPacer;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.env.ReadableTable;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Table files of a process on a {@link FakeDisk}. Operations on the disk complete in order, each after its sync delay. */
public final class FakeTableFiles extends TableFiles {
    private final FakeProcess process;
    private final FakeDisk disk;
    private final TableImage image;
    private final Map<Long, ByteString> exportContents = new LinkedHashMap<>();
    private final ArrayDeque<Runnable> operations = new ArrayDeque<>();
    private boolean lacksSpace;
    private boolean damagesExports;
    private boolean damagesVerifiedFiles;
    private int maxPieceBytes = super.getMaxPieceBytes();

    public FakeTableFiles(FakeProcess process, FakeDisk disk) {
        this.process = process;
        this.disk = disk;
        disk.mount(process);
        image = disk.getTableImage();
        image.clear();
    }

    /** The disk is down to the margin at which table files are refused. All other writes succeed. */
    public void setLacksSpace(boolean lacksSpace) {
        this.lacksSpace = lacksSpace;
    }

    /** Makes every second export suffer damage, at a random step between reading its rows and sending it. */
    public void setDamagesExports(boolean damagesExports) {
        this.damagesExports = damagesExports;
    }

    /** Makes every second incoming file suffer damage between its verification and its ingestion. */
    public void setDamagesVerifiedFiles(boolean damagesVerifiedFiles) {
        this.damagesVerifiedFiles = damagesVerifiedFiles;
    }

    /** Makes small files travel in several pieces. */
    public void setMaxPieceBytes(int byteCount) {
        maxPieceBytes = byteCount;
    }

    @Override
    public int getMaxPieceBytes() {
        return maxPieceBytes;
    }

    /** The fake disk has no limit on its bandwidth. */
    @Override
    public void setDiskPacer(DiskPacer pacer) {}

    /** Adds an export of arbitrary bytes. */
    public TableFile addExport(ByteString bytes) {
        return storeExport(describeBytes(process.getRandom().nextLong(), bytes), bytes);
    }

    /** Copies one of this process's exports to its disk at once, as a verified file. */
    public void receiveExport(TableFile table) {
        IncomingFile file = (IncomingFile) Objects.requireNonNull(create(table, true));
        image.contents.put(table.getId(), exportContents.get(table.getId()));
        file.appendedByteCount = table.getByteCount();
        file.writtenByteCount = table.getByteCount();
        markVerified(file);
    }

    /** Returns the bytes of a file that {@link #has} reports, or null if a fault has removed it since. */
    public @Nullable ByteString getBytes(long id) {
        return image.contents.get(getVerified(id).getTable().getId());
    }

    /** Returns the ids of the exports and of the files on the disk. */
    public List<Long> listIds() {
        return Stream.concat(exportContents.keySet().stream(), image.contents.keySet().stream())
                .distinct()
                .toList();
    }

    /** Damages a file of {@link #listIds} without telling the index. */
    public void damageFile(long id, Damage damage) {
        BiFunction<Long, ByteString, @Nullable ByteString> change = (unused, bytes) -> {
            int index = process.getRandom().nextInt(bytes.size());
            return switch (damage) {
                case LOST -> null;
                case TORN -> index == 0 ? null : bytes.substring(0, index);
                case CORRUPT -> {
                    byte[] array = bytes.toByteArray();
                    array[index]++;
                    yield ByteString.copyFrom(array);
                }
            };
        };
        exportContents.computeIfPresent(id, change);
        image.contents.computeIfPresent(id, change);
    }

    @Nullable
    ByteString readForIngestion(long id) {
        if (damagesVerifiedFiles && process.getRandom().nextBoolean()) {
            damageFile(id, Damage.values()[process.getRandom().nextInt(Damage.values().length)]);
        }
        return getBytes(id);
    }

    /** Returns null if the export failed. */
    @Nullable
    TableFile exportRows(StateImage rows) {
        FakeExport export = new FakeExport(
                rows, process.getRandom(), damagesExports && process.getRandom().nextBoolean());
        TableFile table = export.verifyRows(rows.digestRows());
        return table == null ? null : storeExport(table, export.getBytes());
    }

    static TableFile describeBytes(long id, ByteString bytes) {
        TableChecksum checksum = new TableChecksum();
        bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        return checksum.toTableFile(id);
    }

    @Override
    protected long getAvailableByteCount(boolean restoresReplica) {
        return lacksSpace ? 0 : disk.getAvailableTableByteCount();
    }

    @Override
    protected IncomingTable createFile(TableFile table) {
        return new IncomingFile(table);
    }

    private TableFile storeExport(TableFile table, ByteString bytes) {
        exportContents.put(table.getId(), bytes);
        addExport(new ExportFile(table));
        return table;
    }

    /** Delays overlap, but whichever ends first completes the oldest operation. */
    private void submitOperation(Runnable operation) {
        operations.add(operation);
        disk.scheduleTableOperation(process, () -> operations.remove().run());
    }

    private static @Nullable ByteString findPiece(@Nullable ByteString bytes, long offset, int byteCount) {
        return bytes == null || offset + byteCount > bytes.size()
                ? null
                : bytes.substring((int) offset, (int) offset + byteCount);
    }

    public enum Damage {
        LOST,
        TORN,
        CORRUPT
    }

    private final class ExportFile implements ReadableTable {
        private final TableFile table;

        ExportFile(TableFile table) {
            this.table = table;
        }

        @Override
        public TableFile getTable() {
            return table;
        }

        @Override
        public long getReadableByteCount() {
            return table.getByteCount();
        }

        @Override
        public void read(long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
            onPiece.accept(findPiece(exportContents.get(table.getId()), offset, byteCount));
        }

        @Override
        public void delete() {
            exportContents.remove(table.getId());
        }
    }

    private final class IncomingFile implements IncomingTable {
        private final TableFile table;
        private long appendedByteCount;
        private long writtenByteCount;
        private boolean writeFailed;
        private boolean deleted;

        IncomingFile(TableFile table) {
            this.table = table;
        }

        @Override
        public TableFile getTable() {
            return table;
        }

        @Override
        public long getReadableByteCount() {
            return appendedByteCount;
        }

        @Override
        public long getWrittenByteCount() {
            return writtenByteCount;
        }

        @Override
        public void append(ByteString piece, Runnable onDone) {
            appendedByteCount += piece.size();
            submitOperation(() -> {
                writeFailed |= piece.size() > getAvailableByteCount(true);
                if (!writeFailed && !deleted) {
                    image.contents.merge(table.getId(), piece, ByteString::concat);
                }
                writtenByteCount += piece.size();
                onDone.run();
            });
        }

        @Override
        public void read(long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
            submitOperation(() -> onPiece.accept(findPiece(findBytes(), offset, byteCount)));
        }

        @Override
        public void verify(Consumer<Verdict> onVerdict) {
            submitOperation(() -> {
                ByteString bytes = findBytes();
                boolean intact =
                        bytes != null && describeBytes(table.getId(), bytes).equals(table);
                onVerdict.accept(writeFailed ? Verdict.WRITE_FAILED : intact ? Verdict.INTACT : Verdict.CORRUPT);
            });
        }

        @Override
        public void delete() {
            deleted = true;
            if (!process.isCrashed()) {
                image.contents.remove(table.getId());
            }
        }

        private @Nullable ByteString findBytes() {
            return deleted ? null : image.contents.get(table.getId());
        }
    }
}
