package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.TableChecksum;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Table files on a {@link FakeDisk}. Operations complete in order, each after the disk's sync delay. */
public final class FakeTableFiles extends TableFiles {
    private final FakeProcess process;
    private final FakeDisk disk;
    private final TableImage image;
    private final ArrayDeque<Runnable> operations = new ArrayDeque<>();
    private boolean lacksSpace;
    private boolean damagesExports;
    private int maxPieceBytes = super.getMaxPieceBytes();

    public FakeTableFiles(FakeProcess process, FakeDisk disk) {
        this.process = process;
        this.disk = disk;
        disk.mount(process);
        image = disk.getTableImage();
        image.contents.clear();
    }

    /** The disk is down to the margin at which table files are refused. All other writes succeed. */
    public void setLacksSpace(boolean lacksSpace) {
        this.lacksSpace = lacksSpace;
    }

    /** Makes every second export suffer damage, at a random step between reading its rows and sending it. */
    public void setDamagesExports(boolean damagesExports) {
        this.damagesExports = damagesExports;
    }

    /** Makes small files travel in several pieces. */
    public void setMaxPieceBytes(int byteCount) {
        maxPieceBytes = byteCount;
    }

    @Override
    public int getMaxPieceBytes() {
        return maxPieceBytes;
    }

    /** Adds a temporary file at once, as an export does. */
    public TableFile addFile(ByteString bytes) {
        return storeExport(describeBytes(process.getRandom().nextLong(), bytes), bytes);
    }

    /** Returns null if the export failed. */
    @Nullable
    TableFile exportRows(StateImage rows) {
        FakeExport export = new FakeExport(
                rows, process.getRandom(), damagesExports && process.getRandom().nextBoolean());
        TableFile table = export.verifyRows(rows.digestRows());
        return table == null || !hasSpace(table.getByteCount()) ? null : storeExport(table, export.getBytes());
    }

    private TableFile storeExport(TableFile table, ByteString bytes) {
        if (!process.isCrashed()) {
            image.contents.put(table.getId(), bytes);
        }
        register(table);
        return table;
    }

    /** Returns the bytes of a file that {@link #has} reports, or null if a fault has damaged or removed it since. */
    public @Nullable ByteString getBytes(long id) {
        if (!has(id)) {
            throw new IllegalStateException("table file " + Long.toHexString(id) + " is absent or not verified");
        }
        return image.contents.get(id);
    }

    /** Returns the ids of the files on the disk, including those that are arriving. */
    public List<Long> listIds() {
        return List.copyOf(image.contents.keySet());
    }

    /** Damages a file of {@link #listIds} without telling the index. */
    public void damageFile(long id, Damage damage) {
        image.contents.computeIfPresent(id, (unused, bytes) -> {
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
        });
    }

    @Override
    protected long getAvailableByteCount() {
        return lacksSpace ? 0 : disk.getAvailableTableByteCount();
    }

    @Override
    protected void appendBytes(long id, ByteString piece, Consumer<Boolean> onResult) {
        submitOperation(() -> {
            boolean fits = piece.size() <= getAvailableByteCount();
            if (fits) {
                image.contents.merge(id, piece, ByteString::concat);
            }
            onResult.accept(fits);
        });
    }

    @Override
    protected void readBytes(long id, long offset, int byteCount, Consumer<@Nullable ByteString> onPiece) {
        submitOperation(() -> {
            ByteString bytes = image.contents.getOrDefault(id, ByteString.EMPTY);
            int end = (int) offset + byteCount;
            onPiece.accept(end <= bytes.size() ? bytes.substring((int) offset, end) : null);
        });
    }

    @Override
    protected void computeChecksum(long id, Consumer<@Nullable TableFile> onResult) {
        submitOperation(() -> {
            ByteString bytes = image.contents.get(id);
            onResult.accept(bytes == null ? null : describeBytes(id, bytes));
        });
    }

    @Override
    protected void deleteFile(long id) {
        submitOperation(() -> image.contents.remove(id));
    }

    /** Delays overlap, but whichever ends first completes the oldest operation. */
    private void submitOperation(Runnable operation) {
        operations.add(operation);
        disk.scheduleTableOperation(process, () -> operations.remove().run());
    }

    static TableFile describeBytes(long id, ByteString bytes) {
        TableChecksum checksum = new TableChecksum();
        bytes.asReadOnlyByteBufferList().forEach(checksum::update);
        return checksum.toTableFile(id);
    }

    public enum Damage {
        LOST,
        TORN,
        CORRUPT
    }
}
